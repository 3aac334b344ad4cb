// One partition's share of CALL restate.
#pragma once

#include "partition/replica/leader.h"

namespace millrace::partition {

// Writes the late records of `period` that were set aside, the first for each key. A new leader starts it
// afresh, and finds the records already moved to be duplicates. `applied` is notified whenever `store`
// applies an entry. Throws if the rows set aside cannot be read.
Task<> restate_partition(TableContext& context, PartitionId partition, Leader& leader, const Store& store,
                         Signal& applied, TimeRange period);

}  // namespace millrace::partition
