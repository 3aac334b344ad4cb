// Values that came in binary from another process. Readers trust a column to hold what column/type.h says.
#pragma once

#include "column/column.h"
#include "format/scan.h"

namespace millrace::format {

// PostgreSQL's first and last days. Times have a day more at the start, for a zone's offset, and end where
// SQL's arithmetic does.
inline constexpr int32_t kFirstDay = -2'440'588;
inline constexpr int32_t kLastDay = 2'145'042'905;
inline constexpr int64_t kMicrosMin = (kFirstDay - 1) * kMicrosPerDay;
inline constexpr int64_t kMicrosMax = 9'223'000'000'000'000'000;

// Whether a slot can hold something that is no value of the type.
bool needs_check(Type type);
// Throws unless every value is one that SQL could have stored.
void check_values(const Column& column);

}  // namespace millrace::format
