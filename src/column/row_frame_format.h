// What the writer and the readers of frames agree on. See docs/internals/formats/column.md.
#pragma once

#include <cstdint>

namespace millrace::row_frame_format {

struct [[gnu::packed]] Header {
  uint32_t bytes;  // Of the whole frame.
  uint32_t rows;
  uint16_t columns;
};

// The byte that begins each column.
struct Traits {
  uint8_t has_nulls : 1;
  uint8_t entry_for_each_row : 1;  // Of strings, which then have no codes.
  uint8_t unused : 2;
  uint8_t decimal_places : 4;  // Of doubles.
};

// Up to this, a value can be read with one load wherever it starts. Wider ones take 64 bits.
inline constexpr unsigned kShiftedBitsMax = 56;

constexpr size_t bytes_for(size_t count, unsigned width) { return (count * width + 7) / 8; }

}  // namespace millrace::row_frame_format
