// Decides how long a log write waits for company.
//
// A sync costs as much processor time as several hundred records, so once writes are sustained each waits a
// little. When the nodes propose in step, that is enough for one sync to take a node's own entries and all
// its peers'. A writer that waits for each answer gains nothing from this, so holds that gather nothing turn
// it off.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace millrace::consensus {

class SyncPacer {
 public:
  Duration hold_time(Instant now, uint64_t waiting_bytes) {
    const bool sustained = busy_until_ - now > (kBurst - 1) * kSustainedInterval;
    if (!held_ && (!sustained || now < unpaced_until_)) return Duration::zero();
    if (waiting_bytes >= kWorthSyncingBytes) return Duration::zero();
    if (!held_) held_ = {now, waiting_bytes};
    return std::max(held_->since + kGatherTime, written_at_ + kIntervalMin) - now;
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

 private:
  // Writes are sustained once kBurst more have come than one every kSustainedInterval.
  static constexpr Duration kSustainedInterval = 30ms;
  static constexpr int kBurst = 8;
  static constexpr Duration kGatherTime = 4ms;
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
  std::optional<Held> held_;
  uint64_t fruitless_holds_ = 0;
};

}  // namespace millrace::consensus
