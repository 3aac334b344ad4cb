#include "window/export/frozen_windows.h"

#include <fmt/ranges.h>

#include "base/unexpected.h"
#include "catalog/model/stacked_views.h"
#include "format/print.h"
#include "partition/clock/client.h"
#include "partition/table/dimension.h"
#include "window/definition/demands.h"
#include "window/definition/plan.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

using partition::ClockState;
using partition::TableId;

constexpr Duration kSurveyPatience = 4s;
constexpr Duration kSoon = 1min;

// Has the records of `table` stay, from the retained_from() of these marks, until its roll-ups and
// publications have the change.
Task<ClockState> hold_for_change(partition::Router& router, TableId table, TableId dimension,
                                 Timestamp since) {
  ClockState marks = (co_await partition::read_clock(router, table)).marks;
  if (since >= marks.seal()) co_return marks;
  if (partition::is_small_dimension(*router.table(dimension))) {
    // The partitions would otherwise log the change only when they next look.
    const Survey found = co_await survey_leaders(router,
                                                 {table,
                                                  router.table(table)->partition_ids(),
                                                  {kEndOfTime - 1us, kEndOfTime},
                                                  {.confirmed = true, .joins = true}},
                                                 kSurveyPatience);
    if (!found.missing.empty()) throw partition::unreachable(*router.table(table), found.missing);
  }
  co_return (co_await partition::release_records(router, table)).marks;
}

}  // namespace

Task<std::string> warning_of_frozen_windows(partition::Router& router,
                                            std::shared_ptr<const catalog::State> state, TableId dimension,
                                            Timestamp since) {
  if (since == kEndOfTime) co_return "";
  since = std::max(since, kBeginningOfTime);
  std::map<TableId, std::vector<catalog::Views::Ptr>> rollups;
  for (const auto& [name, table] : state->tables) {
    const catalog::Views::Ptr view = table->rollup ? state->views.find(table->rollup->view) : nullptr;
    if (view && std::ranges::count(view->dimensions, dimension) > 0) rollups[view->table].push_back(view);
  }
  // These tables may have no roll-up to name, but their subscribers must hear before the windows expire.
  for (const auto& [name, view] : state->views) {
    if (std::ranges::count(view->dimensions, dimension) == 0) continue;
    const std::optional<Duration> retention = catalog::find(state->tables, view->table)->options.retention;
    if (retention && since < router.runtime().wall_time() - *retention + kSoon)
      rollups.try_emplace(view->table);
  }
  std::vector<std::string> frozen;
  for (const auto& [table, views] : rollups) {
    std::optional<ClockState> marks;
    try {
      marks = co_await hold_for_change(router, table, dimension, since);
    } catch (const Error& error) {
      note_if_unexpected(router.runtime().metrics(), error,
                         {sqlstate::kUndefinedTable, sqlstate::kUnavailable});
      // The change is made, so this must not fail it.
      for (const catalog::Views::Ptr& view : views) {
        if (!catalog::rollup_under(*state, *view))
          frozen.push_back(fmt::format("perhaps some of \"{}\"", view->name));
      }
      continue;
    }
    // Nothing has expired, and the windows' ends take a pass over all the views.
    if (marks->retained_from() == kBeginningOfTime) continue;
    const partition::WindowEnds ends = demands_of(*state)[table].window_ends;
    for (const catalog::Views::Ptr& view : views) {
      const partition::RollupMark* mark = marks->rollups.of_view(view->plan_id());
      if (mark == nullptr) continue;
      const auto up_to = [&](Timestamp end) {
        const Timestamp shown = parse_plan(view->plan).window.shown({end, end}).end;
        return fmt::format("those of \"{}\" up to {}", view->name, format::to_rfc3339(micros(shown)));
      };
      const Timestamp gone = marks->rollups.frozen_before(*mark, marks->cutoff, ends);
      const Timestamp going = marks->rollups.frozen_before(*mark, marks->retained_from(), ends);
      if (gone > since) frozen.push_back(up_to(gone));
      if (going > std::max(gone, since)) frozen.push_back("perhaps " + up_to(going));
    }
  }
  if (frozen.empty()) co_return "";
  co_return fmt::format(
      "the change reaches back to saved windows whose records have expired, and they stay as they are: {}",
      fmt::join(frozen, ", "));
}

}  // namespace millrace::window
