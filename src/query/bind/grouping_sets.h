// GROUPING SETS, ROLLUP, CUBE and GROUPING(). Each set is an aggregate of its own, over a copy of the plan.
#pragma once

#include "query/bind/level.h"

namespace millrace::query {

using GroupingSets = std::vector<std::vector<Expr>>;

// Those of a GROUP BY clause, which usually has one. No key repeats within a set.
GroupingSets bind_grouping_sets(const PgQuery__SelectStmt& select,
                                const std::function<Expr(const Node&)>& bind_key);
Expr bind_grouping(Level& level, const PgQuery__GroupingFunc& call, Clause clause);
// As add_aggregate(), for all of them.
void add_aggregates(Level& level, Plan& plan, const GroupingSets& sets);

}  // namespace millrace::query
