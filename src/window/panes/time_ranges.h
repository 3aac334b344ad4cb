// A set of times.
#pragma once

#include <vector>

#include "window/definition/spec.h"

namespace millrace::window {

struct TimeRanges {
  bool empty() const { return list.empty(); }
  bool overlaps(TimeRange range) const { return !within(range).empty(); }
  TimeRanges within(TimeRange range) const;

  void add(TimeRange range);
  void add(const TimeRanges& others);
  void remove(TimeRange range);
  void remove(const TimeRanges& others);

  bool operator==(const TimeRanges&) const = default;

  std::vector<TimeRange> list;  // In order. None is empty, or touches another.
};

Duration length_of(const TimeRanges& times);

}  // namespace millrace::window
