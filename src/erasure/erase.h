// CALL erase.
#pragma once

#include "erasure/context.h"

namespace millrace::erasure {

// `keys` have the columns of the table's hash key, and no NULL. Returns its warnings. After kInvalidParameter
// or kUnsupported it has erased nothing, and after kUnavailable perhaps some. Until the upgrade is finalized,
// partitions erase doubtful rows whatever `doubtful` says, so the caller must have looked for them.
Task<std::vector<std::string>> erase(Context context, partition::TablePtr table, Batch keys,
                                     std::optional<Timestamp> before, partition::DoubtfulRows doubtful);

// For a call that does not say what becomes of so many of that table's invalid rows.
Error undecided(const partition::TableDef& table, uint64_t doubtful_rows);

}  // namespace millrace::erasure
