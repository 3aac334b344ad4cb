// Values that came in binary from another process. Readers trust a column to hold what column/type.h says.
#pragma once

#include "column/column.h"

namespace millrace::format {

// Whether a slot can hold something that is no value of the type.
bool needs_check(Type type);
// Throws unless every value is one that SQL could have stored.
void check_values(const Column& column);

}  // namespace millrace::format
