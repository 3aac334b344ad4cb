#include "window/merging/shard_reads.h"

#include "window/definition/marks.h"
#include "window/panes/sweep.h"

namespace millrace::window {
namespace {

constexpr size_t kReadCellsMax = 1 << 20;

TimeRange window_asked_first(const Windows& windows, const ReadWindows& request) {
  return request.descending ? windows.last_ending_by(request.ends.end - 1us)
                            : windows.first_ending_after(request.ends.begin - 1us);
}

// Whether the sealed panes of its windows have the changes that it must count.
bool has_changes(const ShardRead& read, bool has_pending, PullPlanner& planner,
                 const partition::ClockState& marks) {
  const auto& [request, asked_after, binding, holding] = read;
  if (holding.sealed.end == kBeginningOfTime) return true;
  if (has_pending && holding.confirmed_by <= asked_after) {
    planner.ask_for_changes(holding.panes->set->id, asked_after);
    return false;
  }
  const TimeRange times = binding->view->windows.covered_by(request.ends);
  if (holding.awaits_rereading && holding.changes.stale.overlaps(times)) return false;
  const std::vector<partition::Change> lacked =
      marks.restatements.changes.after(holding.changes.restated, request.restated);
  if (holding.changes.restated >= request.restated ||
      !changed_windows(*binding->view, lacked, Copy::kSent).overlaps(times))
    return true;
  planner.ask_for_restatement(holding.panes->set->id);
  return false;
}

}  // namespace

Readiness ShardRead::readiness(PullPlanner& planner, const PullPlanner::Moment& moment) const {
  const partition::ClockState& marks = moment.clock.marks;
  const PaneSet& set = *holding.panes->set;
  const Windows& windows = binding->view->windows;
  // The table would take far more processor time than the set was suspended to save.
  if (planner.phase(set.id) == PullPlanner::Phase::kPaused &&
      (request.is_for_subscriber || request.awaits_panes))
    return Readiness::kNotYet;
  if (const auto phase = planner.phase(set.id);
      phase == PullPlanner::Phase::kSuspended || phase == PullPlanner::Phase::kPaused)
    return Readiness::kNoPanes;
  if (holding.changes.last_loss > request.restated) throw Error(kClockMoved, "a loss has been accepted");
  const bool waits_in_any_case =
      request.awaits_panes && window_asked_first(windows, request).end > holding.unheld_through(windows);
  // Whoever waited for a partition that has no majority might wait for good.
  const bool is_hopeless = planner.is_cut_off(set) && !waits_in_any_case;
  const Readiness later = is_hopeless ? Readiness::kNoPanes : Readiness::kNotYet;
  if (planner.phase(set.id) == PullPlanner::Phase::kRestoring || !is_in_step(holding.changes, marks) ||
      marks.seal() < request.watermark || marks.restatements_done() < request.restated)
    return later;

  const bool starts_closed = window_asked_first(windows, request).end <= request.watermark;
  const Timestamp last = windows.last_ending_by(request.ends.end - 1us).end;
  const Timestamp needed = std::min(last, closed_through(windows, request.watermark));
  const bool is_refreshed = !starts_closed && holding.refreshed_by > asked_after;
  // The refresh may have come between two rounds that read stale stretches, and have made more of them.
  const bool has_pending = request.has_pending || (is_refreshed && !holding.changes.stale.empty());
  const bool is_sealed = holding.sealed.end >= needed;
  const bool waits = waits_in_any_case || !planner.is_behind(set.id, request.watermark);
  if (!is_sealed && !is_hopeless && waits) return Readiness::kNotYet;
  const bool can_refresh = !starts_closed && is_sealed && !planner.is_crowded(set.id, moment.now) &&
                           !planner.is_behind(set.id, marks.seal());
  if (can_refresh && !is_refreshed) {
    planner.ask_for_refresh(set.id, asked_after);
    if (!planner.was_refreshed_after(set.id, asked_after) || planner.is_fresh(set.id)) return later;
  }
  const bool has_all = can_refresh && is_refreshed;
  if ((has_all || is_held(Readiness::kSealedPanes)) && !has_changes(*this, has_pending, planner, marks))
    return later;
  return has_all ? Readiness::kAllPanes : Readiness::kSealedPanes;
}

Readiness ShardRead::go_to_cut(const KeptCuts& cuts, PullPlanner& planner) {
  const CutName wanted = request.cut.value();
  const PaneSet& set = *holding.panes->set;
  if (const PaneSnapshot* const kept = cuts.find(wanted)) holding = *kept;
  if (holding.cut().covers(wanted) && !holding.awaits_rereading) return Readiness::kSealedPanes;
  if (holding.changes.restated < wanted.restated) planner.ask_for_restatement(set.id);
  return !planner.is_cut_off(set) || request.awaits_panes ? Readiness::kNotYet : Readiness::kNoPanes;
}

TimeRange ShardRead::held(Readiness ready) const {
  return {holding.unheld_through(binding->view->windows) + 1us,
          ready == Readiness::kAllPanes ? kEndOfTime : std::min(holding.sealed.end, request.watermark) + 1us};
}

ReadWindows::Answer ShardRead::answer(Readiness ready, const partition::ClockState& marks,
                                      Paging paging) const {
  const Panes& panes = *holding.panes;
  ReadWindows::Answer answer{held(ready)};
  const size_t fitting = kReadCellsMax / (panes.keys.rows * request.role.shard.value_or(Shard()).count + 1);
  const SweepRequest sweep{intersection(request.ends, answer.held), request.descending,
                           static_cast<uint32_t>(std::min<size_t>(request.windows_max, fitting)),
                           std::min(holding.sealed.end, request.watermark)};
  Chunk swept = sweep_once(panes, binding, sweep);
  for (WindowResult& result : swept.results) {
    annotate(result, marks, Dependencies::of(*binding->view));
    Basis basis = holding.basis_of(result.window);
    basis.shows_states = request.shows_states;
    const AsOf as_of = holding.as_of(result.window, marks);
    answer.window_versions.push_back(encoded(std::move(result), basis, paging, as_of));
  }
  if (ready == Readiness::kSealedPanes) answer.cut = holding.cut();
  answer.last_change = holding.changes.last;
  answer.rest = left_of(request.ends, sweep.ends, swept.rest, request.descending);
  return answer;
}

bool ShardRead::is_held(Readiness ready) const {
  return held(ready).contains(window_asked_first(binding->view->windows, request).end);
}

}  // namespace millrace::window
