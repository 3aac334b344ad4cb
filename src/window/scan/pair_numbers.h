// Numbers pairs of small integers.
#pragma once

#include <bit>

#include "column/column.h"

namespace millrace::window {

// Gives 0, 1, 2... in order of first appearance. Different pairs never have the same number, but now and then
// a pair is forgotten and gets another. So there is no probing, and pairs that differ only a little in their
// second part lie side by side.
class PairNumbers {
 public:
  struct Pair {
    uint32_t first;
    uint32_t second;
  };

  size_t size() const { return size_; }
  std::span<const Pair> all() const { return {pairs_.data(), size_}; }
  Pair operator[](uint32_t number) const { return pairs_[number]; }

  uint32_t number_of(Pair pair) {
    uint32_t number = 0;
    find_numbers(1, &number, [pair](size_t) { return pair; });
    return number;
  }

  // Of `pair_at(i)` for each i below `count`.
  template <class PairAt>
  [[gnu::always_inline]] void find_numbers(size_t count, uint32_t* __restrict numbers, PairAt pair_at) {
    for (size_t i = 0; i < count;) {
      if (size_ == pairs_.size()) make_room(2 * size_);
      // Unused slots point to this one.
      if (size_ == 0) pairs_[size_++] = pair_at(i);
      uint32_t* const slots = slots_.data();
      Pair* const pairs = pairs_.data();
      const int shift = shift_;
      uint32_t size = size_;
      for (const size_t room = pairs_.size(); i < count; ++i) {
        const Pair pair = pair_at(i);
        uint32_t& slot = slots[slot_of(pair, shift)];
        if (std::bit_cast<uint64_t>(pairs[slot]) != std::bit_cast<uint64_t>(pair)) [[unlikely]] {
          if (size == room) break;
          slot = size++;
          pairs[slot] = pair;
        }
        numbers[i] = slot;
      }
      size_ = size;
    }
  }

  // Forgets all pairs, and makes room for so many.
  void reset(size_t expected = 0);
  size_t memory_bytes() const {
    return slots_.capacity() * sizeof(uint32_t) + pairs_.capacity() * sizeof(Pair);
  }

 private:
  static uint32_t slot_of(Pair pair, int shift) {
    return ((pair.first * 0x9e3779b9U >> shift) + pair.second) & UINT32_MAX >> shift;
  }

  void make_room(size_t pairs);

  Rows slots_;
  int shift_ = 0;
  std::vector<Pair> pairs_;
  size_t size_ = 0;
};

}  // namespace millrace::window
