// Reference tables as sources of rows.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// Gives the table's first `width` columns.
Opaque reference_rows(std::shared_ptr<const catalog::ReferenceTable> table, size_t width);

// Has the plan of a subscription match each window with the reference tables as they are when that window
// arrives. Other plans stay as they are.
void follow_reference_tables(Plan& plan);

// Ends a subscription that is joined with the table.
Error lost_column(std::string_view table);

}  // namespace millrace::query
