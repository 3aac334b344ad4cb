// Telling max_by() and min_by() from last() and first(), whose kinds of state they share.
#pragma once

#include "expr/aggregate.h"

namespace millrace::expr {

// Its inputs are the value, the key, and a NULL.
inline bool picks_by_key(const State& state) {
  return (state.kind == State::Kind::kFirst || state.kind == State::Kind::kLast) &&
         state.inputs.size() == 3 && state.inputs[2] == null(kBoolean);
}

}  // namespace millrace::expr
