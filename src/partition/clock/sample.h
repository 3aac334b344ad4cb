// A small summary of many event times, enough to find their median.
#pragma once

#include <span>
#include <vector>

#include "base/codec.h"
#include "base/time.h"

namespace millrace::partition {

struct TimeSample {
  // A median is never taken over fewer records than this, so that one or two wrong clocks cannot move it.
  static constexpr size_t kRecordsMin = 5;

  struct Point {
    Timestamp time;
    double records;
  };

  std::vector<Point> points;
  std::vector<Timestamp> latest;  // The last kRecordsMin times, oldest first.
  Since<9> since_9;
  // Some may have come from the cluster's own clock, as by now(), so they are no evidence that it is right.
  bool has_cluster_times = false;

  bool empty() const { return points.empty(); }
  double records() const;

  void add(std::span<const int64_t> micros);
  void add(const TimeSample& later);
  // Keeps a few dozen evenly spaced quantiles, the median among them.
  void shrink();
  // The lower median. The sample must not be empty.
  Timestamp median();
};

}  // namespace millrace::partition
