// Dividing rows into parts by their keys, so that each part can be gathered by itself: later, or elsewhere.
#pragma once

#include "expr/aggregation.h"
#include "query/plan/op.h"

namespace millrace::query {

struct Split {
  size_t parts;
  // Rows that are in one part under one salt spread evenly under another. No salt follows the partitions.
  uint32_t salt;

  // Keys that are equal as GROUP BY sees them have the same, on any node.
  std::vector<uint64_t> hashes(const Batch& keys) const;
  // The rows of each part.
  std::vector<Rows> by(const Batch& keys) const;
  // Adds each group to the pile of its part.
  void deal(const expr::GroupList& groups, std::span<expr::GroupPile> piles) const;
  // Each part of the input of an operator that has gathering_keys().
  std::vector<Batch> of_input(const Op& op, const Batch& input) const;
  // Each part of some groups, as a partial aggregate would give them.
  std::vector<Batch> of_groups(const expr::Aggregation& groups, size_t begin, size_t end) const;
};

// What a partial aggregate gives, and a merging one takes. Each row is a list of groups.
Batch encode_groups(const expr::GroupList& groups);
Batch encode_groups(const expr::Aggregation& groups, RowSpan chosen);
expr::GroupList decode_groups(const expr::GroupList& like, const Batch& encoded, size_t row);

}  // namespace millrace::query
