// Decides how long a log write waits for company.
//
// A sync costs as much processor time as several hundred records, so once writes are sustained each waits a
// little, or until nearly every busy group has joined it. When the nodes propose in step, one sync then takes
// a node's own entries and all its peers'. A writer that waits for each answer gains nothing from this, so
// holds that gather nothing turn it off.
#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>

#include "base/time.h"
#include "consensus/types.h"

namespace millrace::consensus {

class SyncPacer {
 public:
  Duration hold_time(Instant now, uint64_t waiting_bytes, size_t waiting_groups) {
    const bool sustained = busy_until_ - now > (kBurst - 1) * kSustainedInterval;
    if (!held_ && (!sustained || now < unpaced_until_)) return Duration::zero();
    if (waiting_bytes >= kWorthSyncingBytes) return Duration::zero();
    const size_t busy = joined_at_.size();
    const size_t excused = std::max(busy / kCrowdMin, std::min<size_t>(busy / kFewGroups, 2));
    if (busy >= kFewGroups && waiting_groups + excused >= busy) return Duration::zero();
    if (!held_) held_ = {now, waiting_bytes};
    const Duration gather_time = waiting_groups >= kCrowdMin ? kCrowdGatherTime : kGatherTime;
    return std::max(held_->since + gather_time, written_at_ + kIntervalMin) - now;
  }

  void on_write(Instant now, uint64_t bytes) {
    busy_until_ =
        std::min(std::max(busy_until_, now) + kSustainedInterval, now + 2 * kBurst * kSustainedInterval);
    written_at_ = now;
    if (held_ && bytes > held_->bytes) {
      fruitless_holds_ = 0;
    } else if (held_ && ++fruitless_holds_ >= kFruitlessHoldsMax) {
      unpaced_until_ = now + kUnpacedTime;
    }
    held_.reset();
  }

  // Says which groups the write turned out to serve.
  void note_groups(std::span<const GroupId> groups) {
    for (const GroupId id : groups) joined_at_[id] = written_at_;
    for (auto group = joined_at_.begin(); group != joined_at_.end();)
      group = written_at_ - group->second > kBusyTime ? joined_at_.erase(group) : std::next(group);
  }

 private:
  // Writes are sustained once kBurst more have come than one every kSustainedInterval.
  static constexpr Duration kSustainedInterval = 40ms;
  static constexpr int kBurst = 8;
  static constexpr Duration kGatherTime = 4ms;
  static constexpr Duration kCrowdGatherTime = 7ms;
  static constexpr Duration kBusyTime = 80ms;
  // This many groups at once look like a beat. One busy group in this many is not waited for.
  static constexpr size_t kCrowdMin = 8;
  // Among as few as this, it is one or two that are not waited for, such as a table's clock.
  static constexpr size_t kFewGroups = 4;
  static constexpr Duration kIntervalMin = 10ms;
  static constexpr uint64_t kWorthSyncingBytes = 1 << 20;
  static constexpr uint64_t kFruitlessHoldsMax = 3;
  static constexpr Duration kUnpacedTime = 500ms;

  struct Held {
    Instant since;
    uint64_t bytes = 0;
  };

  Instant busy_until_;
  Instant written_at_;
  Instant unpaced_until_;
  boost::container::flat_map<GroupId, Instant> joined_at_;
  std::optional<Held> held_;
  uint64_t fruitless_holds_ = 0;
};

}  // namespace millrace::consensus
