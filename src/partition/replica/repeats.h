// Finds the rows that repeat an earlier one, in bounded memory.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "column/type.h"

namespace millrace::partition {

// Each pass is over the same rows in the same order, and looks at as wide a range of digests as fits.
class Repeats {
 public:
  // Beyond `bytes_max` it holds at most a bit for each row.
  explicit Repeats(size_t bytes_max);

  // Of rows with one digest, the one that arrived first is no repeat.
  void note(uint64_t row, Int128 digest, int64_t arrival) {
    if (place_of(digest) - low_ <= span_) add(row, digest, arrival);
  }
  // False if another pass is needed.
  bool end_pass();

  // After the last pass.
  bool contains(uint64_t row) const { return row < is_repeat_.size() && is_repeat_[row]; }
  size_t memory_bytes() const;

 private:
  struct First {
    int64_t arrival;
    uint64_t row;
  };
  struct DigestHash {
    size_t operator()(Int128 digest) const { return static_cast<size_t>(digest); }
  };
  using Firsts = boost::unordered_flat_map<Int128, First, DigestHash>;

  static uint64_t place_of(Int128 digest) { return static_cast<uint64_t>(digest >> 64); }
  void add(uint64_t row, Int128 digest, int64_t arrival);

  size_t firsts_max_;
  // This pass is for the places from `low_` through `low_ + span_`.
  uint64_t low_ = 0;
  uint64_t span_ = UINT64_MAX;
  Firsts firsts_;
  std::vector<bool> is_repeat_;
};

}  // namespace millrace::partition
