// Dividing rows into parts by their keys, so that each part can be gathered by itself: later, or elsewhere.
#pragma once

#include "expr/aggregation.h"
#include "query/plan/op.h"

namespace millrace::query {

struct Split {
  size_t parts;
  // Rows that are in one part under one salt spread evenly under another. No salt follows the partitions.
  uint32_t salt;

  // The rows of each part. Keys that are equal as GROUP BY sees them are in the same one, on any node.
  std::vector<Rows> by(const Batch& keys) const;
  // Each part of some groups, as a partial aggregate would give them.
  std::vector<Batch> of_groups(const expr::Aggregation& groups, size_t begin, size_t end) const;
  // Each part of the input of an operator that has gathering_keys().
  std::vector<Batch> of_input(const Op& op, const Batch& input) const;
};

// What a partial aggregate gives, and a merging one takes.
Batch encode_groups(const expr::Aggregation& groups, RowSpan chosen);
void merge_groups(expr::Aggregation& groups, const Batch& encoded);

}  // namespace millrace::query
