#include "partition/clock/cutoff.h"

#include <algorithm>

namespace millrace::partition {

void Cutoff::delete_before(Timestamp end, const ViewDemands& views) {
  ClockState& marks = record_.marks;
  end = std::min(end, needed_by_publications().from);
  if (end <= marks.cutoff) return;
  if (end > std::max(held_from(), marks.retained_from())) {
    if (unsaved_from() < end) hold_until_saved(marks.retained_from(), marks.restatements_done());
    marks.waiting_before = end;
  }
  raise(std::min(end, held_from()), views);
}

void Cutoff::raise(Timestamp cutoff, const ViewDemands& views) {
  ClockState& marks = record_.marks;
  if (cutoff <= marks.cutoff) return;
  // These windows go back to how they were saved, and subscribers may have had them with a later change.
  if (const Timestamp from = std::max(unsaved_from(), marks.cutoff); from < cutoff) {
    record_.cut_windows.push_back({{from, cutoff}, marks.seal(), true});
    coalesce(record_.cut_windows);
  }
  marks.cutoff = cutoff;
  record_.deleted_before.reset();
  // An open window of a view on a roll-up may have begun long before.
  std::erase_if(marks.absences,
                [&](const Absence& absence) { return absence.through < cutoff - views.size_on_rollups; });
}

// Where the records begin of the windows that have changed since they were saved.
Timestamp Cutoff::unsaved_from() const {
  const ClockState& marks = record_.marks;
  const Timestamp changed = marks.restatements.changes.earliest_after(marks.rollups.restated_by_all());
  return changed == kEndOfTime ? changed : marks.rollups.needed_from(changed);
}

// Only a statement with a hold can change windows whose records are all past the retention.
PublicationMarks::Hold Cutoff::needed_by_publications() const {
  const RestatementLog& log = record_.marks.restatements;
  const bool is_changing = !record_.statement_holds.empty() || record_.awaited_restatement() > log.done;
  return record_.publications.needed_for_changes(is_changing ? kBeginningOfTime : step_.unchanged_before,
                                                 step_.due, step_.retention, log);
}

Timestamp Cutoff::held_from() const {
  Timestamp from = std::max(unsaved_from(), record_.marks.retained_from());
  for (const StatementHold& hold : std::views::values(record_.statement_holds))
    from = std::min(from, hold.from);
  return record_.change_holds.empty() ? from : std::min(from, record_.change_holds.begin()->first);
}

void Cutoff::hold_until_saved(Timestamp from, uint32_t restatement) {
  uint32_t& awaited = record_.change_holds[from];
  awaited = std::max(awaited, restatement);
}

void Cutoff::apply(const ClockCommand::HoldRecords& command) {
  StatementHold& hold = record_.statement_holds[command.holder];
  hold = {command.reason, std::min({hold.from, command.from, record_.marks.retained_from()})};
}

// A restatement that is under way may have been logged before the changes were.
void Cutoff::apply(const ClockCommand::ReleaseRecords& command) {
  const ClockState& marks = record_.marks;
  record_.statement_holds.erase(command.holder);
  if (marks.rollups.longest() != nullptr || !record_.publications.by_id.empty())
    hold_until_saved(std::min(command.from, marks.retained_from()), marks.restatements_issued() + 1);
}

void Cutoff::review(const Moment& moment) {
  ClockState& marks = record_.marks;
  if (marks.waiting_before > marks.expiring_before) marks.waiting_before = kBeginningOfTime;
  const uint32_t saved = std::min(marks.rollups.restated_by_all(), marks.restatements_done());
  std::erase_if(record_.change_holds, [saved](const auto& hold) { return hold.second <= saved; });
  if (!moment.knows_time() || !moment.time_is_sure) return;
  for (StatementHold& hold : std::views::values(record_.statement_holds))
    hold.lapses_at = std::min(hold.lapses_at, moment.cluster_time + ClockCommand::HoldRecords::kLease);
  std::erase_if(record_.statement_holds,
                [&](const auto& hold) { return hold.second.lapses_at <= moment.cluster_time; });
}

void Cutoff::advance(const Moment& moment, Timestamp now) {
  delete_before(record_.marks.waiting_before, moment.views);
  pass_windows_of_stacks(moment.views, now);
}

// A roll-up keeps its windows until the cutoff has passed the stacked window that they are in. If the records
// stop within that, none would take the cutoff there.
void Cutoff::pass_windows_of_stacks(const ViewDemands& views, Timestamp now) {
  const ClockState& marks = record_.marks;
  const Timestamp deleted_before = record_.deleted_before.value_or(marks.cutoff);
  if (deleted_before == kBeginningOfTime) return;
  for (const WindowEnds::Stack& stack : views.window_ends.stacks) {
    const Timestamp end = stack.last_cut_end(deleted_before);
    if (end <= marks.cutoff || end > std::min({marks.expiring_before, now - stack.source_retention,
                                               held_from(), needed_by_publications().from}))
      continue;
    raise(end, views);
    record_.deleted_before = deleted_before;
  }
}

std::string Cutoff::held_by() const {
  const ClockState& marks = record_.marks;
  if (const auto [from, name] = needed_by_publications(); !name.empty() && from < marks.expiring_before)
    return fmt::format("publication {}, which is behind", name);
  if (marks.retained_from() == marks.cutoff) return {};
  for (const StatementHold& hold : std::views::values(record_.statement_holds)) {
    if (hold.from < marks.retained_from()) return hold.reason;
  }
  const RollupMark* behind = marks.rollups.behind(record_.awaited_restatement());
  return behind == nullptr ? "" : behind->as_holder();
}

}  // namespace millrace::partition
