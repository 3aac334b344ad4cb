// Finds the open records that have been corrected, erased or joined to other rows between two snapshots of a
// partition. The change log has only sealed ones.
#pragma once

#include "partition/routing/snapshot.h"
#include "window/panes/time_ranges.h"

namespace millrace::window {

// All that a scan for views sees of a partition.
struct Contents {
  static Contents of(const partition::Snapshot& view) {
    return {view.position, view.records, view.dimensions};
  }

  uint64_t position;
  lsm::Snapshot records;
  partition::Dimensions dimensions;
};

// Take the earlier records, and add the later ones that were logged since. Without `removed` and with
// `added`, those are the later records. Both may also have some that have not changed.
struct Difference {
  std::vector<partition::LoggedChanges> removed;  // Only their `rows`, `extent` and `dimensions` are set.
  std::vector<partition::LoggedChanges> added;
  TimeRanges unknown;  // Where that does not hold.
};

struct Compared {
  partition::TablePtr table;
  TimeRange time;              // The later snapshot must have its new records of this time in memory.
  std::set<uint32_t> columns;  // Others may be left NULL.
  std::set<partition::TableId> dimensions;
};

// It goes over both snapshots' records of that time, but looks none up. Not for the event loop.
Difference difference_between(const Contents& earlier, const Contents& later, Compared compared);

}  // namespace millrace::window
