// Hashing by value.
#pragma once

#include "column/column.h"

namespace millrace::expr {

// As mix_hashes(), but all values that SQL finds equal hash alike. That one goes by a jsonb value's spelling,
// in which 1 and 1.0 differ, and must stay as it is for the keys of stored records.
void mix_value_hashes(const Column& column, std::span<uint64_t> hashes);

}  // namespace millrace::expr
