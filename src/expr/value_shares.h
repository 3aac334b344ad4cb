// Divides the values that a count of distinct values has seen, by their hashes. No two shares have a value in
// common, so their counts add up to the whole.
#pragma once

#include "base/codec.h"
#include "expr/aggregate.h"

namespace millrace::expr {

inline bool counts_distinct(const State& state) {
  return state.distinct && state.kind == State::Kind::kCount;
}

// Reads what Accumulator::save() wrote for such a state. Each of `shares` gets the same for its values, with
// all the groups. They are those from `first` on, of `count`, which is a power of two.
void share_saved_values(Reader& in, uint32_t first, uint32_t count, std::span<Buffer> shares);

}  // namespace millrace::expr
