// Finds a slice's rows by the hash of their key.
//
// A key includes its time, and live records have nearly the same one. So each thousand rows' worth of a
// slice's time has a hash table of its own, and nearly all of one entry's probes go to two or three, which
// can be read in order.
#pragma once

#include <array>
#include <bit>
#include <memory>
#include <span>
#include <vector>

#include "base/time.h"

namespace millrace::lsm {

// Open addressing over groups of a cache line each. A group is compared at once, so the usual probe has no
// branch to mispredict. Hashes are not zero. The caller compares the keys, and prefetches.
class IdentityTable {
 public:
  size_t memory_bytes() const { return group_count_ * sizeof(Group); }
  bool is_full() const { return size_ >= group_count_ * (kGroupSlots - 1); }
  // By half, or at once to suit `likely_rows`.
  void grow(size_t likely_rows);

  // Before that many probes.
  void warm_for(size_t probes) const;
  void prefetch(uint32_t hash) const {
    const Group* const group = groups_.get() + home(hash);
    __builtin_prefetch(group, 1);
    if (size_ > group_count_ * kGroupSlots / 2) __builtin_prefetch(group + 1, 1);  // The first may be full.
  }

  // Whether `has_key(row)` holds for one of the rows that have this hash.
  template <class HasKey>
  bool find(uint32_t hash, HasKey has_key) const {
    return size_ > 0 && probe(hash, has_key).group == nullptr;
  }

  // Enters `row`, unless find() would be true. Returns whether it did. The table is not full.
  template <class HasKey>
  [[gnu::always_inline]] bool insert(uint32_t hash, uint32_t row, HasKey has_key) {
    const auto [group, slot] = probe(hash, has_key);
    if (group == nullptr) return false;
    group->hashes[slot] = hash;
    group->rows[slot] = row;
    ++size_;
    return true;
  }

 private:
  static constexpr size_t kGroupSlots = 8;

  struct alignas(64) Group {
    // A bit for each slot with this hash.
    [[gnu::always_inline]] unsigned select(uint32_t hash) const {
      using Hashes = uint32_t __attribute__((ext_vector_type(kGroupSlots)));
      using Bits = bool __attribute__((ext_vector_type(kGroupSlots)));
      Hashes all;
      __builtin_memcpy(&all, &hashes, sizeof(all));
      return __builtin_bit_cast(uint8_t, __builtin_convertvector(all == hash, Bits));
    }

    std::array<uint32_t, kGroupSlots> hashes{};  // Zero if the slot is free.
    std::array<uint32_t, kGroupSlots> rows{};
  };

  struct FreeSlot {
    Group* group = nullptr;  // Null if the key is held.
    int slot = 0;
  };

  template <class HasKey>
  [[gnu::always_inline]] FreeSlot probe(uint32_t hash, HasKey has_key) const {
    for (size_t at = home(hash);; at = at + 1 == group_count_ ? 0 : at + 1) {
      Group& group = groups_[at];
      for (unsigned alike = group.select(hash); alike != 0; alike &= alike - 1) {
        if (has_key(group.rows[std::countr_zero(alike)])) return {};
      }
      if (const unsigned free = group.select(0); free != 0) [[likely]]
        return {&group, std::countr_zero(free)};
    }
  }

  size_t home(uint32_t hash) const { return uint64_t{hash} * group_count_ >> 32; }

  std::unique_ptr<Group[]> groups_;
  uint32_t group_count_ = 0;
  uint32_t size_ = 0;
};

class IdentitySet {
 public:
  // For rows within `time`, or with any time if that is unbounded. There will probably be `likely_rows`.
  IdentitySet(TimeRange time, size_t likely_rows);

  size_t memory_bytes() const { return memory_bytes_; }

  // Before the rows with these numbers are entered.
  void warm_for(std::span<const int64_t> times, std::span<const uint32_t> rows) const;
  const IdentityTable& at(int64_t time) const { return tables_[place_of(time)]; }
  // With room for one more row.
  IdentityTable& to_enter(int64_t time) {
    IdentityTable& table = tables_[place_of(time)];
    if (table.is_full()) [[unlikely]]
      grow(table);
    return table;
  }
  // Enters a row without looking for its key.
  void add(int64_t time, uint32_t hash, uint32_t row) {
    to_enter(time).insert(hash, row, [](uint32_t /*held*/) { return false; });
  }

 private:
  static constexpr size_t kTablesMax = 256;

  size_t place_of(int64_t time) const { return (static_cast<uint64_t>(time) - begin_) * scale_ >> 32; }
  [[gnu::noinline]] void grow(IdentityTable& table);

  uint64_t begin_ = 0;
  uint64_t scale_ = 0;
  size_t likely_rows_;  // Of each table.
  size_t memory_bytes_ = 0;
  std::vector<IdentityTable> tables_;
};

}  // namespace millrace::lsm
