// Views of rows, which the checker takes for a group of each meter in each second: no meter reports more
// often.
#pragma once

#include "grid/workload/query.h"

namespace millrace::grid {

// `count` distinct views, each of which passes one meter in `one_in`.
std::vector<Query> row_queries(int count, int64_t one_in);

// Whether the checker compares this column of such a view, which has all the table's.
bool is_checked_in_rows(std::string_view column);

}  // namespace millrace::grid
