// Slows writes to the rate at which flushes clear the backlog that they leave.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace millrace::partition {

// A write is answered once it is logged, so WorkLimit does not see the flush that it causes. Left alone,
// writes would take the disk and the processors from flushes until the log or the memory was full.
//
// The `pressure` is 0 until the backlog forces flushes, and 1 when there is no room left. The rate falls from
// unlimited to next to nothing between the two, so it settles where flushes keep up, whatever limits them.
class WritePace {
 public:
  // When the next request may begin.
  Instant due() const { return due_; }

  void note_begun(size_t bytes, double pressure, Instant now) {
    pressure = std::min(pressure, kPressureMax);
    const double seconds = static_cast<double>(bytes) / kHalfwayBytesPerSecond * pressure / (1 - pressure);
    due_ = std::min(std::max(due_, now - kSlack) + std::chrono::duration_cast<Duration>(1s * seconds),
                    now + kPauseMax);
  }

 private:
  // About what one node saves. It decides only how full the node is once the rate has settled.
  static constexpr double kHalfwayBytesPerSecond = 64e6;
  static constexpr double kPressureMax = 0.99;
  static constexpr Duration kSlack = 100ms;  // Time that was not used is kept for no longer.
  static constexpr Duration kPauseMax = 1s;  // The pressure may have fallen by then.

  Instant due_ = Instant::min();
};

}  // namespace millrace::partition
