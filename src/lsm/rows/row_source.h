// Rows whose columns are made only when they are needed, so that each is still in cache when it is gathered.
#pragma once

#include "column/narrow.h"

namespace millrace::lsm {

struct RowSource {
  std::vector<uint32_t> pieces;  // How many rows each has. None is empty.
  std::function<Column(size_t piece, uint32_t column)> read;
  // Whether rows whose keys differ only in time come in order of time.
  bool in_time_order = false;

  // `batch` has rows.
  static RowSource of(Batch batch) {
    return {{static_cast<uint32_t>(batch.rows)},
            [batch](size_t /*piece*/, uint32_t column) { return batch.columns[column]; }};
  }

  // Valid for as long as this is.
  ColumnPieces column(uint32_t column, Type type) const {
    return {type, pieces, [this, column](size_t piece) { return read(piece, column); }};
  }
};

}  // namespace millrace::lsm
