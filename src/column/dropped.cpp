#include "column/dropped.h"

#include <algorithm>

namespace millrace {

uint32_t count_dropped(const Schema& columns) {
  return std::ranges::count_if(columns, [](const Field& column) { return is_dropped(column); });
}

std::vector<uint32_t> live_columns(const Schema& columns) {
  std::vector<uint32_t> live;
  live.reserve(columns.size());
  for (uint32_t column = 0; column < columns.size(); ++column) {
    if (!is_dropped(columns[column])) live.push_back(column);
  }
  return live;
}

Batch without_dropped_values(Batch rows, const Schema& columns) {
  for (size_t column = 0; column < std::min(rows.columns.size(), columns.size()); ++column) {
    if (is_dropped(columns[column])) rows.columns[column] = Column::all_null(columns[column].type, rows.rows);
  }
  return rows;
}

}  // namespace millrace
