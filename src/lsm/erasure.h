// What a snapshot says of erasures. These throw as Cursor::next does.
#pragma once

#include "lsm/rows/erasures.h"
#include "lsm/snapshot.h"

namespace millrace::lsm {

// Those that are yet to be swept. Their shape is that of the last rule, even if that is gone. It does no I/O.
const ErasureRules& rules_of(const Snapshot& snapshot);

// Of all the rules that the tree has had. Their positions are the log's, or zero if they are from an earlier
// one.
Batch receipts_of(const Snapshot& snapshot);

// Visits the rows that `rules`, which the tree does not have yet, would hide. Expired ones are among them
// while they are stored. A batch has the first `columns` of the tree, which include those of the rules.
void for_each_covered(const Snapshot& snapshot, const ErasureRules& rules, size_t columns,
                      const std::function<void(const Batch&)>& visit);

// With the expired rows that it still stores.
Snapshot with_expired(const Snapshot& snapshot);

}  // namespace millrace::lsm
