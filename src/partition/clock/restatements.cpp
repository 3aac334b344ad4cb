#include "partition/clock/restatements.h"

#include <algorithm>

namespace millrace::partition {
namespace {

// Of the landmarks that nobody waits for. Or every write would cost a log entry here.
constexpr Duration kRecordingPeriod = 1s;
// Every erasure has much the same times.
constexpr ChangeHistory::Limits kErasedWindowsLimits{.changes_per_entry = 1, .changes = 3};
constexpr ChangeHistory::Limits kCutWindowsLimits{.changes_per_entry = 4, .changes = 16};
constexpr size_t kWideInARowMax = 3;

bool is_wide(std::vector<Change> changes) {
  coalesce(changes);
  Duration left = 1min;
  for (const Change& change : changes) {
    if (change.times.end - left > change.times.begin) return true;
    left -= change.times.end - change.times.begin;
  }
  return false;
}

}  // namespace

Restatements::Restatements(ClockRecord& record, Instant now)
    : record_(record), landmarks_(record_.landmarks), landmarks_due_at_(now + kRecordingPeriod) {}

// Only an election that may have lost entries skips so many terms.
void Restatements::begin_term(consensus::Term term) {
  if (term < log().resumed_in() + consensus::kTermsSkippedInDoubt) return;
  std::vector<Resumption>& resumptions = log().resumptions;
  if (resumptions.size() == kResumptionsMax) resumptions.erase(resumptions.begin());
  resumptions.push_back({term, record_.marks.seal(), log().issued});
}

void Restatements::advance(const Moment& moment) {
  if (moment.views.meaning > record_.meaning) {
    record_.meaning = moment.views.meaning;
    record_.has_new_meaning = true;
  }
  if (std::exchange(record_.last_loss, moment.last_loss) != moment.last_loss) add_precaution(moment);
  // The other half is for the restatement itself, and for the lake's write.
  const auto& windows = moment.views.window_ends.views;
  period_max_ = windows ? windows->changes_due_within / 2 : kWidePeriod;
  ClockState& marks = record_.marks;
  if (moment.options.allowed_lateness != 0s) {
    marks.late_records_are_restated = false;
  } else if (moment.without_late_records >= marks.retention_epoch && log().done == log().issued) {
    marks.late_records_are_restated = true;
  }
}

void Restatements::hear_of_node(const NodeReport& report) {
  const ClockState& marks = record_.marks;
  if (report.last_restated > log().issued)
    numbers_lost_through_ = std::max(numbers_lost_through_, report.last_restated + 1);
  has_gone_back_ |=
      landmarks_.raise(report.last_seal > marks.seal() ? report.last_seal : kBeginningOfTime,
                       report.last_restated > marks.restatements_issued() ? report.last_restated : 0);
  hear_of_logs(report.logs);
  if (!report.leads.empty() && report.views.options && report.views.options->allowed_lateness != 0s)
    record_.marks.late_records_are_restated = false;
}

void Restatements::record_soon(std::span<const Leading> logs) {
  hear_of_logs(logs);
  landmarks_due_at_ = Instant::min();
}

void Restatements::hear_of_logs(std::span<const Leading> logs) {
  for (const Leading& leading : logs) {
    if (!landmarks_.follow(leading))
      partitions_lost_ = std::min(partitions_lost_.value_or(kEndOfTime), leading.first_seal);
  }
}

void Restatements::hear_of_later_reading(uint64_t version) {
  has_gone_back_ |= version > record_.version;
  record_.version = std::max(record_.version, version);
}

bool Restatements::has_found_loss() const {
  return partitions_lost_ || (has_gone_back_ && !is_taking_precaution());
}

void Restatements::record_findings(const Moment& moment) {
  if (!partitions_lost_ && !has_gone_back_ && moment.now < landmarks_due_at_) return;
  if (std::exchange(has_gone_back_, false))
    is_taking_precaution() ? forget_resumptions() : add_precaution(moment);
  if (const auto lost = std::exchange(partitions_lost_, std::nullopt)) add_loss(*lost, false, moment);
  record_.landmarks = landmarks_;
  landmarks_due_at_ = moment.now + kRecordingPeriod;
}

void Restatements::apply(const ClockCommand::Restate& command, const Moment& moment) {
  if (log().done == log().issued && log().issued < command.number) issue(moment.now);
}

void Restatements::apply(const ClockCommand::Lose& command, const Moment& moment) {
  if (std::exchange(record_.restate_token, command.token) == command.token) return;
  add_loss(command.seal, command.of_saved_windows, moment);
}

void Restatements::apply(const ClockCommand::RestoreChanges& command, const Moment& /*moment*/) {
  if (log().issued > 0 || command.changes.entries.empty()) return;
  log().changes = command.changes;
  log().issued = log().done = command.changes.entries.back().last;
}

void Restatements::apply(const ClockCommand::Recall& command, const Moment& /*moment*/) {
  has_gone_back_ |= log().has_forgotten(command.sighting);
}

void Restatements::apply(const ClockCommand::NoteErasedWindows& command, const Moment& /*moment*/) {
  const auto add = [&](TimeRange times, std::vector<Change>& changes, ChangeHistory::Limits limits) {
    if (times.begin < times.end) changes.push_back({times, record_.marks.seal()});
    coalesce(changes, limits.changes_per_entry);
  };
  add(command.times, record_.erased_windows, kErasedWindowsLimits);
  add(command.cut, record_.cut_windows, kCutWindowsLimits);
  log().last_erasure = log().issued + 1;
}

void Restatements::add_precaution(const Moment& moment) {
  add_loss(kBeginningOfTime, true, moment);
  forget_resumptions();
}

// A precaution covers whatever this clock has forgotten, so no sighting has to prove that again.
void Restatements::forget_resumptions() {
  if (log().resumed_in() != 0) log().resumptions = {{log().resumed_in(), kEndOfTime, UINT32_MAX}};
}

// This clock may itself have lost its last states, whose numbers other nodes still hold. So both numbers go
// on from the time of day. If frequent restatements have outrun that, follow_partitions() raises the number.
void Restatements::add_loss(Timestamp seal, bool is_precaution, const Moment& moment) {
  const ClockState& marks = record_.marks;
  // The term of a resumption is a time too, and is known even if too few nodes are left to tell the
  // cluster's.
  const Duration since_epoch = std::max(moment.cluster_time.time_since_epoch(), Duration(log().resumed_in()));
  record_.version = std::max<uint64_t>(record_.version, since_epoch.count());
  // Results may have counted late records that were lost before this clock heard of their times.
  const bool may_have_had_late_records = moment.options.allowed_lateness != 0s || log().issued > 0;
  const Timestamp from = may_have_had_late_records ? kBeginningOfTime : seal;
  log().issued = std::max<uint32_t>(log().issued + 1, since_epoch / 1s);

  std::vector<Loss>& losses = log().losses;
  losses.push_back({log().issued, marks.seal(), std::max(from, marks.cutoff), is_precaution});
  if (losses.size() <= kLossesMax) return;
  losses[1].watermark = std::max(losses[0].watermark, losses[1].watermark);
  losses[1].from = std::min(losses[0].from, losses[1].from);
  losses[1].is_precaution &= losses[0].is_precaution;
  losses.erase(losses.begin());
}

bool Restatements::is_taking_precaution() const {
  return std::ranges::any_of(log().losses_after(log().done), &Loss::is_precaution);
}

bool Restatements::can_go_on(const NodeReports& node_reports, Instant now) const {
  if (log().done < log().issued) return node_reports.restated_by_all() >= log().issued;
  return now >= next_due_at_ && (node_reports.has_pending() || record_.awaited_restatement() > log().issued ||
                                 record_.has_new_meaning || !record_.erased_windows.empty() ||
                                 !record_.cut_windows.empty() || log().done < log().last_erasure);
}

void Restatements::follow_partitions(const NodeReports& node_reports, Instant now) {
  // A partition would take a number that it has had for done.
  if (log().done < log().issued && log().issued <= numbers_lost_through_) {
    const bool is_loss = !log().losses_after(log().issued - 1).empty();
    issue(now);
    if (is_loss) log().losses.back().number = log().issued;
  }
  if (!can_go_on(node_reports, now)) return;
  log().done < log().issued ? finish(*node_reports.finished(log().issued)) : issue(now);
}

void Restatements::issue(Instant now) {
  log().issued = std::max(log().issued, numbers_lost_through_) + 1;
  if (now - kPeriod > next_due_at_) wide_in_a_row_ = 0;
  next_due_at_ = now + std::min(wide_in_a_row_ >= kWideInARowMax ? kWidePeriod : kPeriod, period_max_);
}

void Restatements::finish(std::vector<Change> changes) {
  wide_in_a_row_ = is_wide(changes) ? wide_in_a_row_ + 1 : 0;
  for (const Loss& loss : log().losses_after(log().done)) {
    if (loss.from < kEndOfTime) changes.push_back({{.begin = loss.from}, loss.watermark});
  }
  const ClockState& marks = record_.marks;
  if (std::exchange(record_.has_new_meaning, false)) {
    changes.push_back({{.begin = marks.cutoff}, marks.seal()});
    log().last_unlogged = log().issued;
  }
  log().changes.add(log().issued, changes, RestatementLog::kLimits,
                    std::max(marks.cutoff, marks.expiring_before));
  log().erased_windows.add(log().issued, std::exchange(record_.erased_windows, {}), kErasedWindowsLimits);
  log().cut_windows.add(log().issued, std::exchange(record_.cut_windows, {}), kCutWindowsLimits);
  log().done = log().issued;
  if (!partitions_lost_ && !has_gone_back_) record_.landmarks = landmarks_;
}

}  // namespace millrace::partition
