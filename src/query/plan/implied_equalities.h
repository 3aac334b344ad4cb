// Finds what a join can be hashed by, in a condition that is not written as a plain equality.
#pragma once

#include <vector>

#include "expr/expr.h"

namespace millrace::query {

// Calls of "=" that are true wherever `term` is. They do not replace it, and may fail where it would not.
//
// An equality implies itself, and an OR what all its branches imply. `a IS NOT DISTINCT FROM b`, also if it
// is spelled `a = b OR (a IS NULL AND b IS NULL)`, implies two equalities whose sides are never NULL.
std::vector<expr::Expr> implied_equalities(const expr::Expr& term);

}  // namespace millrace::query
