// A column at a third of its size in memory, from which any one row can still be read.
#pragma once

#include "base/arena.h"
#include "column/borrowed_row.h"
#include "column/decimals.h"

namespace millrace {

// Immutable, so any thread may read it.
class PackedColumn {
 public:
  // `column` has rows. Nothing of it is kept.
  PackedColumn(const Column& column, Arena& arena);

  Column unpack() const;
  // Before unpack(), and before at().
  void prefetch() const;
  void prefetch(size_t row) const;
  // A column of one row, which borrows from `cell` and from this.
  Column at(size_t row, Cell& cell) const;
  size_t memory_bytes() const;

 private:
  // Offsets from `base`, of `width` bits each.
  struct Integers {
    uint64_t base = 0;
    unsigned width = 0;
    Bytes bits;

    template <class T>
    static Integers pack(std::span<const T> values, Arena& arena);
    template <class U>
    Buffer unpack(size_t count) const;
    template <class U>
    U at(size_t index) const;
    template <class U>
    void prefetch(size_t index) const;
  };

  Type type_;
  Decimals decimals_;
  uint32_t rows_;
  Integers values_;  // A 128-bit value is two of them.
  Integers nulls_;
  Strings strings_;
};

}  // namespace millrace
