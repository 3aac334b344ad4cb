// Finds a slice's rows by the hash of their key.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <vector>

namespace millrace::lsm {

// Open addressing over 32-bit slots: a row's number, and as much of its hash as fits beside that. The caller
// compares the keys, and prefetches, since nearly every probe misses the processor's caches. The top bits of
// a hash are not used, as they may have chosen the partition.
class IdentitySet {
 public:
  using Slot = uint32_t;
  static constexpr Slot kFree = 0;

  IdentitySet() = default;
  // Has room for a fifth more than `rows`.
  explicit IdentitySet(size_t rows) : slots_(rows + rows / 2 + 8), row_bits_(std::bit_width(slots_.size())) {}

  size_t memory_bytes() const { return slots_.size() * sizeof(Slot); }
  bool has_room_for(size_t rows) const { return rows + rows / 4 < slots_.size(); }

  void prefetch(uint64_t hash) const { __builtin_prefetch(&slots_[home(hash)], 1); }

  // The slot of a row for which `has_key(row)` holds, or else the free slot where that key belongs.
  template <class HasKey>
  Slot& probe(uint64_t hash, HasKey has_key) {
    const Slot tag = tag_of(hash);
    const Slot row_limit = Slot{1} << row_bits_;
    for (size_t at = home(hash);; at = at + 1 == slots_.size() ? 0 : at + 1) {
      Slot& slot = slots_[at];
      if (slot == kFree || ((slot ^ tag) < row_limit && has_key((slot ^ tag) - 1))) return slot;
    }
  }

  Slot entry(uint64_t hash, size_t row) const { return tag_of(hash) | (row + 1); }
  // For a key that is known to be new.
  void insert(uint64_t hash, size_t row) {
    probe(hash, [](uint32_t) { return false; }) = entry(hash, row);
  }

 private:
  size_t home(uint64_t hash) const { return (hash & 0xffffffff) * slots_.size() >> 32; }
  Slot tag_of(uint64_t hash) const { return static_cast<Slot>(hash >> 32) << row_bits_; }

  std::vector<Slot> slots_;
  int row_bits_ = 0;
};

// A Bloom filter for a few hundred hashes.
class HashFilter {
 public:
  void add(uint64_t hash) { words_[hash % kWords] |= bits_of(hash); }
  bool may_hold(uint64_t hash) const { return (words_[hash % kWords] & bits_of(hash)) == bits_of(hash); }

 private:
  static constexpr size_t kWords = 128;

  static uint64_t bits_of(uint64_t hash) {
    return uint64_t{1} << (hash >> 7 & 63) | uint64_t{1} << (hash >> 13 & 63) |
           uint64_t{1} << (hash >> 19 & 63) | uint64_t{1} << (hash >> 25 & 63);
  }

  std::array<uint64_t, kWords> words_{};
};

}  // namespace millrace::lsm
