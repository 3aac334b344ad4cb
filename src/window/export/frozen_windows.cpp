#include "window/export/frozen_windows.h"

#include <fmt/ranges.h>

#include "catalog/model/stacked_views.h"
#include "format/print.h"
#include "partition/clock/client.h"
#include "window/definition/demands.h"
#include "window/definition/plan.h"

namespace millrace::window {

Task<std::string> warning_of_frozen_windows(partition::Router& router,
                                            std::shared_ptr<const catalog::State> state,
                                            partition::TableId dimension, Timestamp since) {
  if (since == kEndOfTime) co_return "";
  std::map<partition::TableId, std::vector<catalog::Views::Ptr>> rollups;
  for (const auto& [name, table] : state->tables) {
    const catalog::Views::Ptr view = table->rollup ? state->views.find(table->rollup->view) : nullptr;
    // One that is stacked on a roll-up has no need of records, and follows that.
    if (view && std::ranges::count(view->dimensions, dimension) > 0 && !catalog::rollup_under(*state, *view))
      rollups[view->table].push_back(view);
  }
  std::vector<std::string> frozen;
  for (const auto& [table, views] : rollups) {
    std::optional<partition::ClockState> marks;
    try {
      marks = (co_await partition::read_clock(router, table)).marks;
    } catch (const Error&) {
      // The change is made, so this must not fail it.
      for (const catalog::Views::Ptr& view : views)
        frozen.push_back(fmt::format("perhaps some of \"{}\"", view->name));
      continue;
    }
    const partition::WindowEnds ends = demands_of(*state)[table].window_ends;
    for (const catalog::Views::Ptr& view : views) {
      const partition::RollupMark* mark = marks->rollups.of_view(view->plan_id());
      if (!mark || mark->from >= marks->cutoff || !ends.of_view.contains(mark->view)) continue;
      const Timestamp before = ends.of_view.at(mark->view)(*mark, marks->cutoff);
      if (before <= std::max(since, kBeginningOfTime)) continue;
      const Timestamp shown = parse_plan(view->plan).window.shown({before, before}).end;
      frozen.push_back(
          fmt::format("those of \"{}\" up to {}", view->name, format::to_rfc3339(micros(shown))));
    }
  }
  if (frozen.empty()) co_return "";
  co_return fmt::format(
      "the change reaches back to saved windows whose records have expired, and they stay as they are: {}",
      fmt::join(frozen, ", "));
}

}  // namespace millrace::window
