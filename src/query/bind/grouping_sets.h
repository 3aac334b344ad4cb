// GROUPING SETS, ROLLUP, CUBE and GROUPING(). Each set is an aggregate of its own, over a copy of the plan.
#pragma once

#include "query/bind/level.h"

namespace millrace::query {

using GroupingSets = std::vector<std::vector<Expr>>;

// A key as GROUP BY has it.
struct WrittenKey {
  Expr value;
  std::optional<size_t> entry;  // Of the select list, if the key is its position or alias.
  const Node* syntax;           // Of the value. Null for a column of `*`.
};

struct SelectList {
  std::span<Expr> values;
  std::span<const Node* const> syntax;  // Null for the columns of `*`.
};

// Those of a GROUP BY clause, which usually has one. No key repeats within a set.
// If the level has grouping sets, this fills its `set_keys`, and puts their stand-in columns into `selected`.
GroupingSets bind_grouping_sets(Level& level, const PgQuery__SelectStmt& select, SelectList selected,
                                const std::function<WrittenKey(const Node&)>& bind_key);
// The stand-in column of the key that `node` repeats, if any.
std::optional<Expr> find_set_key(Level& level, const Node& node);
// Refuses a value that equals such a key, though it is written otherwise.
void check_is_no_set_key(const Level& level, const Expr& value);
Expr bind_grouping(Level& level, const PgQuery__GroupingFunc& call, Clause clause);
// As add_aggregate(), for all of them.
void add_aggregates(Level& level, Plan& plan, const GroupingSets& sets);

}  // namespace millrace::query
