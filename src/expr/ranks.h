// Comparing a column of numbers with many constants.
#pragma once

#include "column/bitmap.h"
#include "expr/expr.h"

namespace millrace::expr {

// A number's rank is an integer that compares as it does in SQL. The slot of an integer or a fixed numeric is
// its rank.
struct RankRange {
  // Those of its first argument for which `term` is true, if it compares a number with a constant.
  static std::optional<RankRange> of(const Expr& term);

  RankRange both(RankRange other) const {
    return {std::max(least, other.least), std::min(greatest, other.greatest)};
  }

  int64_t least = INT64_MIN;
  int64_t greatest = INT64_MAX;
};

// A column's ranks, in as few bytes as their spread allows. One instruction then tests up to 64 rows.
class Ranks {
 public:
  explicit Ranks(const Column& column);

  // Removes the rows that are NULL, or outside `range`.
  void narrow(RankRange range, Bitmap& rows) const;
  size_t memory_bytes() const { return offsets_.size(); }

 private:
  template <class Slot>
  void pack(const Column& column);

  RankRange spread_;
  size_t width_ = 1;
  Bytes offsets_;  // From the least of the spread.
  std::optional<Bitmap> nulls_;
};

}  // namespace millrace::expr
