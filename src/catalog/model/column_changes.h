// What follows in the catalog when a table's columns are renamed or dropped. See column/dropped.h.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

// Has the table's plain views go on knowing its columns by their old names, and removes the comments on the
// dropped ones. Throws if a policy names one of those.
void follow_columns(State& state, uint32_t table, const Schema& before, const Schema& after);

// False if the relation has no such column, or is no table.
bool is_dropped_column(const State& state, uint32_t relation, uint32_t column);

// The step that fails if the table has gained a view since `state`, or one has been replaced.
ExpectViews expecting_views(const State& state, uint32_t table);

void apply_change(State& state, const ExpectViews& expected);
void apply_change(State& state, const ExpectColumns& expected);

}  // namespace millrace::catalog
