// What the leader of a partition says of its log.
#pragma once

#include "consensus/types.h"
#include "partition/table/table.h"

namespace millrace::partition {

struct Leading {
  PartitionId partition = 0;
  consensus::Term term = 0;
  consensus::Term last_loss = 0;            // The last that was announced.
  consensus::LogIndex inherited = 0;        // No command of an earlier term lies after this.
  consensus::LogIndex last_command = 0;     // One that it has applied, or zero.
  Timestamp first_seal = kBeginningOfTime;  // From its header, when it took over.
};

}  // namespace millrace::partition
