// VACUUM, and what is known of its progress.
#pragma once

#include "erasure/context.h"
#include "erasure/protocol.h"

namespace millrace::erasure {

// Returns once no node's files and no cursor have any byte that was erased from the table before the call. It
// waits for nodes that are down, and throws kUnavailable if a partition has no majority. False if it had
// nothing to do.
Task<bool> vacuum(Context context, partition::TableId table);

// The statement, which passes over tables that are dropped meanwhile. Even if the tables have nothing to
// purge, the nodes that are up purge their logs. It then throws if one has data set aside, as in
// ListSetAside.
Task<> vacuum(Context context, std::set<partition::TableId> tables);

// Whether a VACUUM has saved windows to mend, which an erasure of 0.5.0 may have spoiled.
bool needs_mending(const partition::TableDef& table, const partition::ErasureProgress& progress);

// The nodes that a VACUUM of the table is waiting for, or would be.
Task<std::vector<Address>> awaited_nodes(Context context, IsPurging question);

}  // namespace millrace::erasure
