// Turning a test of each row into row numbers, without a branch per row.
#pragma once

#include <algorithm>
#include <bit>

#include "base/simd.h"
#include "column/column.h"

namespace millrace {

// The rows below `count` for which `test(row)` holds. `test` captures by value, and should not branch.
template <class Test>
Rows rows_where(size_t count, Test test) {
  constexpr size_t kChunk = 64;
  using Flags = int8_t __attribute__((ext_vector_type(kChunk)));
  using Bits = bool __attribute__((ext_vector_type(kChunk)));
  static_assert(std::endian::native == std::endian::little);

  Rows rows;
  vectorized([count, test, rows = &rows] {
    size_t found = 0;
    for (size_t begin = 0; begin < count; begin += kChunk) {
      int8_t bytes[kChunk] = {};
      if (count - begin >= kChunk) {
        for (size_t i = 0; i < kChunk; ++i) bytes[i] = test(begin + i);
      } else {
        for (size_t i = 0; i < count - begin; ++i) bytes[i] = test(begin + i);
      }
      const Bits bits = __builtin_convertvector(__builtin_bit_cast(Flags, bytes), Bits);
      auto mask = __builtin_bit_cast(uint64_t, bits);
      if (mask == 0) continue;
      if (found + kChunk > rows->size()) rows->resize(std::max(2 * found, found + kChunk));
      for (uint32_t* out = rows->data(); mask != 0; mask &= mask - 1)
        out[found++] = begin + std::countr_zero(mask);
    }
    rows->resize(found);
  });
  return rows;
}

// The rows whose byte is not zero.
inline Rows flagged_rows(const Bytes& flags) {
  return rows_where(flags.size(), [bytes = flags.data()](size_t row) { return bytes[row] != 0; });
}

}  // namespace millrace
