// What the encoder and the decoder of integers agree on. See docs/internals/formats/column.md.
#pragma once

#include "column/bit_pack.h"
#include "column/integers.h"

namespace millrace::integer_format {

// These numbers are stored. An encoding holds arrays only in those of lower number, which bounds the nesting.
enum class Encoding : uint8_t { kPlain, kPacked, kPatched, kVaried, kSteps, kScaled, kRuns };

template <class T>
using Unsigned = std::make_unsigned_t<T>;

}  // namespace millrace::integer_format
