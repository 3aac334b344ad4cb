// What shows that a group has gone back to an earlier state.
//
// If most of its disks come back old, a group takes that for a reboot, and resumes without its last entries.
// So the clock remembers how far each partition had come, and the nodes tell how far the clock had.
#pragma once

#include "consensus/types.h"
#include "partition/table/table.h"

namespace millrace::partition {

// What the leader of a partition says of its log.
struct Leading {
  PartitionId partition = 0;
  consensus::Term term = 0;
  consensus::Term last_loss = 0;            // The last that was announced.
  consensus::LogIndex inherited = 0;        // No command of an earlier term lies after this.
  consensus::LogIndex last_command = 0;     // One that it has applied, or zero.
  Timestamp first_seal = kBeginningOfTime;  // From its header, when it took over.
};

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
