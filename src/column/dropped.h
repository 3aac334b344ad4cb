// Columns that ALTER TABLE has dropped.
//
// Stored records, plans and policies name a table's columns by position, so a dropped column keeps its place
// and its type. Its name gets a zero byte in front, which no name in SQL can have. So every copy of a Schema
// tells which columns are dropped, and no statement can name them.
#pragma once

#include "column/column.h"

namespace millrace {

inline bool is_dropped(std::string_view column_name) { return column_name.starts_with('\0'); }
inline bool is_dropped(const Field& column) { return is_dropped(column.name); }

// What the column is or was called.
inline std::string_view declared_name(const Field& column) {
  return std::string_view(column.name).substr(is_dropped(column) ? 1 : 0);
}

inline Field as_dropped(const Field& column) { return {'\0' + column.name, column.type}; }

uint32_t count_dropped(const Schema& columns);
// The positions of the others.
std::vector<uint32_t> live_columns(const Schema& columns);
// `rows` have the first of `columns`. Their dropped ones become NULL.
Batch without_dropped_values(Batch rows, const Schema& columns);

}  // namespace millrace
