// One row of packed columns, in a form that can be compared, without an allocation for each row.
#pragma once

#include "column/column.h"

namespace millrace {

// Room for one value.
struct Cell {
  Int128 slot;
  uint32_t offsets[2];  // Of a string, if it needs a dictionary of its own.
  uint8_t null;

  // A column of one row, which borrows from this.
  Column as_column(Type type, Strings strings) const {
    return {type,
            {nullptr, {reinterpret_cast<const char*>(&slot), type.width()}},
            {nullptr, {reinterpret_cast<const char*>(&null), 1}},
            std::move(strings)};
  }
};

// Valid until it is loaded again, or what it was loaded from changes.
struct BorrowedRow {
  std::vector<Cell> cells;
  Batch batch;
  size_t row = 0;  // Of `batch`.

  // Empties it, for `columns` columns that are made from `cells`.
  void start(size_t columns) {
    cells.resize(columns);
    batch.columns.clear();
    batch.columns.reserve(columns);
    batch.rows = 1;
    row = 0;
  }
};

}  // namespace millrace
