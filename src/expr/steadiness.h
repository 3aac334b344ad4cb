// Proving that an expression of a time has one value throughout a period of up to an hour.
#pragma once

#include "expr/expr.h"

namespace millrace::expr {

// Expressions of `time`, which is a column. If each has the same value at both ends of such a period, `value`
// does not change within it. None unless `value` itself steps with time alone, as date_trunc('day', time) and
// time < '2027-01-01' do.
std::vector<Expr> witnesses_of_steadiness(const Expr& value, const Expr& time);

}  // namespace millrace::expr
