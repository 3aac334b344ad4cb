// Packs integers one after another, the least bit first, as frames and Parquet have them.
#pragma once

#include "base/bytes.h"
#include "column/row_frame_format.h"

namespace millrace {

// The width in which values of that many bits are packed.
constexpr unsigned packed_width(unsigned bits) {
  return bits > row_frame_format::kShiftedBitsMax ? 64 : bits;
}

// Joins `kGroup` values before each store. A store writes a whole word, and the last may reach into padding.
template <size_t kGroup, class U>
[[gnu::always_inline]] inline void pack_groups(const U* values, size_t count, U base, unsigned width,
                                               char* to) {
  uint64_t word = 0;
  unsigned bits = 0;
#pragma clang loop vectorize(disable) unroll(disable)
  for (const U* const end = values + count; values < end; values += kGroup) {
    uint64_t group = 0;
#pragma unroll
    for (size_t i = kGroup; i-- > 0;) group = group << width | static_cast<U>(values[i] - base);
    word |= group << bits;
    std::memcpy(to, &word, sizeof word);
    bits += kGroup * width;
    to += bits / 8;
    word >>= bits & ~7U;
    bits %= 8;
  }
}

// Appends each value less `base`, in a packed_width(). It reads on to a multiple of eight values.
template <class U>
[[gnu::always_inline]] inline void pack_bits(const U* values, size_t count, U base, unsigned width,
                                             Buffer& out) {
  using row_frame_format::kShiftedBitsMax;
  if (width == 0) return;
  char* const to = out.extend(row_frame_format::bytes_for(count, width));
  if (width <= kShiftedBitsMax / 8) return pack_groups<8>(values, count, base, width, to);
  if (width <= kShiftedBitsMax / 4) return pack_groups<4>(values, count, base, width, to);
  if (width <= kShiftedBitsMax / 2) return pack_groups<2>(values, count, base, width, to);
  if (width <= kShiftedBitsMax) return pack_groups<1>(values, count, base, width, to);
  for (size_t i = 0; i < count; ++i) {
    const uint64_t offset = values[i] - base;
    std::memcpy(to + i * sizeof offset, &offset, sizeof offset);
  }
}

}  // namespace millrace
