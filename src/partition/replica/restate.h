// One partition's share of CALL restate.
#pragma once

#include "partition/replica/leader.h"

namespace millrace::partition {

// Logs a call, so that it is finished by this leader or the next. It covers the rows that have been set aside
// so far, and none that come later, however long it takes. A call that is logged already keeps its bound.
void begin_restating(Leader& leader, TimeRange period);

// Writes the late records that the logged call covers, the first for each key, and then ends the call. It can
// be run again, and then finds the records already moved to be duplicates. `applied` is notified whenever
// `store` applies an entry. Throws if the rows set aside cannot be read.
Task<> restate_partition(TableContext& context, PartitionId partition, Leader& leader, const Store& store,
                         Signal& applied);

}  // namespace millrace::partition
