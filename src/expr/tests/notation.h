// The subset of SQL in which tests write expressions. Operators have no precedence: they apply from left to
// right, after casts. `{1,NULL,3}::int` is a column with those values.
#pragma once

#include "expr/aggregate.h"

namespace millrace::expr {

struct Parsed {
  Expr expr;
  // What the expression's columns read, or its states' if there are any.
  Batch input{.rows = 1};
  std::vector<State> states;
};

// With `literals_as_columns`, each '...'::type is a column too, so that nothing is folded.
Parsed parse_notation(std::string_view text, const Context& context = {}, bool literals_as_columns = false);

}  // namespace millrace::expr
