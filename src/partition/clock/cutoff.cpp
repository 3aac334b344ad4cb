#include "partition/clock/cutoff.h"

#include <algorithm>

#include "base/finalized.h"

namespace millrace::partition {
namespace {

// Every node is sent them all.
constexpr size_t kKeptMax = 16;
constexpr size_t kCutsMax = 16;

// Has subscribers read the saved windows of these times again.
void announce_cut(ClockRecord& record, TimeRange times) {
  record.cut_windows.push_back({times, record.marks.seal(), true});
  coalesce(record.cut_windows);
}

}  // namespace

void Cutoff::take_before(Timestamp end, const HoldTable& holds, const ViewDemands& views) {
  ClockState& marks = record_.marks;
  end = std::min(end, limit_until_finalized(holds).from);
  if (end <= marks.cutoff) return;
  invariant(end <= marks.expiring_before, "only records that are due are taken");
  if (end > std::max(cutoff_limit(holds).from, marks.retained_from())) {
    if (unsaved_from(holds) < end) hold_until_saved(marks.retained_from(), marks.restatements_done());
    marks.waiting_before = end;
  }
  raise(std::min(end, cutoff_limit(holds).from), holds, views);
}

void Cutoff::catch_up(Timestamp cutoff, const HoldTable& holds, const ViewDemands& views) {
  if (cutoff <= record_.marks.cutoff) return;
  raise(cutoff, holds, views);
  record_.marks.kept.clear();
}

void Cutoff::raise(Timestamp cutoff, const HoldTable& holds, const ViewDemands& views) {
  ClockState& marks = record_.marks;
  if (cutoff <= marks.cutoff) return;
  // These windows go back to how they were saved, and subscribers may have had them with a later change.
  if (const Timestamp from = std::max(unsaved_from(holds), marks.cutoff); from < cutoff) {
    announce_cut(record_, {from, cutoff});
    // A saver may have found their records just now, and its heads may arrive after subscribers have read.
    std::map<uint32_t, TimeRange>& cuts = record_.cut_while_saving;
    if (cuts.size() == kCutsMax) {
      const auto last = cuts.extract(std::prev(cuts.end()));
      cuts[marks.restatements_done()] = last.mapped();
    }
    TimeRange& times = cuts.try_emplace(marks.restatements_done(), TimeRange{from, cutoff}).first->second;
    times = {std::min(times.begin, from), std::max(times.end, cutoff)};
  }
  const Timestamp former = std::exchange(marks.cutoff, cutoff);
  record_.deleted_before.reset();
  record_.erasures.note_expiry();
  if (has_layout_8()) {
    keep_on_disk(former);
    free_disk(holds);
  } else {
    // The records go at once. The change of a window that was within the retention is then missed.
    for (const Hold& hold : holds) {
      if (marks.restatements.changes.holds_from_after(hold.restated) - hold.reach < cutoff)
        overtake(hold, marks.restatements_done());
    }
  }
  // An open window of a view on a roll-up may have begun long before.
  std::erase_if(marks.absences, [&](const Absence& absence) {
    return absence.through < marks.kept_from() - views.size_on_rollups;
  });
}

// Where the records begin of the windows that have changed since they were saved.
Timestamp Cutoff::unsaved_from(const HoldTable& holds) const {
  Timestamp from = kEndOfTime;
  for (const Hold& hold : holds) {
    if (hold.changes == Hold::Changes::kSaved)
      from = std::min(from, hold.unfollowed_from(record_.marks.restatements));
  }
  return from;
}

Limit Cutoff::cutoff_limit(const HoldTable& holds) const {
  const ClockState& marks = record_.marks;
  Limit limit;
  for (const Hold& hold : holds) {
    limit.lower(hold.changing_from, hold);
    if (hold.changes != Hold::Changes::kSaved) continue;
    // A change that came after the announcement cannot hold the records that already wait.
    limit.lower(std::max(hold.unfollowed_from(marks.restatements), marks.retained_from()), hold);
    for (const auto& [from, restatement] : record_.change_holds) {
      if (hold.restated < restatement) limit.lower(from, hold);
    }
  }
  return limit;
}

// The partitions of 0.5.1 delete whatever the cutoff passes. So for as long as one may run, the cutoff itself
// waits for every change that is not sent. A publication's hold does not expire meanwhile, since nothing
// would tell it of a change that it has missed.
Limit Cutoff::limit_until_finalized(const HoldTable& holds) const {
  Limit limit;
  if (has_layout_8()) return limit;
  const ClockState& marks = record_.marks;
  for (const Hold& hold : holds) {
    if (hold.changes != Hold::Changes::kSent) continue;
    const Timestamp from =
        hold.publication != 0 && is_changing() ? hold.begins_at : hold.unfollowed_from(marks.restatements);
    limit.lower(hold.publication != 0 ? from : std::max(from, marks.expiring_before - hold.expiry.value()),
                hold);
  }
  return limit;
}

// Whether the partitions may have changes of due records that no restatement has numbered. Only a statement
// with a hold can make those, since a published window falls due only once it can take no late record.
bool Cutoff::is_changing() const {
  return !record_.statement_holds.empty() || record_.awaited_by_cutoff() > record_.marks.restatements_done();
}

// The publications of a roll-up's table follow the restatements of the records' table, and not its own.
bool Cutoff::has_published_records() const {
  return std::ranges::any_of(std::views::keys(record_.publications.by_id),
                             [this](uint32_t id) { return !record_.erasures.followers.contains(id); });
}

void Cutoff::hold_until_saved(Timestamp from, uint32_t restatement) {
  uint32_t& awaited = record_.change_holds[from];
  awaited = std::max(awaited, restatement);
}

// The cutoff has just passed the records from `from` on.
void Cutoff::keep_on_disk(Timestamp from) {
  const RestatementLog& log = record_.marks.restatements;
  std::vector<KeptRecords>& kept = record_.marks.kept;
  // A restatement that is under way may have been logged before the changes were.
  const uint32_t restatement = is_changing() && has_published_records() ? log.issued + 1 : log.done;
  if (!kept.empty() && restatement <= kept.back().restatement) return;
  if (kept.size() < kKeptMax) kept.push_back({.from = from});
  kept.back().restatement = restatement;
}

// Where those of the `kept` records begin that one hold still needs.
Timestamp Cutoff::kept_for(const Hold& hold, const KeptRecords& kept) const {
  const RestatementLog& log = record_.marks.restatements;
  if (hold.changes != Hold::Changes::kSent || hold.restated >= kept.restatement) return kEndOfTime;
  return std::max(kept.from, kept.restatement > log.done ? hold.begins_at : hold.unfollowed_from(log));
}

Limit Cutoff::disk_limit(const KeptRecords& kept, const HoldTable& holds) const {
  Limit limit;
  // A publication tells more than the subscribers do, who come before it.
  for (const Hold& hold : std::views::reverse(holds)) limit.lower(kept_for(hold, kept), hold);
  return limit;
}

// The time counts from when the oldest change that it lacks was made, so changes that keep coming use up none
// of it. `due` is how far retention would go but for the holds that expire.
bool Cutoff::has_expired(const Hold& hold, Timestamp due) const {
  const Timestamp due_then = record_.marks.restatements.changes.holds_from_after(hold.restated) - hold.reach;
  return hold.publication != 0 && due_then < due - std::max(hold.expiry.value(), kSendingTimeMin);
}

void Cutoff::overtake(const Hold& hold, uint32_t restatement) {
  if (hold.publication == 0) return;
  uint32_t& through = record_.publications.by_id.at(hold.publication).overtaken_through;
  through = std::max(through, restatement);
}

void Cutoff::free_disk(const HoldTable& holds) {
  ClockState& marks = record_.marks;
  std::vector<KeptRecords>& kept = marks.kept;
  const Timestamp due = lasting_limit(holds).from;
  for (; !kept.empty(); kept.erase(kept.begin())) {
    KeptRecords& oldest = kept.front();
    const Timestamp end = kept.size() > 1 ? kept[1].from : marks.cutoff;
    invariant(oldest.from < end, "the records that are kept on disk lie before the cutoff, in order");
    Timestamp from = end;
    for (const Hold& hold : holds) {
      const Timestamp needed_from = kept_for(hold, oldest);
      if (needed_from >= end) continue;
      if (has_expired(hold, due)) {
        overtake(hold, oldest.restatement);
      } else {
        from = std::min(from, needed_from);
      }
    }
    oldest.from = from;
    if (from < end) break;
  }
}

void Cutoff::apply(const ClockCommand::HoldRecords& command) {
  StatementHold& hold = record_.statement_holds[command.holder];
  hold = {command.reason, std::min({hold.from, command.from, record_.marks.retained_from()})};
}

// A restatement that is under way may have been logged before the changes were.
void Cutoff::apply(const ClockCommand::ReleaseRecords& command) {
  const ClockState& marks = record_.marks;
  record_.statement_holds.erase(command.holder);
  if (std::ranges::any_of(marks.rollups.all(), &RollupMark::needs_records) || has_published_records())
    hold_until_saved(std::min(command.from, marks.retained_from()), marks.restatements_issued() + 1);
}

void Cutoff::review(const HoldTable& holds) {
  ClockState& marks = record_.marks;
  if (marks.waiting_before > marks.expiring_before) marks.waiting_before = kBeginningOfTime;
  uint32_t saved = UINT32_MAX;
  for (const Hold& hold : holds) {
    if (hold.changes == Hold::Changes::kSaved) saved = std::min(saved, hold.restated);
  }
  std::erase_if(record_.change_holds, [saved](const auto& hold) { return hold.second <= saved; });
  for (auto& cuts = record_.cut_while_saving; !cuts.empty() && cuts.begin()->first <= saved;
       cuts.erase(cuts.begin()))
    announce_cut(record_, cuts.begin()->second);
  free_disk(holds);
}

void Cutoff::end_lapsed_holds(const Moment& moment) {
  if (!moment.knows_time() || !moment.time_is_sure) return;
  for (StatementHold& hold : std::views::values(record_.statement_holds))
    hold.lapses_at = std::min(hold.lapses_at, moment.cluster_time + ClockCommand::HoldRecords::kLease);
  std::erase_if(record_.statement_holds,
                [&](const auto& hold) { return hold.second.lapses_at <= moment.cluster_time; });
  for (Timestamp& lapses_at : std::views::values(record_.erasures.calls)) {
    lapses_at = std::min(lapses_at, moment.cluster_time + ClockCommand::HoldRecords::kLease);
    if (lapses_at <= moment.cluster_time) lapses_at = ErasureMarks::kAbandoned;
  }
}

void Cutoff::advance(const HoldTable& holds, const ViewDemands& views, Timestamp now) {
  take_before(record_.marks.waiting_before, holds, views);
  pass_windows_of_stacks(holds, views, now);
}

// A roll-up keeps its windows until the cutoff has passed the stacked window that they are in. If the records
// stop within that, none would take the cutoff there.
void Cutoff::pass_windows_of_stacks(const HoldTable& holds, const ViewDemands& views, Timestamp now) {
  const ClockState& marks = record_.marks;
  const Timestamp deleted_before = record_.deleted_before.value_or(marks.cutoff);
  if (deleted_before == kBeginningOfTime) return;
  for (const WindowEnds::Stack& stack : views.window_ends.stacks) {
    const Timestamp end = stack.last_cut_end(deleted_before);
    if (end <= marks.cutoff || end > std::min(marks.expiring_before, now - stack.source_retention) ||
        end > std::min(cutoff_limit(holds).from, limit_until_finalized(holds).from))
      continue;
    raise(end, holds, views);
    record_.deleted_before = deleted_before;
  }
}

const Hold* Cutoff::held_by(const HoldTable& holds) const {
  const ClockState& marks = record_.marks;
  if (!marks.kept.empty()) {
    if (const Limit limit = disk_limit(marks.kept.front(), holds); limit.from < marks.cutoff)
      return limit.hold;
  }
  if (const Limit limit = cutoff_limit(holds);
      limit.from < marks.waiting_before && marks.cutoff < marks.waiting_before)
    return limit.hold;
  const Limit limit = limit_until_finalized(holds);
  return limit.from < marks.expiring_before ? limit.hold : nullptr;
}

}  // namespace millrace::partition
