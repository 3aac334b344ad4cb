// WITH RECURSIVE.
#pragma once

#include "query/bind/level.h"

namespace millrace::query {

// Under RECURSIVE a query may name later ones, which then come before it.
std::vector<const PgQuery__CommonTableExpr*> in_order_of_use(const PgQuery__WithClause& with);

// One query of a WITH RECURSIVE, which need not name itself.
Query bind_recursive(Level& level, const PgQuery__CommonTableExpr& named);

}  // namespace millrace::query
