#include "window/export/source_hold.h"

#include "catalog/model/stacked_views.h"
#include "window/definition/plan.h"
#include "window/read/sources.h"

namespace millrace::window {

SourceHold::SourceHold(const catalog::State& state, uint32_t rollup) : catalog_version_(state.version) {
  for (const catalog::Views::Ptr& view : catalog::views_above(state, rollup)) {
    const catalog::Views::Ptr nearest = catalog::rollup_under(state, *view);
    if (!nearest || nearest->id != rollup) continue;
    try {
      dependents_.push_back({view->plan_id(), Windows(window_of(view->plan))});
    } catch (const Error&) {
      dependents_.push_back({view->plan_id()});
    }
  }
}

Timestamp SourceHold::needed_from(const partition::ClockState& marks) const {
  Timestamp from = kEndOfTime;
  for (const auto& [plan_id, windows] : dependents_) {
    // It waits for pending changes and for subscribers, and no longer retention takes it back.
    Timestamp settled = marks.cutoff;
    if (const partition::RollupMark* rollup = marks.rollups.of_view(plan_id)) {
      const partition::SavedWindows& saved = rollup->saved;
      settled = std::min({settled, saved.through, marks.restatements.changes.earliest_after(saved.restated)});
      if (lacks_loss(saved, marks)) return kBeginningOfTime;
    }
    if (!windows || settled <= kUsableTime.begin) return kBeginningOfTime;
    from = std::min(from, windows->first_ending_after(settled).begin + 1us);
  }
  return from;
}

}  // namespace millrace::window
