// Frames: a few rows that their sender packs once, and that are then sent, logged and replicated as they are.
//
// A frame is often tens of rows, so unlike an encoded Batch it has no padding and names no types, and many
// are unpacked in one go. See docs/internals/formats/column.md.
#pragma once

#include "column/borrowed_row.h"

namespace millrace {

// Borrows its bytes, which are padded like a Buffer. Every method throws kDamaged if they are no frame.
class RowFrame {
 public:
  // Splits frames that follow one another.
  static std::vector<RowFrame> all_in(std::string_view bytes);
  // The frame at the start of `bytes`.
  explicit RowFrame(std::string_view bytes);

  std::string_view bytes() const { return bytes_; }
  size_t rows() const { return rows_; }

  // A frame from a stranger must pass this before any of the rest is used. It has exactly these columns, and
  // `nulls[i]` is set if the i-th has a NULL.
  void check(std::span<const Type> types, std::span<uint8_t> nulls) const;

  // Here and below, the frame's columns are the first of `types`, and the others are NULL.
  void load(size_t row, std::span<const Type> types, BorrowedRow& out) const;

 private:
  friend Batch unpack_frames(std::span<const RowFrame> frames, std::span<const Type> types,
                             std::span<const uint32_t> wanted);

  std::string_view bytes_;
  uint32_t rows_ = 0;
  uint16_t columns_ = 0;
};

// The rows of all the frames, in order. Columns that are not `wanted`, which ascend, have no values.
Batch unpack_frames(std::span<const RowFrame> frames, std::span<const Type> types,
                    std::span<const uint32_t> wanted);
Batch unpack_frames(std::span<const RowFrame> frames, std::span<const Type> types);

}  // namespace millrace
