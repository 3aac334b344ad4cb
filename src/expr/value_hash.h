// Hashing and sorting by value, not by spelling.
#pragma once

#include "expr/expr.h"

namespace millrace::expr {

// As mix_hashes(), but all values that SQL finds equal hash alike. That one goes by a jsonb value's spelling,
// in which 1 and 1.0 differ, and must stay as it is for the keys of stored records.
void mix_value_hashes(const Column& column, std::span<uint64_t> hashes);

// What to sort by, so that equal values come together and compare as equal.
Expr grouping_order(Expr value);

}  // namespace millrace::expr
