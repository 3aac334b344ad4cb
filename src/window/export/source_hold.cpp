#include "window/export/source_hold.h"

#include <spdlog/spdlog.h>

#include "base/finalized.h"
#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"
#include "partition/clock/erasure_hold.h"
#include "window/definition/plan.h"
#include "window/export/compaction.h"
#include "window/read/sources.h"

namespace millrace::window {
namespace {

using partition::ErasureMarks;

constexpr Duration kRetryDelay = 1s;
constexpr Duration kReviewEvery = 10s;

// Nobody knows which rows they have blanked, so any window without records may have changed.
Task<> restate_abandoned(const Context& context, const View& rollup, partition::TableId saved_in,
                         std::vector<uint64_t> calls) {
  partition::Router& router = context.router;
  const Timestamp first_end = co_await first_saved_end(router, saved_in);
  const Timestamp begin =
      first_end == kEndOfTime ? first_end : rollup.windows.last_ending_by(first_end).begin;
  const Timestamp end = (co_await partition::read_clock(router, rollup.table())).marks.retained_from();
  co_await partition::note_erased_windows(router, rollup.table(), {begin, end}, {kEndOfTime, kEndOfTime});
  co_await partition::await_restatement(router, rollup.table());
  const uint32_t restated =
      (co_await partition::read_clock(router, rollup.table())).marks.restatements.last_erasure;
  for (const uint64_t call : calls)
    co_await partition::end_abandoned_erasure(router, saved_in, call, restated);
}

}  // namespace

SourceHold::SourceHold(const catalog::State& state, uint32_t rollup) : catalog_version_(state.version) {
  for (const catalog::Views::Ptr& view : catalog::views_above(state, rollup)) {
    const catalog::Views::Ptr nearest = catalog::rollup_under(state, *view);
    if (!nearest || nearest->id != rollup) continue;
    const bool is_rollup = catalog::saved_windows_of(state, view->id) != nullptr;
    try {
      dependents_.push_back({view->plan_id(), Windows(window_of(view->plan)), is_rollup});
    } catch (const Error&) {
      dependents_.push_back({view->plan_id(), std::nullopt, is_rollup});
    }
  }
}

Timestamp SourceHold::needed_from(const partition::ClockState& marks) const {
  Timestamp from = kEndOfTime;
  for (const auto& [plan_id, windows, is_rollup] : dependents_) {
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

uint32_t SourceHold::restated(const partition::ClockState& marks) const {
  uint32_t least = marks.restatements.done;
  for (const Dependent& view : dependents_) {
    const partition::RollupMark* rollup = marks.rollups.of_view(view.plan_id);
    if (view.is_rollup) least = std::min(least, rollup != nullptr ? rollup->saved.restated : 0);
  }
  return least;
}

// Only records confirm a leap of the clocks, and not the windows that the leap itself has closed.
Timestamp soon_due_before(const partition::TableDef& saved_in, const partition::ClockReading& of_records) {
  constexpr Duration kStep = 5min;
  const std::optional<Duration> retention = saved_in.options.retention;
  if (!retention) return kBeginningOfTime;
  return std::max(floor_to(of_records.confirmed_time, kStep) + 2 * kStep - *retention, kBeginningOfTime);
}

Task<> follow_erasures(const Context& context, SharedView rollup, partition::TableId saved_in) {
  std::shared_ptr<partition::ClockFollower> clock;
  std::shared_ptr<partition::ClockFollower> of_windows;
  while (!of_windows) {
    try {
      clock = context.partitions.clock(rollup->table());
      of_windows = context.partitions.clock(saved_in);
    } catch (const Error& error) {
      spdlog::debug("view {} cannot follow erasures for now: {}", rollup->def->name, error.message());
    }
    if (!of_windows) co_await sleep(context.runtime, kRetryDelay);
  }
  SourceHold hold(*context.catalog.state(), rollup->def->id);
  Instant review_at;
  for (uint32_t told = 0, seen = UINT32_MAX;; co_await clock->changed().wait_for(kReviewEvery)) {
    const partition::ClockState& marks = clock->reading().marks;
    const partition::ClockState& saved = of_windows->reading().marks;
    // Only asking shows whether they wait for a call that has failed.
    const bool is_review_due = saved.waiting_before > saved.cutoff && context.runtime.now() >= review_at;
    if (!has_layout_8() || (told >= marks.restatements.last_erasure && !is_review_due)) continue;
    if (const auto state = context.catalog.state(); state->version != hold.catalog_version())
      hold = SourceHold(*state, rollup->def->id);
    const uint32_t restated = hold.restated(marks);
    const bool has_advanced = std::exchange(seen, restated) < restated;
    if (restated <= told && !is_review_due) continue;
    review_at = context.runtime.now() + kReviewEvery;
    try {
      ErasureMarks erasures = co_await partition::note_followed(
          context.router, saved_in, ErasureMarks::kRollups, restated, has_advanced, hold.catalog_version());
      told = erasures.followers[ErasureMarks::kRollups].restated;
      if (!erasures.abandoned().empty())
        co_await restate_abandoned(context, *rollup, saved_in, erasures.abandoned());
      continue;
    } catch (const Error& error) {
      spdlog::debug("view {} cannot release its saved windows for now: {}", rollup->def->name,
                    error.message());
    }
    co_await sleep(context.runtime, kRetryDelay);
  }
}

}  // namespace millrace::window
