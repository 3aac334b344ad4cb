// The count, sum, minimum and maximum of some values, in one vector.
#pragma once

#include <boost/align/aligned_allocator.hpp>

#include "column/bitmap.h"

namespace millrace::expr {

// Two blocks combine by adding their first two words and taking the lesser of the others. The sum is narrow,
// and exact only up to kValuesMax values, so a block that is full must be carried into an Accumulator.
struct alignas(32) Block {
  static constexpr int kCountBits = 10;
  static constexpr int64_t kValuesMax = 1 << (kCountBits - 1);
  // A value's share of `low` has fewer bits than this. For an integer that is all of it.
  static constexpr int kLowBits = 54;
  // A double's share of `low` is in units of 2^-kFractionBits, and the rest of it must fit this many bits.
  static constexpr int kFractionBits = 62;
  static constexpr int kHighBits = 44;
  static constexpr int64_t kNone = INT64_MAX;

  int64_t values() const { return high_and_count & ((1 << kCountBits) - 1); }
  // Of doubles, the upper part of their sum. Of integers, which have none, the number of rows, NULLs
  // included.
  int64_t high() const { return high_and_count >> kCountBits; }

  int64_t high_and_count = 0;
  int64_t low = 0;
  // Integers that order as the values do, and the same inverted.
  int64_t least = kNone;
  int64_t inverted_greatest = kNone;
};

// Two blocks side by side fill a cache line.
using Bank = std::vector<Block, boost::alignment::aligned_allocator<Block, 2 * sizeof(Block)>>;

// Writes a block for each row of a column of integers or doubles. Returns flags for the values that their
// blocks leave out, or nothing if all fit.
Bytes make_blocks(const Column& values, Block* blocks);

// The same blocks with an array for each of their words, so that vectors add up neighbouring rows.
class BlockColumns {
 public:
  // The words that matter.
  struct Wanted {
    bool sum = false;
    bool extremes = false;
  };

  // Nothing if some value does not fit a block.
  static std::optional<BlockColumns> of(const Column& values);

  // Of those of `rows` from `begin` up to `end`, which are at most Block::kValuesMax apart.
  Block total(const Bitmap& rows, size_t begin, size_t end, Wanted wanted) const;
  size_t memory_bytes() const { return highs_.size() + lows_.size() + keys_.size(); }

 private:
  template <class Slot>
  bool fill(const Column& values);

  Bitmap known_;  // The rows that are not NULL.
  Bytes highs_;   // Only of doubles.
  Bytes lows_;
  Bytes keys_;
};

// Every `stride`-th block from `first`, and the groups that they belong to. Null stands for 0, 1, 2...
struct Blocks {
  const Block* first;
  size_t stride;
  size_t count;
  const uint32_t* groups = nullptr;

  // Calls `visit(group, block)` for each.
  template <class Visit>
  void for_each(Visit visit) const {
    const Blocks all = *this;
    for (size_t i = 0; i < all.count; ++i)
      visit(all.groups == nullptr ? i : all.groups[i], all.first[i * all.stride]);
  }
};

}  // namespace millrace::expr
