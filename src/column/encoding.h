// The encoded form of a column's values, on the wire and on disk. See docs/formats/column.md.
#pragma once

#include "column/column.h"
#include "column/integers.h"

namespace millrace {

// Stores neither the type nor the number of rows.
void encode_values(const Column& column, Effort effort, Buffer& out);

// Throws kDamaged. Whatever the bytes, what it returns is safe to read.
// Given a `field`, which is a key written as a JSON string, jsonb may come back as objects with no other
// field.
Column decode_values(Type type, size_t rows, Reader& in, std::string_view field = {});

}  // namespace millrace
