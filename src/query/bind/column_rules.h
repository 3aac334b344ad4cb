// What DEFAULT and varchar(n) mean for the values that are stored in a column.
#pragma once

#include "query/bind/binder.h"

namespace millrace::query {

// Checks `sql`, an expression, and makes it the default of a column of that type.
void set_default(const Environment& environment, std::string sql, Type type, ColumnRule& rule);

// What a statement stores in a column for which it gives no value.
Expr bind_default(const Environment& environment, const ColumnRule& rule, Type type);
Expr bind_default(const Environment& environment, std::string_view table, uint32_t column, Type type);

// As fit_lengths(), for a plan that gives a table's columns from `first` on.
void add_length_limits(Plan& rows, const ColumnRules& rules, uint32_t first = 0);

}  // namespace millrace::query
