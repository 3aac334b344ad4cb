// Adding a row that is at hand as cells to a batch.
#pragma once

#include "column/borrowed_row.h"
#include "column/builder.h"

namespace millrace {

// `to` has so many columns. Those beyond the cells get NULL.
inline void append_cells(std::span<const Cell> cells, size_t columns, BatchBuilder& to) {
  for (size_t column = 0; column < columns; ++column) {
    ColumnBuilder& out = to[column];
    if (column >= cells.size() || cells[column].null) {
      out.add_null();
      continue;
    }
    with_slot_type(out.type().layout(), [&]<class T>(T slot) {
      if constexpr (std::is_same_v<T, uint32_t>) {
        out.add_string(cells[column].text);
      } else {
        std::memcpy(&slot, &cells[column].slot, sizeof(T));
        out.add(slot);
      }
    });
  }
}

}  // namespace millrace
