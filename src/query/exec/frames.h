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

}  // namespace millrace::query
