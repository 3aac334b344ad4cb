// A column in as few whole bytes a row as it needs, for taking its rows in another order.
//
// Picking from a random place costs ten times as much once the column outgrows the processor's cache.
#pragma once

#include <functional>

#include "column/bit_pack.h"
#include "column/column.h"
#include "column/decimals.h"

namespace millrace {

// A column in pieces that are small enough for the processor's cache. A piece may be read more than once.
struct ColumnPieces {
  Type type;
  std::span<const uint32_t> sizes;  // None is zero.
  std::function<Column(size_t piece)> read;

  size_t rows() const;
  Column join() const;
};

// Immutable, so any thread may read it.
class NarrowColumn {
 public:
  explicit NarrowColumn(const ColumnPieces& pieces);
  // Leaves it as wide as it is.
  explicit NarrowColumn(Column whole) : column_(std::move(whole)) {}

  const Strings& strings() const { return column_.strings; }
  std::string_view string(size_t row) const;
  Column take(RowSpan rows) const;
  size_t memory_bytes() const { return column_.memory_bytes() + slots_.size(); }

 private:
  class Attempt;

  // How values map to slots. A slot has the lowest bits of an integer, which with the frame tell the rest.
  struct Form {
    Frame<int64_t> frame{INT64_MAX, INT64_MIN};
    Decimals decimals;
    bool has_nulls = false;  // Then the top bit of a slot says so.

    unsigned bits() const { return frame.width() + (has_nulls ? 1 : 0); }
  };

  template <class Slot, class T>
  Column widen(const Bytes& slots) const;

  Column column_;  // If there are slots, it has only its type and its strings.
  Form form_;
  size_t slot_bytes_ = 0;
  Bytes slots_;
};

}  // namespace millrace
