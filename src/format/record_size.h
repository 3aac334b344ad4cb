// How large a record may be. The limit is on its values, so whatever is stored can be exported and loaded
// again.
#pragma once

#include "column/column.h"

namespace millrace::format {

// Of all its values together, as value_bytes() counts them.
inline constexpr size_t kRecordBytesMax = size_t{1} << 20;
// Of its text in a load. An export needs at most six bytes for each of a value, as in JSON's \u0001, and the
// rest leaves room for names and numbers.
inline constexpr size_t kRecordTextBytesMax = 8 * kRecordBytesMax;

// Zero for a type of fixed width. The space that jsonb has after each comma and colon does not count.
size_t value_bytes(const Column& column, size_t row);

}  // namespace millrace::format
