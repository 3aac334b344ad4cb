// Finds a slice's rows by the hash of their key.
//
// Nearly every probe misses the processor's caches, so what counts is how many lines an entry's rows touch. A
// key includes its time, and live records have nearly the same one. So a set that knows how many rows to
// expect places them by time first, and the rows of one entry then share their lines.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "base/time.h"

namespace millrace::lsm {

// Groups of 32-bit slots, each with a row's number and as much of its hash as fits beside that. A group is a
// cache line and is compared at once. The few rows that find theirs full are kept apart. The caller compares
// the keys.
class IdentitySet {
 public:
  // Stands for any row that is not the slice's own.
  static constexpr uint32_t kElsewhere = UINT32_MAX;

  // Has room for a quarter more than `rows`. They are spread evenly over `time`, unless that is unbounded.
  IdentitySet(size_t rows, TimeRange time);

  size_t memory_bytes() const;
  bool has_room_for(size_t rows) const { return rows <= rows_max_; }
  // The rows were not spread over time as expected, so a set without a time range may do better. Nothing does
  // better than that one, though the versions of corrected keys overflow its groups.
  bool is_crowded() const {
    return groups_.size() > band_groups_ && apart_.size() > rows_max_ / 8 + kGroupSlots;
  }

  // Of some rows, by their numbers in `rows`.
  struct Keys {
    const int64_t* times;
    const uint32_t* hashes;
    std::span<uint32_t> rows;
  };
  // A row that was not entered, since one that is held may have its key.
  struct Alike {
    uint32_t row;
    uint32_t held;
  };

  // Some time before enter_new().
  void prefetch(const Keys& keys) const;
  // Enters the rows whose hash matches nothing, under numbers from `first` on, and leaves them at the start
  // of `keys.rows` in that order. Returns how many there are.
  size_t enter_new(const Keys& keys, uint32_t first, std::vector<Alike>& others);
  // Enters a row without looking for its key.
  [[gnu::always_inline]] void add(int64_t time, uint32_t hash, uint32_t row) {
    Group& group = groups_[place_of(time, hash)];
    const unsigned free = group.free();
    if (free == 0) [[unlikely]]
      return add_apart(hash, row);
    group.slots[std::countr_zero(free)] = tag_of(hash) | (row == kElsewhere ? row_mask_ : row + 1);
  }
  // Likewise for many, under numbers from `first` on.
  void add_all(std::span<const int64_t> times, std::span<const uint32_t> hashes, uint32_t first);

  // Whether `has_key(row)` holds for one of the rows that may have this hash.
  template <class HasKey>
  bool find(int64_t time, uint32_t hash, HasKey has_key) const {
    const Group& group = groups_[place_of(time, hash)];
    for (unsigned alike = group.holding(tag_of(hash), row_mask_); alike != 0; alike &= alike - 1) {
      if (has_key(row_in(group.slots[std::countr_zero(alike)]))) return true;
    }
    return group.free() == 0 && std::ranges::any_of(apart_with(hash), has_key);
  }

 private:
  using Slot = uint32_t;  // Zero if free.
  static constexpr size_t kGroupSlots = 16;

  struct alignas(kGroupSlots * sizeof(Slot)) Group {
    // Each has a bit for every such slot.
    [[gnu::always_inline]] unsigned holding(Slot tag, Slot row_mask) const {
      return select(tag, 1, row_mask);
    }
    [[gnu::always_inline]] unsigned free() const { return select(0, 0, 1); }

    // Those that are from `first` to before `first + count` when `flip` is xored into them.
    [[gnu::always_inline]] unsigned select(Slot flip, Slot first, Slot count) const {
      using Slots = Slot __attribute__((ext_vector_type(kGroupSlots)));
      using Bits = bool __attribute__((ext_vector_type(kGroupSlots)));
      Slots all;
      __builtin_memcpy(&all, &slots, sizeof(all));
      return __builtin_bit_cast(uint16_t, __builtin_convertvector((all ^ flip) - first < count, Bits));
    }

    std::array<Slot, kGroupSlots> slots{};
  };

  size_t place_of(int64_t time, uint32_t hash) const {
    const uint64_t band = (static_cast<uint64_t>(time) - begin_) * bands_per_micro_ >> 32;
    return band * band_groups_ + (uint64_t{hash} * band_groups_ >> 32);
  }
  Slot tag_of(uint32_t hash) const { return hash << row_bits_; }
  uint32_t row_in(Slot slot) const {
    return (slot & row_mask_) == row_mask_ ? kElsewhere : (slot & row_mask_) - 1;
  }
  void add_apart(uint32_t hash, uint32_t row);
  std::vector<uint32_t> apart_with(uint32_t hash) const;

  uint64_t begin_ = 0;
  uint64_t bands_per_micro_ = 0;  // Times 2^32.
  uint32_t band_groups_;
  uint32_t row_bits_;
  Slot row_mask_;
  size_t rows_max_;
  std::vector<Group> groups_;
  // By a row's hash, and how many others here had it first.
  boost::unordered_flat_map<uint64_t, uint32_t> apart_;
};

}  // namespace millrace::lsm
