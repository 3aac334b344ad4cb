// Measured delays.
#pragma once

#include <mutex>
#include <vector>

#include "base/time.h"

namespace millrace::grid {

// Keeps every sample, in the order of their ends. Thread-safe.
class Delays {
 public:
  struct Summary {
    int64_t weight = 0;
    double p50_ms = 0;
    double p99_ms = 0;
    double max_ms = 0;
    Instant first_ended;
    Instant last_ended;
    double longest_gap_ms = 0;  // Between the ends of two samples.
  };

  // `weight` is how many records or windows waited that long.
  void add(Instant began, Instant ended, int64_t weight = 1);
  // Of the samples that ended in [from, to).
  Summary summarize(Instant from = Instant::min(), Instant to = Instant::max()) const;
  // The end of the last sample that took over `delay`, or Instant::min().
  Instant last_slower_than(Duration delay) const;
  // The earliest beginning among the samples that ended after `time`, or `time` if that is earlier.
  Instant oldest_pending_at(Instant time) const;

 private:
  struct Sample {
    Instant ended;
    Duration delay;
    int64_t weight;
  };

  mutable std::mutex mutex_;
  std::vector<Sample> samples_;
};

}  // namespace millrace::grid
