// Turns comparisons with constants into hints for a scan.
#pragma once

#include "expr/rewrite.h"
#include "lsm/snapshot.h"

namespace millrace::window {

bool limits_below(expr::Bound::Relation relation);
bool limits_above(expr::Bound::Relation relation);
// There is at least one.
Column column_of(std::span<const expr::Expr> constants);

// The bound is on a table's own column, and has at least one value.
lsm::Bound storage_bound(const expr::Bound& bound);
lsm::Bound storage_bound_on(uint32_t column, expr::Bound::Relation relation, const Column& compared);
// For those of `terms` that are such bounds.
std::vector<lsm::Bound> storage_bounds(std::span<const expr::Expr> terms);

}  // namespace millrace::window
