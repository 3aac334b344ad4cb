// For a reader that follows the rows in memory from one snapshot to the next, although some are hidden
// meanwhile.
#pragma once

#include "lsm/snapshot.h"

namespace millrace::lsm {

// Whether ScanSpec::after may be used. Unlike Snapshot::can_scan_after(), it says nothing of earlier rows.
bool is_in_memory_after(const Snapshot& snapshot, Position position, TimeRange time);

// These columns of the rows in `time` that have been hidden after `position`, as far as the tombstones and
// rules in memory tell. So it may lack some, and have others. Nothing if rows may have been blanked instead.
std::optional<std::vector<Batch>> keys_hidden_after(const Snapshot& snapshot, Position position,
                                                    TimeRange time, std::span<const uint32_t> columns);

}  // namespace millrace::lsm
