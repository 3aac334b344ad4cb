// A column at a third of its size in memory, from which any one row can still be read.
#pragma once

#include "base/arena.h"
#include "column/borrowed_row.h"
#include "column/decimals.h"

namespace millrace {

// Immutable, so any thread may read it.
class alignas(64) PackedColumn {
 public:
  // `column` has rows. Nothing of it is kept.
  PackedColumn(const Column& column, Arena& arena);

  Column unpack() const;
  // Before unpack(), and before at().
  void prefetch() const;
  void prefetch(size_t row) const;
  Cell at(size_t row) const;
  size_t memory_bytes() const;

 private:
  bool has_nulls() const { return offsets_at_ > nulls_at_; }
  Strings strings() const;

  // All this fills one cache line, since comparing a row reads it for every column.
  Type type_;
  Decimals decimals_;
  uint8_t width_ = 0;  // Values are offsets from base_, of this many bits. A 128-bit value is two of them.
  uint32_t rows_;
  // The values are followed by a bit for each row if any is NULL, and then by any dictionary's two parts.
  uint32_t nulls_at_ = 0;
  uint32_t offsets_at_ = 0;
  uint32_t chars_at_ = 0;
  uint64_t base_ = 0;
  Bytes bytes_;
};

}  // namespace millrace
