#include "query/command/cut_window.h"

#include "catalog/model/stacked_views.h"
#include "partition/clock/client.h"
#include "query/deadline.h"
#include "query/parse/errors.h"
#include "window/definition/cut_window.h"
#include "window/definition/plan.h"
#include "window/definition/stacking.h"

namespace millrace::query {
namespace {

constexpr Duration kClockPatience = 2s;

Task<std::string> ask_clocks(partition::Router& router, const catalog::State& state,
                             const catalog::ViewDef& view) {
  const auto windows_of = [](const catalog::ViewDef& one) {
    return window::Windows(window::window_of(one.plan));
  };
  const partition::ClockReading clock = co_await partition::read_clock(router, view.table);
  const partition::ClockState& marks = clock.marks;
  Timestamp cutoff = view.whole_from(marks.cutoff);
  // A roll-up's saved windows stand in for the records that have gone.
  for (const catalog::Views::Ptr& source : catalog::views_under(state, view)) {
    const partition::RollupMark* rollup = marks.rollups.of_view(source->plan_id());
    if (rollup == nullptr || cutoff == kBeginningOfTime) continue;
    const Timestamp saved_cutoff = (co_await partition::read_clock(router, rollup->saved_in)).marks.cutoff;
    cutoff = std::min(cutoff, window::saved_from(windows_of(*source), *rollup, saved_cutoff));
  }
  co_return window::warning_of_cut_window(view.name, windows_of(view), cutoff, clock,
                                          router.table(view.table)->options.retention);
}

}  // namespace

Task<> check_current_window(SessionState& session, const catalog::State& state,
                            const catalog::ViewDef& view) {
  if (catalog::is_draft_id(view.table)) co_return;
  Runtime& runtime = session.engine.runtime();
  try {
    const std::string warning = co_await within(runtime, runtime.now() + kClockPatience,
                                                ask_clocks(session.engine.router(), state, view));
    if (warning.empty()) co_return;
    if (const catalog::Views::Ptr old = state.views.find(view.id); old && view.reach > old->reach) {
      throw Error(code::kWrongState,
                  "with that longer within, {}. Its subscribers would miss the windows until then, so create "
                  "another view instead",
                  warning);
    }
    session.warn(Error(code::kWarning, "{}", warning));
  } catch (const Error& error) {
    if (!error.is(sqlstate::kCancelled) && !error.is(sqlstate::kUnavailable) &&
        !error.is(sqlstate::kUndefinedTable))
      throw;
  }
}

}  // namespace millrace::query
