#include "partition/clock/restatements.h"

#include <algorithm>
#include <cmath>

#include "base/spill_space.h"

namespace millrace::partition {
namespace {

// A reader that had followed neither is then sent the windows of both, and some that lie between.
// The one to fold into the next, which is none of the newest. A cursor between the two is then taken to have
// missed both, so they should span few restatements for their age, and expire at about the same time.
size_t least_missed(std::span<const Restatement> done) {
  const auto harm = [&](size_t place) {
    const Restatement& earlier = done[place];
    const Restatement& later = done[place + 1];
    if (earlier.changed.empty() && earlier.cause != Restatement::Cause::kLoss) return 0.0;
    const double span = later.number - (place == 0 ? 0 : done[place - 1].number);
    const auto first_second = [](const Restatement& one) {
      return micros(one.changed.empty() ? kEndOfTime : one.changed.front().begin) / 1e6;
    };
    const double seconds_apart = std::max(first_second(later) - first_second(earlier), 0.0);
    return span / (done.back().number - later.number + 1) * std::log2(2 + seconds_apart);
  };
  return std::ranges::min(std::views::iota(size_t{0}, done.size() - Restatements::kRestatementsMax - 1), {},
                          harm);
}

void fold_into(Restatement& later, const Restatement& earlier) {
  if (later.is_precaution() && !earlier.is_precaution()) later.period = {kEndOfTime, kEndOfTime};
  later.watermark = std::max(later.watermark, earlier.watermark);
  later.retained_from = std::min(later.retained_from, earlier.retained_from);
  later.changed.insert(later.changed.end(), earlier.changed.begin(), earlier.changed.end());
  coalesce(later.changed);
  if (earlier.cause == Restatement::Cause::kLoss) later.cause = earlier.cause;
}

}  // namespace

Restatements::Restatements(ClockRecord& record, Instant now)
    : record_(record), landmarks_(record_.landmarks), landmarks_recorded_at_(now) {}

void Restatements::advance(const Moment& moment) {
  if (std::exchange(record_.last_loss, moment.last_loss) != moment.last_loss) add_precaution(moment);
}

void Restatements::hear_of_node(const NodeReport& report) {
  const ClockState& marks = record_.marks;
  if (report.last_restated > (marks.running_restatement() != nullptr ? marks.running_restatement()->number
                                                                     : marks.restatements_issued()))
    numbers_lost_through_ =
        std::max<uint32_t>(numbers_lost_through_, report.last_restated + kRestatementsMax);
  has_gone_back_ |=
      landmarks_.raise(report.last_seal > marks.seal() ? report.last_seal : kBeginningOfTime,
                       report.last_restated > marks.restatements_issued() ? report.last_restated : 0);
  for (const Leading& leading : report.logs) {
    if (landmarks_.follow(leading)) continue;
    const ClockCommand::Lose others = partitions_lost_.value_or(ClockCommand::Lose{});
    partitions_lost_ = {std::min(others.seal, leading.first_seal),
                        std::min(others.restated, leading.first_restated)};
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
  // Or every write would cost a log entry here.
  constexpr Duration kPeriod = 1s;
  if (!partitions_lost_ && !has_gone_back_ && moment.now - landmarks_recorded_at_ < kPeriod) return;
  if (std::exchange(has_gone_back_, false) && !is_taking_precaution()) add_precaution(moment);
  if (const auto lost = std::exchange(partitions_lost_, std::nullopt))
    add_loss(lost->seal, lost->restated, moment);
  record_.landmarks = landmarks_;
  landmarks_recorded_at_ = moment.now;
}

void Restatements::apply(const ClockCommand::Restate& command, const Moment& moment) {
  if (record_.restate_token == command.token) return;
  // It could not be withdrawn, and views, backups and retention would wait for it.
  if (moment.disks_are_full)
    throw Error(SpillSpace::kDiskFull, "the table's disks are too full for a restatement");
  ClockState& marks = record_.marks;
  const size_t waiting = std::ranges::count(marks.recent_restatements, false, &Restatement::done);
  if (waiting >= kRestatementsMax) {
    throw Error(sqlstate::kLimitExceeded, "{} restatements of the table are waiting already",
                kRestatementsMax);
  }
  record_.restate_token = command.token;
  marks.recent_restatements.push_back({.period = command.period,
                                       .watermark = marks.seal(),
                                       .number = marks.restatements_issued() + 1,
                                       .retained_from = std::max(marks.cutoff, marks.expiring_before)});
}

void Restatements::apply(const ClockCommand::Lose& command, const Moment& moment) {
  if (std::exchange(record_.restate_token, command.token) == command.token) return;
  add_loss(command.seal, command.restated, moment);
  if (command.of_saved_windows) record_.marks.recent_restatements.back().period = Restatement::kForgotten;
}

// This clock may itself have lost its last states, whose numbers other nodes still hold. So both numbers go
// on from the time of day. If frequent restatements have outrun that, note_restated() raises the number.
void Restatements::add_loss(Timestamp seal, uint32_t restated, const Moment& moment) {
  ClockState& marks = record_.marks;
  const Duration since_epoch = std::max(moment.cluster_time.time_since_epoch(), Duration::zero());
  record_.version = std::max<uint64_t>(record_.version, since_epoch.count());
  Restatement loss{.period = {kEndOfTime, kEndOfTime},
                   .watermark = marks.seal(),
                   .number = std::max<uint32_t>(marks.restatements_issued() + 1, since_epoch / 1s),
                   .cause = Restatement::Cause::kLoss};
  // Only a restatement adds records before a partition's seal.
  if (seal < kEndOfTime) loss.changed.push_back({.begin = std::max(seal, marks.cutoff)});
  for (const Restatement& earlier : marks.recent_restatements) {
    // That one will be told once the partitions have resumed, as this will.
    if (earlier.is_precaution() && !earlier.done) continue;
    if (earlier.number > restated) fold_into(loss, earlier);
  }
  marks.recent_restatements.push_back(std::move(loss));
}

// This clock may have lost a restatement, and that may have changed any window.
void Restatements::add_precaution(const Moment& moment) {
  add_loss(kBeginningOfTime, UINT32_MAX, moment);
  record_.marks.recent_restatements.back().period = Restatement::kForgotten;
}

bool Restatements::is_taking_precaution() const {
  return std::ranges::any_of(record_.marks.recent_restatements,
                             [](const Restatement& one) { return one.is_precaution() && !one.done; });
}

void Restatements::note_restated(const NodeReports& node_reports) {
  std::vector<Restatement>& restatements = record_.marks.recent_restatements;
  const auto running = std::ranges::find(restatements, false, &Restatement::done);
  if (running == restatements.end()) return;
  // A partition would take a number that it has had for done.
  for (uint32_t last = numbers_lost_through_; Restatement& next : std::span(running, restatements.end()))
    last = next.number = std::max(next.number, last + 1);
  const std::optional<std::vector<TimeRange>> changed = node_reports.finished(running->number);
  if (!changed) return;
  running->done = true;
  if (!partitions_lost_ && !has_gone_back_) record_.landmarks = landmarks_;
  running->changed.insert(running->changed.end(), changed->begin(), changed->end());
  coalesce(running->changed);
  for (size_t done = running - restatements.begin() + 1; done > 2 * kRestatementsMax; --done) {
    const size_t earlier = least_missed(std::span(restatements).first(done));
    fold_into(restatements[earlier + 1], restatements[earlier]);
    restatements.erase(restatements.begin() + earlier);
  }
}

}  // namespace millrace::partition
