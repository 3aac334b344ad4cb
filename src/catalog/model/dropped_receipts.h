// The receipts of a table's erasures outlive it in the catalog, since a backup may still have the keys.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

inline constexpr size_t kDroppedReceiptsMax = 100'000;  // Of 48 bytes each.

// Leaves out the partitions that do not fit into `room`, and takes the others from it.
TableReceipts fitted(TableReceipts receipts, size_t& room);

// Those of earlier drops make room. Their tables keep an entry, so that a restore knows what it lacks.
void keep_receipts(State& state, TableReceipts receipts);

}  // namespace millrace::catalog
