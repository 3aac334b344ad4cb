// PREVIOUS(table, time, within): each key's latest record in the stretch before a time.
#pragma once

#include "query/bind/level.h"

namespace millrace::query {

// What it means, as a lateral subquery. `table` is a relation as FROM names it. Throws unless it is a stream
// table.
Relation records_before(Relation table, std::string_view name, const Expr& time, Duration within);

// Joins in one pass, if `plan` has the same table's records, and the join is on their key and their time.
// The rest is as in join_by_lookup(). `right` is from records_before(), and `join` has its correlations.
bool join_to_previous(Level& level, Plan& plan, const Relation& right, const Join& join,
                      const Expr& condition, bool keeps_numbers);

// For any other join. It has the subquery seek the keys that `condition` gives, so that it runs for many rows
// at once. The join's input has `width` columns.
void correlate_keys(Binder& binder, Relation& right, Join& join, uint32_t width, const Expr& condition);

}  // namespace millrace::query
