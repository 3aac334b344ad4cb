// Which of a dimension's rows a record joins if its time is exactly some row's valid_from.
#pragma once

#include "base/time.h"

namespace millrace::partition {

// The ways in which some views join one dimension. They say which records a change of it can touch.
struct JoinSides {
  void add(JoinSides other) { *this = {left || other.left, right || other.right}; }
  bool includes(JoinSides other) const { return left >= other.left && right >= other.right; }
  // The times of the records that join the rows which are in force during `in_force`.
  TimeRange times_joining(TimeRange in_force) const {
    const auto next = [](Timestamp time) {
      return time == kBeginningOfTime || time == kEndOfTime ? time : time + 1us;
    };
    return {left ? in_force.begin : next(in_force.begin), right ? next(in_force.end) : in_force.end};
  }
  bool operator==(const JoinSides&) const = default;

  bool left = true;    // The record joins that row.
  bool right = false;  // It joins the row before, as with AS_OF(..., closed => 'right').
};

}  // namespace millrace::partition
