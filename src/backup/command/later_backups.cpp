#include "backup/command/later_backups.h"

#include "window/export/compaction.h"
#include "window/read/old_pages.h"

namespace millrace::backup {
namespace {

// What a table of `cluster` has become. It keeps its id when it is renamed, and its name when it is restored.
// After both, any table with its secret may be it.
std::vector<partition::TableId> successors(const partition::TableDef& table, uint64_t cluster,
                                           const catalog::State& later) {
  if (later.cluster == cluster && catalog::find(later.tables, table.id)) {
    const partition::TablePtr namesake = catalog::find(later.tables, table.name);
    if (!namesake || namesake->erasure_secret != table.erasure_secret) return {table.id};
    return {table.id, namesake->id};
  }
  std::vector<partition::TableId> ids;
  for (const auto& [name, other] : later.tables) {
    if (other->erasure_secret != table.erasure_secret) continue;
    if (name == table.name) return {other->id};
    if (!other->rollup && other->colocate_with == 0) ids.push_back(other->id);
  }
  return ids;
}

}  // namespace

Task<> LaterBackups::read(const Archive& archive, std::string backup, Report report) {
  const std::vector<std::string> names = co_await archive.names();
  for (auto name = names.rbegin(); name != names.rend() && *name != backup; ++name) {
    try {
      const Contents later = co_await archive.read_contents(co_await archive.read_manifest(*name));
      for (const partition::TablePtr& table : std::views::values(contents_.catalog.tables)) {
        for (const partition::TableId id : successors(*table, contents_.catalog.cluster, later.catalog)) {
          if (const auto saved = later.tables.find(id); saved != later.tables.end())
            tables_[table->id].try_emplace({later.catalog.cluster, id}, saved->second);
        }
      }
    } catch (const Error& error) {
      if (!error.is(sqlstate::kBadObject)) throw;
      report(fmt::format("Erasures that only backup {} knows of must be repeated, since {}", *name,
                         error.message()));
    }
  }
}

LaterErasures LaterBackups::erasures_in(const partition::TableDef& table,
                                        partition::PartitionId partition) const {
  const catalog::State& state = contents_.catalog;
  LaterErasures erasures{.columns = table.hash_key};
  partition::TableId source = table.id;
  if (table.rollup) {
    const catalog::ViewDef& view = *catalog::find(state.views, table.rollup->view);
    const std::optional<Rows> columns = window::saved_columns_of_hash_key(state, view);
    if (!columns) return {};
    erasures = {.columns = *columns, .window = window::window_of(view.plan)};
    if (table.rollup->had_pages)
      erasures.old_columns = window::old_columns_of(window::parse_plan(view.plan), *columns);
    source = view.table;
  }
  erasures.secret = catalog::find(state.tables, source)->erasure_secret;
  const auto add = [&](const SavedTable& saved, std::vector<StoredFile>& files) {
    for (partition::PartitionId id = 0; id < saved.partitions.size(); ++id) {
      const std::optional<StoredFile>& file = saved.partitions[id].receipts;
      if (file && (table.rollup || id == partition)) files.push_back(*file);
    }
  };
  add(contents_.tables.at(source), erasures.applied);
  if (const auto later = tables_.find(source); later != tables_.end()) {
    for (const SavedTable& saved : std::views::values(later->second)) add(saved, erasures.receipts);
  }
  return erasures;
}

}  // namespace millrace::backup
