// The rate at which a node sends or receives snapshots. It rises for as long as the node's log does not
// suffer.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace millrace::consensus {

class CopyPace {
 public:
  // A replica that is missing is a risk too, so no load slows its copy further than this.
  static constexpr uint64_t kBytesPerSecondMin = 64 << 20;
  static constexpr uint64_t kFirstBytesPerSecond = 200 << 20;
  static constexpr Duration kLogDelayMax = 10ms;

  explicit CopyPace(uint64_t bytes_per_second_max) : rate_max_(bytes_per_second_max) {}

  // `log_delay` is how long the log's latest write has taken, or zero if it is idle.
  Duration pause_after(uint64_t bytes, Duration log_delay, Instant now) {
    if (now - paced_until_ > kRemembered) rate_ = kFirstBytesPerSecond;
    is_strained_ |= log_delay > kLogDelayMax;
    if (now - adjusted_at_ >= kPeriod) {
      if (is_strained_) {
        rate_ = std::max(kBytesPerSecondMin, rate_ * 3 / 4);
      } else if (has_paused_) {
        rate_ = std::min(rate_max_, rate_ * 5 / 4);
      }
      is_strained_ = has_paused_ = false;
      adjusted_at_ = now;
    }
    paced_until_ =
        std::max(paced_until_ + Duration(bytes * std::micro::den / std::min(rate_, rate_max_)), now);
    has_paused_ |= paced_until_ > now;
    return paced_until_ - now;
  }

 private:
  static constexpr Duration kPeriod = 100ms;
  static constexpr Duration kRemembered = 10s;

  uint64_t rate_max_;
  uint64_t rate_ = kFirstBytesPerSecond;
  Instant paced_until_;
  Instant adjusted_at_;
  // Since then.
  bool is_strained_ = false;
  bool has_paused_ = false;
};

}  // namespace millrace::consensus
