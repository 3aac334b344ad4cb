// The state in which a view of rows keeps a column of strings.
#pragma once

#include <memory>

#include "expr/aggregate.h"

namespace millrace::expr {

class Cells;

// What carries `value` for groups of one row. It is a maximum, and for strings it has a second, constant
// input.
State carrying(const Expr& value);
bool carries_strings(const State& state);
std::unique_ptr<Cells> make_carried_strings(const State& state);

}  // namespace millrace::expr
