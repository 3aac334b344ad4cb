// A state that stands beside a minimum or a maximum, and tells its next value when rows are taken out.
//
// It counts the rows that have each of a group's best few values. It is invertible, and its counts may be
// negative in a part of a sum. It finishes as the extreme does, or as NULL once too many of those have gone.
#pragma once

#include "expr/aggregate.h"

namespace millrace::expr {

// Nothing unless `extreme` is a minimum or a maximum of values that fit 64 bits.
std::optional<State> runners_up_of(const State& extreme);
bool is_runners_up(const State& state);

}  // namespace millrace::expr
