// One row of packed columns, in a form that can be compared, without an allocation for each row.
#pragma once

#include <array>

#include "column/column.h"

namespace millrace {

// One value. What it does not need is zero or empty, so that identical values are equal cells.
struct Cell {
  Int128 slot = 0;  // In its low bytes.
  std::string_view text;
  bool null = false;

  static Cell of(const Column& column, size_t row);

  bool operator==(const Cell&) const = default;
};

// Valid until it is loaded again, or what it was loaded from changes.
class BorrowedRow {
 public:
  std::vector<Cell> cells;

  // The cells as a batch of one row, which borrows from this. They have the first of `types`.
  const Batch& as_batch(std::span<const Type> types);

 private:
  std::vector<std::array<uint32_t, 2>> offsets_;
  Batch batch_{.rows = 1};
};

}  // namespace millrace
