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

// Adds the one column of an EXISTS or a scalar subquery by a lookup, if the subquery is just over AS_OF() and
// its WHERE gives the whole key. Otherwise it returns false, having done nothing.
bool add_subquery_as_lookup(Plan& plan, const Join& join);

}  // namespace millrace::query
