// What DEFAULT and varchar(n) mean for the values that are stored in a column.
#pragma once

#include "query/bind/binder.h"

namespace millrace::query {

// Checks `sql`, an expression, and makes it the default of a column of that type.
void set_default(const Environment& environment, std::string sql, Type type, catalog::ColumnRule& rule);

// What a statement stores in a column for which it gives no value.
Expr bind_default(const Environment& environment, const catalog::ColumnRule& rule, Type type);
Expr bind_default(const Environment& environment, std::string_view table, uint32_t column, Type type);

// `text` as a varchar(length) stores it: spaces beyond the length are dropped, and anything else is an error.
Expr within_length(const Expr& text, uint32_t length);
// The same for a plan that gives a table's columns first.
void add_length_limits(Plan& rows, const catalog::ColumnRules& rules);

}  // namespace millrace::query
