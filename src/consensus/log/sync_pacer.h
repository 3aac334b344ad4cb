// Decides how long a log write waits for company.
//
// A sync costs about as much processor time as a few hundred records, so sustained writes are spaced out. A
// writer that waits for each answer before it sends more gains nothing from that, so holds that gather
// nothing turn it off.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace millrace::consensus {

class SyncPacer {
 public:
  Duration hold_time(Instant now, uint64_t waiting_bytes) {
    if (now < unpaced_until_ || waiting_bytes >= kWorthSyncingBytes) return Duration::zero();
    const Duration hold = paced_until_ - (kBurst - 1) * kInterval - now;
    if (hold > Duration::zero() && !held_) held_ = {now, waiting_bytes};
    return hold;
  }

  void on_write(Instant now, uint64_t bytes) {
    paced_until_ = std::min(std::max(paced_until_, now) + kInterval, now + kBurst * kInterval);
    if (held_ && bytes > held_->bytes) {
      fruitless_holds_ = 0;
    } else if (held_ && now - held_->since >= kInterval / 2 && ++fruitless_holds_ >= kFruitlessHoldsMax) {
      unpaced_until_ = now + kUnpacedTime;
    }
    held_.reset();
  }

 private:
  static constexpr Duration kInterval = 8ms;
  static constexpr int kBurst = 8;  // So many may come at once after a pause.
  static constexpr uint64_t kWorthSyncingBytes = 1 << 20;
  static constexpr uint64_t kFruitlessHoldsMax = 4;
  static constexpr Duration kUnpacedTime = 500ms;

  struct Held {
    Instant since;
    uint64_t bytes = 0;
  };

  Instant paced_until_;
  Instant unpaced_until_;
  std::optional<Held> held_;
  uint64_t fruitless_holds_ = 0;
};

}  // namespace millrace::consensus
