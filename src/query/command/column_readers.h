// Which views depend on a table's column.
#pragma once

#include "query/command/transaction_state.h"

namespace millrace::query {

// The keys of the materialized and plain views that name the column or take it with `*`, whether or not their
// results depend on it. Views that only read those views are left out.
Task<std::vector<std::string>> views_that_read(Engine& engine, CatalogPtr state, uint32_t table,
                                               uint32_t column);

// Throws if a view that lacks a column of this dimension would read another in its place.
Task<> check_no_view_adopts(Engine& engine, CatalogPtr state, partition::TableDef widened);

}  // namespace millrace::query
