// For each of many groups, some integers with how often each has been added. They are sorted, and packed as
// the gaps between them. That takes under a byte for ids that are close, and about three for hashed ones.
#pragma once

#include "column/column.h"

namespace millrace::expr {

// A set of integers for each of some groups.
struct IntegerSets {
  // These values ascend, and there is at least one.
  struct Set {
    uint32_t group;
    uint32_t begin;
    uint32_t end;
  };

  // Of `values[i]` in `groups[i]`, in any order and perhaps repeated. The sets are in the order of their
  // groups. `values` has no NULLs, and slots of 32 or 64 bits.
  static IntegerSets of(RowSpan groups, const Column& values);

  std::span<const int64_t> values_of(const Set& set) const {
    return values.as<int64_t>().subspan(set.begin, set.end - set.begin);
  }
  size_t value_count() const;
  size_t memory_bytes() const { return values.size() + sets.capacity() * sizeof(Set); }

  Bytes values;  // int64_t
  std::vector<Set> sets;
};

// Sets that are added or taken away wait beside the packed integers, and are packed with them only once they
// are a good part of those. So a small change is cheap, and so is a copy, which shares what is packed.
class IntegerBags {
 public:
  // `sign` is 1, or -1 for sets that have been added before. A group may have several.
  void add(IntegerSets sets, int sign);
  // Call it when no more sets will come before the next reading.
  void settle();

  // Adds to each group's count how many different integers it has.
  void count(std::span<int64_t> counts) const;
  // One set for each group that has integers and is flagged in `wanted`, in the order of the groups.
  IntegerSets sets(std::span<const uint8_t> wanted) const;
  bool empty() const { return pages_.empty() && changes_.empty(); }
  size_t memory_bytes() const;

 private:
  struct Change {
    IntegerSets sets;
    int sign;
  };

  template <class Visitor>
  static void sweep(std::vector<Bytes> pages, std::span<const Change> changes, Visitor& visitor);
  void pack();

  std::vector<Bytes> pages_;  // Each has whole chunks, in the order of their groups and values.
  size_t packed_count_ = 0;
  std::vector<Change> changes_;
  size_t changes_cost_ = 0;  // Of reading them, in values.
};

}  // namespace millrace::expr
