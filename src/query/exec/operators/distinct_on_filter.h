// For DISTINCT ON: drops, before they are sorted, the rows that another of their group is known to beat.
#pragma once

#include "expr/group_table.h"
#include "query/exec/core/stage.h"

namespace millrace::query {

// Judges by the first ordering key alone, so rows that tie in it all stay.
class FrontRunners {
 public:
  // Whether the sort has such a key, of a type that is held in an integer.
  static bool suits(const Sort& sort) {
    if (sort.distinct_keys == 0 || sort.keys.size() == sort.distinct_keys) return false;
    const Layout layout = sort.keys[sort.distinct_keys].value.type.layout();
    return layout == Layout::kInt32 || layout == Layout::kInt64;
  }

  explicit FrontRunners(const Sort& sort)
      : order_(sort.keys[sort.distinct_keys]),
        keys_(distinct_keys(sort)),
        value_(order_.value),
        groups_(types_of_values(distinct_keys(sort))) {}

  Rows choose(const Chunk& input);
  // See Stage::front_runners().
  Batch best() const;
  size_t memory_bytes() const { return groups_.memory_bytes() + best_.capacity() * sizeof(int64_t); }

 private:
  template <class T>
  void rank(const Column& values);

  Order order_;
  expr::Projection keys_;
  expr::Evaluator value_;
  expr::GroupTable groups_;
  std::vector<int64_t> best_;  // The lowest rank seen in each group.
  Rows assigned_;
  std::vector<int64_t> ranks_;
};

}  // namespace millrace::query
