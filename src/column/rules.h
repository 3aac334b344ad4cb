// What a column's definition says beyond its Field: DEFAULT, and the n of varchar(n).
#pragma once

#include <map>

#include "base/error.h"
#include "column/column.h"

namespace millrace {

struct ColumnRule {
  std::optional<uint32_t> length_max;   // Of a varchar(n), in characters.
  std::string default_sql;              // As it was written. Empty if there is none.
  std::optional<Column> default_value;  // Its one row, unless that depends on the session or the time.
};

// By column. Most have none.
using ColumnRules = std::map<uint32_t, ColumnRule>;

// An empty one if the column has none.
const ColumnRule& rule_of(const ColumnRules& rules, uint32_t column);

Error too_long_for_varchar(uint32_t length);
// `text` as a varchar(length) stores it: spaces beyond the length are dropped, and anything else throws.
std::string_view fit_length(std::string_view text, uint32_t length);
// The same for rows that have a table's first columns.
Batch fit_lengths(Batch rows, const ColumnRules& rules);
// Whether no value needs that.
bool is_within_length(const Column& texts, uint32_t length);

}  // namespace millrace
