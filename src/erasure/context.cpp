#include "erasure/context.h"

#include "partition/clock/client.h"

namespace millrace::erasure {

std::vector<Rollup> rollups_of(const catalog::State& state, partition::TableId table) {
  std::vector<Rollup> rollups;
  for (const auto& [name, saved_in] : state.tables) {
    const auto view = saved_in->rollup ? catalog::find(state.views, saved_in->rollup->view) : nullptr;
    if (view && view->table == table) rollups.push_back({view, saved_in});
  }
  return rollups;
}

std::vector<partition::TablePtr> colocated_with(const catalog::State& state, partition::TableId table) {
  std::vector<partition::TablePtr> dimensions;
  for (const auto& [name, other] : state.tables) {
    if (other->colocate_with == table) dimensions.push_back(other);
  }
  return dimensions;
}

std::vector<partition::TablePtr> tables_with_invalid_rows(const catalog::State& state,
                                                          const partition::TablePtr& table) {
  std::vector<partition::TablePtr> tables = colocated_with(state, table->id);
  tables.push_back(table);
  return tables;
}

std::vector<partition::TablePtr> family_of(const catalog::State& state, const partition::TablePtr& table) {
  std::vector<partition::TablePtr> family = colocated_with(state, table->id);
  for (const Rollup& rollup : rollups_of(state, table->id)) family.push_back(rollup.saved_in);
  family.push_back(table);
  return family;
}

std::set<partition::TableId> tables_joining(const catalog::State& state, partition::TableId dimension) {
  std::set<partition::TableId> tables;
  for (const auto& [name, table] : state.tables) {
    if (state.views.dimensions_of(table->id).contains(dimension)) tables.insert(table->id);
  }
  return tables;
}

Task<> despite_drops(Context context, partition::TableId table, std::function<Task<>()> work) {
  constexpr Duration kPause = 20ms;  // Another node may have heard of the drop before this one.
  for (;; co_await sleep(context.runtime(), kPause)) {
    try {
      co_return co_await work();
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUndefinedTable) || !catalog::find(context.catalog.state()->tables, table))
        throw;
    }
  }
}

Task<PresentTime> present_time(Context context, partition::TableId table) {
  const Instant asked_at = context.runtime().now();
  const partition::ClockReading clock = co_await partition::read_clock(context.router, table);
  const partition::ClusterTime time = clock.time;
  // A clock of an earlier release may pair a sure time with what it had confirmed before it knew any.
  if (!time.is_sure() || clock.confirmed_time == kBeginningOfTime)
    throw Error(sqlstate::kUnavailable, "too few nodes are up to tell the time");
  const Duration slack = context.runtime().now() - asked_at + partition::ClusterTime::kAgreement;
  const Timestamp own = context.runtime().wall_time();
  const Timestamp now = time.earliest - slack <= own && own <= time.latest + slack ? own : time.earliest;
  co_return {now, clock.confirmed_time < time.earliest - slack ? clock.confirmed_time : now};
}

}  // namespace millrace::erasure
