// How much work one view's expressions may take in a job that other views wait for, in the units of
// note_work(). A view that needs more is slow, and is computed by itself.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <utility>

#include "base/exertion.h"
#include "window/definition/tuning.h"

namespace millrace::window {

inline constexpr size_t kUnitsGranted = size_t{4} << 20;

// These are generous, since a search by a pattern is charged its worst case, and since hundreds of views that
// were each computed alone would cost far more than they do together.
inline constexpr size_t kUnitsPerRecord = size_t{64} << 10;

// For one window.
constexpr size_t allowance_for_groups(size_t groups) {
  return kUnitsGranted + std::min(groups << 13, (size_t{1} << 30) + (groups << 9));
}

// The processor time that all of a node's views have, between them, for results that need more than a small
// part of that allowance. While it is spent, the small part is all that a view has.
class ResultCpuBudget {
 public:
  // Call it on the event loop, before a job.
  void refill(Instant now) {
    const Duration earned = (now - std::exchange(refilled_at_, now)) / kSecondsPerSecondEarned;
    micros_spent_ -= std::min(earned.count(), micros_spent_.load());
  }

  // The result of `work` for one window, or nothing if that takes too much. Safe on any thread.
  template <class Work>
  auto within_allowance(size_t groups, Work&& work) {
    const size_t allowance = allowance_for_groups(groups);
    // So large a window has threads of its own anyway, and a second copy of its sums may not fit.
    const size_t small = groups > kLargeCells ? allowance : allowance / kSmallParts;
    const Duration began = processor_time();
    const WorkLimit meter(INT64_MAX);
    auto result = within_units(micros_spent_ < kSpentMax.count() ? allowance : small, work);
    if (std::cmp_greater(INT64_MAX - meter.units_left(), small) && micros_spent_ < kSpentMax.count())
      micros_spent_ += (processor_time() - began).count();
    return result;
  }

 private:
  static constexpr size_t kSmallParts = 32;
  static constexpr Duration kSpentMax = 1s;
  static constexpr int kSecondsPerSecondEarned = 3;

  Instant refilled_at_;
  std::atomic<Duration::rep> micros_spent_ = 0;
};

}  // namespace millrace::window
