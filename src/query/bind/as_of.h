// AS_OF(dimension, time): the rows of a dimension that are in force at a time.
#pragma once

#include "query/bind/level.h"

namespace millrace::query {

// A lookup of all the dimension's columns. Its keys are the dimension's own, for the caller to replace.
Lookup lookup_in(const partition::TablePtr& dimension, Expr time);

// `dimension` is a relation as FROM names it. Throws unless it is a dimension.
Relation rows_in_force(Relation dimension, std::string_view name, const Expr& time);

// Joins `plan` to the rows of AS_OF() by a lookup, if `condition` gives a value for each column of their key.
// `condition` and the level's scope have their columns after the plan's. Returns false, having done nothing,
// if it does not. Unless it `keeps_numbers`, it may renumber the columns, and mends the scope.
bool join_by_lookup(Level& level, Plan& plan, Lookup lookup, Join::Kind kind, const Expr& condition,
                    bool keeps_numbers);

// A join's condition, if it gives a value for each column of the right side's key.
struct KeyedCondition {
  std::vector<Expr> keys;   // Those values.
  std::vector<Expr> terms;  // The rest of it.
  // The right side's columns that are just the left side's, which can narrow its scan and keep groups in a
  // partition.
  std::map<uint32_t, uint32_t> same_as;
};

// The two halves of join_by_lookup(), for any join that finds at most one row. `keys` are the right side's
// own columns, and the left side has `width`.
std::optional<KeyedCondition> take_keys(Level& level, uint32_t width, std::span<const Expr> keys,
                                        const Expr& condition);
// `add_row` adds the right side's columns to `plan`. That one of them is NULL only where there is no row.
void join_one_row(Level& level, Plan& plan, KeyedCondition condition, const Expr& time, Join::Kind kind,
                  uint32_t never_null, bool keeps_numbers, const std::function<void()>& add_row);

// Adds the one column of an EXISTS or a scalar subquery by a lookup, if the subquery is just over AS_OF() and
// its WHERE gives the whole key. Otherwise it returns false, having done nothing.
bool add_subquery_as_lookup(Plan& plan, const Join& join);

}  // namespace millrace::query
