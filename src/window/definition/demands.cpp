#include "window/definition/demands.h"

#include "partition/clock/client.h"
#include "window/definition/plan.h"

namespace millrace::window {
namespace {

// A plan that this release cannot read holds back as much as any could.
Duration window_size_of(const catalog::ViewDef& view) {
  try {
    return window_of(view.plan).longest();
  } catch (const Error&) {
    return WindowSpec::kSizeMax;
  }
}

void add_window_ends(partition::WindowEnds& ends, const catalog::ViewDef& view) {
  try {
    ends.of_view[view.plan_id()] = [windows = Windows(window_of(view.plan))](
                                       const partition::RollupMark& rollup, Timestamp cutoff) {
      if (rollup.saved.through < cutoff) return kBeginningOfTime;
      const TimeRange window =
          windows.last_ending_by(std::min(windows.last_starting_by(cutoff - 1us).end, rollup.saved.through));
      return window.begin >= rollup.from ? window.end : kBeginningOfTime;
    };
  } catch (const Error&) {
    return;  // Its size then stands in.
  }
}

Task<Result<>> tell_clock(partition::Router& router, const catalog::State& state, partition::TableId table) {
  try {
    partition::ViewDemands views = demands_of(state)[table];
    co_await partition::announce_views(router, table, std::move(views));
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
    co_return std::unexpected(error);
  }
  co_return {};
}

}  // namespace

std::map<partition::TableId, partition::ViewDemands> demands_of(const catalog::State& state) {
  std::map<partition::TableId, partition::ViewDemands> demands;
  for (const auto& [name, table] : state.tables) demands[table->id] = {state.version};
  for (const auto& [name, view] : state.views) {
    const Duration size = window_size_of(*view);
    if (size > demands[view->table].window_size) demands[view->table] = {state.version, name, size};
  }
  for (const auto& [name, view] : state.views) {
    if (view->former_size > 0s && view->former_size > window_size_of(*view))
      demands[view->table].shortened.push_back({view->id, view->plan_id(), view->former_size});
  }
  for (const auto& [name, table] : state.tables) {
    if (!table->rollup) continue;
    const auto view = catalog::find(state.views, table->rollup->view);
    demands[table->id].saves_windows_of = view->table;
    add_window_ends(demands[view->table].window_ends, *view);
    demands[view->table].rollups.push_back(
        {.view = view->plan_id(),
         .name = view->name,
         .saved_in = table->id,
         .window_size = window_size_of(*view),
         .from = table->rollup->is_restored ? kBeginningOfTime : kEndOfTime,
         .meaning = table->rollup->meaning});
  }
  const auto lost = std::ranges::count(state.nodes, catalog::NodeState::kLost, &catalog::NodeDef::state);
  for (const auto& [name, table] : state.tables) {
    demands[table->id].options = table->options;
    demands[table->id].meaning = table->meaning;
  }
  for (auto& [table, views] : demands) views.nodes = state.nodes.size() - lost;
  return demands;
}

Duration former_size_after(const catalog::ViewDef& old) {
  return std::max(old.former_size, window_size_of(old));
}

Task<> announce_views(partition::Router& router, const catalog::State& state, partition::TableId table) {
  std::ignore = co_await tell_clock(router, state, table);
}

Task<> announce_views_or_fail(partition::Router& router, const catalog::State& state,
                              partition::TableId table) {
  const Result<> told = co_await tell_clock(router, state, table);
  if (told || !router.table(table)->options.retention) co_return;
  throw Error(sqlstate::kUnavailable,
              "the change is made, but records may expire that the view needs, for as long as {}",
              told.error().message());
}

Task<> announce_options(partition::Router& router, const catalog::State& state, partition::TableId table) {
  const Result<> told = co_await tell_clock(router, state, table);
  if (told) co_return;
  throw Error(sqlstate::kUnavailable,
              "the change is made, but the watermark may move by the old options for as long as {}",
              told.error().message());
}

}  // namespace millrace::window
