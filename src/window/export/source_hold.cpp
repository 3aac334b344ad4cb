#include "window/export/source_hold.h"

#include "catalog/model/stacked_views.h"
#include "window/definition/erasures.h"
#include "window/definition/plan.h"
#include "window/read/sources.h"

namespace millrace::window {

SourceHold::SourceHold(const catalog::State& state, uint32_t rollup) : catalog_version_(state.version) {
  for (const catalog::Views::Ptr& view : catalog::views_above(state, rollup)) {
    const catalog::Views::Ptr nearest = catalog::rollup_under(state, *view);
    if (!nearest || nearest->id != rollup) continue;
    try {
      dependents_.push_back({view->plan_id(), Windows(window_of(view->plan)), is_total(state, *view)});
    } catch (const Error&) {
      dependents_.push_back({view->plan_id()});
    }
  }
}

Timestamp SourceHold::needed_from(const partition::ClockState& marks) const {
  Timestamp from = kEndOfTime;
  for (const auto& [plan_id, windows, is_total] : dependents_) {
    // It waits for pending changes and for those who send them, and no longer retention takes it back.
    Timestamp fixed_before = marks.kept_from();
    if (const partition::RollupMark* rollup = marks.rollups.of_view(plan_id)) {
      const partition::SavedWindows& saved = rollup->saved;
      fixed_before =
          std::min({fixed_before, saved.through, marks.restatements.changes.earliest_after(saved.restated)});
      if (lacks_loss(saved, marks)) return kBeginningOfTime;
    }
    if (!windows || fixed_before <= kUsableTime.begin) return kBeginningOfTime;
    from = std::min(from, windows->first_ending_after(fixed_before).begin + 1us);
  }
  return from;
}

bool SourceHold::totals_have(uint32_t restated, const partition::ClockState& marks) const {
  return std::ranges::none_of(dependents_, [&](const Dependent& view) {
    const partition::RollupMark* rollup = view.is_total ? marks.rollups.of_view(view.plan_id) : nullptr;
    return rollup != nullptr && rollup->saved.restated < restated;
  });
}

// Only records confirm a leap of the clocks, and not the windows that the leap itself has closed.
Timestamp soon_due_before(const partition::TableDef& saved_in, const partition::ClockReading& of_records) {
  constexpr Duration kStep = 5min;
  const std::optional<Duration> retention = saved_in.options.retention;
  if (!retention) return kBeginningOfTime;
  return std::max(floor_to(of_records.confirmed_time, kStep) + 2 * kStep - *retention, kBeginningOfTime);
}

Timestamp ErasureHold::release(Timestamp offered, const SourceHold& hold,
                               const partition::ClockState& marks) {
  // A longer retention takes the offer back, so those windows must wait anew.
  released_ = std::min(released_, offered);
  waiting_ = std::min(waiting_, offered);
  const uint32_t last_erasure = marks.restatements.erased_windows.last();
  if (hold.totals_have(std::min(awaited_, last_erasure), marks)) {
    released_ = hold.totals_have(last_erasure, marks) ? offered : waiting_;
    waiting_ = offered;
    awaited_ = last_erasure;
  }
  return released_;
}

}  // namespace millrace::window
