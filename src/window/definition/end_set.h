// Some of a view's windows, named by their ends.
#pragma once

#include "partition/table/changes.h"
#include "window/definition/spec.h"

namespace millrace::window {

// Well inside the range of time, so that adding a window's size cannot leave it.
inline constexpr TimeRange kUsableTime{kBeginningOfTime + 4 * WindowSpec::kSizeMax,
                                       kEndOfTime - 4 * WindowSpec::kSizeMax};

// The ends of the windows whose finals `change` alters. It may be empty.
TimeRange ends_altered_by(const partition::Change& change, const Windows& windows);

class EndSet {
 public:
  void add(TimeRange ends);
  void merge(const EndSet& others) {
    for (const TimeRange ends : others.ranges_) add(ends);
  }
  // Also adds the time back to the end before them, so that neighbours make one range, to be read at once.
  void add_windows(TimeRange ends, const Windows& windows);

  // In order. None is empty, and none touches another.
  const std::vector<TimeRange>& ranges() const { return ranges_; }
  bool empty() const { return ranges_.empty(); }
  // It must not be empty.
  TimeRange hull() const { return {ranges_.front().begin, ranges_.back().end}; }
  bool contains(Timestamp end) const { return overlaps({end, end + 1us}); }
  bool overlaps(TimeRange ends) const;
  EndSet within(TimeRange ends) const;
  EndSet without(const EndSet& others) const;
  // The longest range around `end` that is wholly in the set, or wholly out of it.
  TimeRange stretch_around(Timestamp end) const;

 private:
  std::vector<TimeRange> ranges_;
};

}  // namespace millrace::window
