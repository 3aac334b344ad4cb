// What shows that a group has gone back to an earlier state.
//
// If most of its disks come back old, a group takes that for a reboot, and resumes without its last entries.
// So the clock remembers how far each partition had come, and the nodes tell how far the clock had.
#pragma once

#include "partition/routing/leading.h"

namespace millrace::partition {

struct LossDetector {
  // False if the partition has lost a command that it had, and nobody has announced that.
  bool follow(const Leading& leading);
  // Whether that is further than any partition was known to have come.
  bool raise(Timestamp partition_seal, uint32_t partition_restated);

  // By partition: the term of its last known leader, and the index of a command that is committed.
  std::vector<consensus::EntryId> reached;
  // The most that partitions have logged beyond the clock's own marks, since the clock has lost those.
  Timestamp seal = kBeginningOfTime;
  uint32_t restated = 0;

  bool operator==(const LossDetector&) const = default;
};

}  // namespace millrace::partition
