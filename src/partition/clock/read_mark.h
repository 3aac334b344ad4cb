// The read mark: how far a table's mergers read its records ahead of the seal.
//
// A record that comes behind it is logged twice, and one that lies beyond it is read again for each revision.
// So it follows the slowest feed that is waited for, a little behind.
#pragma once

#include "partition/clock/record.h"

namespace millrace::partition {

// It moves in steps, so that all shards ask for the same slices, and each scan is worth its fixed cost.
inline constexpr Duration kReadStep = 5s;

void advance_read_mark(ClockRecord& record, const Moment& moment);

}  // namespace millrace::partition
