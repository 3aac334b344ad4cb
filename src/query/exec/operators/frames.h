// Aggregating many overlapping spans of rows at once.
#pragma once

#include "expr/accumulator.h"

namespace millrace::query {

// Rows [begin, end).
struct Span {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool operator==(const Span&) const = default;
};

// A state over each of `frames`, as one group each. `first` has one group, which is that of the first frame.
// Where a frame grows or slides on from the one before, only the rows that differ are read.
expr::Accumulator over_frames(const Batch& rows, std::span<const Span> frames,
                              const expr::Accumulator& first);

// A count or a sum over any span, as the difference of two running totals.
class RunningTotals {
 public:
  // Nothing for other states, and for sums that may not fit in 64 bits.
  static std::optional<RunningTotals> of(const expr::State& state, const Batch& rows);

  // The finished state over each.
  Column over(std::span<const Span> frames) const;

 private:
  Type type_;
  Bytes totals_;  // Of the rows before each, and of all.
};

}  // namespace millrace::query
