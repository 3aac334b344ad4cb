#include "backup/command/loader.h"

namespace millrace::backup {
namespace {

constexpr Duration kLookPeriod = 5s;
constexpr Duration kAlterPatience = 2min;
constexpr Duration kAlterPause = 100ms;

partition::TablePtr still_there(partition::TablePtr table, const std::string& name) {
  if (!table) throw Error(sqlstate::kUndefinedTable, "table {} was dropped during the restore", name);
  return table;
}

}  // namespace

Task<> NewTable::create(partition::TableDef table, size_t partitions, catalog::RowSecurity row_security) {
  table.is_restoring = true;
  // One of these tells it from another restore's.
  const auto owner_of = [](const partition::TableDef& def) {
    return def.rollup               ? def.rollup->view
           : def.colocate_with != 0 ? def.colocate_with
                                    : def.options.max_ahead.count();
  };
  co_await session_.change({catalog::CreateTable{.table = table,
                                                 .partitions = static_cast<uint32_t>(partitions),
                                                 .row_security = std::move(row_security)}},
                           [&](const catalog::State& state) {
                             const partition::TablePtr made = catalog::find(state.tables, table.name);
                             return made && owner_of(*made) == owner_of(table);
                           });
  def = still_there(catalog::find((co_await session_.state()).tables, table.name), table.name);
}

Task<> NewTable::refresh() {
  const catalog::State state = co_await session_.state();
  def = still_there(catalog::find(state.tables, def->id), def->name);
}

Task<> NewTable::follow_moves() {
  if (session_.runtime().now() < next_look_at_) co_return;
  next_look_at_ = session_.runtime().now() + kLookPeriod;
  const Result<catalog::State> state = co_await catalog::fetch_state(session_.rpc, session_.seeds);
  if (!state || state->next_id <= def->id) co_return;
  const partition::TablePtr present = still_there(catalog::find(state->tables, def->id), def->name);
  if (present->version > def->version) def = present;
}

Task<> NewTable::alter(std::function<void(partition::TableDef&)> edit) {
  Runtime& runtime = session_.runtime();
  for (const Instant deadline = runtime.now() + kAlterPatience; runtime.now() < deadline;
       co_await sleep(runtime, kAlterPause)) {
    co_await refresh();
    partition::TableDef edited = *def;
    edit(edited);
    try {
      // One that has been made is refused for its version, and no edit does harm a second time.
      co_return co_await session_.change({catalog::AlterTable{std::move(edited)}},
                                         [](const catalog::State&) { return false; });
    } catch (const Error& error) {
      if (!error.is(sqlstate::kChangedMeanwhile)) throw;
    }
  }
  throw Error(sqlstate::kUnavailable, "table {} keeps changing; run the restore again", def->name);
}

}  // namespace millrace::backup
