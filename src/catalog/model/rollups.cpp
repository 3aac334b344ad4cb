#include "catalog/model/rollups.h"

#include "catalog/model/change.h"
#include "catalog/model/names.h"

namespace millrace::catalog {
namespace {

constexpr std::string_view kSavedSuffix = " (saved windows)";

}  // namespace

partition::TablePtr saved_windows_of(const State& state, uint32_t view) {
  for (const auto& [name, table] : state.tables) {
    if (table->rollup && table->rollup->view == view) return table;
  }
  return nullptr;
}

bool has_restored_windows(const State& state, partition::TableId table) {
  return std::ranges::any_of(std::views::values(state.tables), [&](const partition::TablePtr& saved_in) {
    const Views::Ptr view = saved_in->rollup ? state.views.find(saved_in->rollup->view) : nullptr;
    return view && view->table == table && saved_in->rollup->is_restored;
  });
}

std::string name_of_saved_windows(std::string_view view) { return fmt::format("{}{}", view, kSavedSuffix); }

std::string key_of_saved_windows(const State& state, const ViewDef& view) {
  return with_suffix(state, view.name, kSavedSuffix);
}

void follow_rollups(State& state) {
  std::vector<partition::TablePtr> changed;
  std::erase_if(state.tables, [&](const auto& named) {
    const partition::TableDef& table = *named.second;
    if (!table.rollup) return false;
    const auto view = find(state.views, table.rollup->view);
    if (!view) return true;
    // A window is saved only once, so it must stay for as long as a longer retention could yet want it.
    const std::optional<Duration> of_records = find(state.tables, view->table)->options.retention;
    const std::optional<Duration> retention =
        of_records && table.rollup->retention ? std::max(of_records, table.rollup->retention) : std::nullopt;
    const std::string name = key_of_saved_windows(state, *view);
    if (table.name == name && table.options.retention == retention) return false;
    const auto edited = std::make_shared<partition::TableDef>(table);
    edited->name = name;
    edited->options.retention = retention;
    ++edited->version;
    changed.push_back(edited);
    return true;
  });
  for (partition::TablePtr& table : changed) {
    if (state.has_relation(table->name))
      throw Error(sqlstate::kDuplicateTable, "relation \"{}\" already exists", table->name);
    state.tables[table->name] = table;
  }
}

}  // namespace millrace::catalog
