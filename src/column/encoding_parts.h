// What the decoders of whole columns and of single values share. See docs/internals/formats/column.md.
#pragma once

#include "column/column.h"
#include "column/decimals.h"

namespace millrace {

// Both throw kDamaged.
Decimals decode_decimals(Type type, Reader& in);
// The dictionary of a column with so many rows.
Strings decode_entries(size_t rows, Reader& in);

}  // namespace millrace
