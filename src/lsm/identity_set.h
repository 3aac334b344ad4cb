// Finds a slice's rows by the hash of their key.
#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

namespace millrace::lsm {

// Open addressing over slots that hold part of a hash and a row number. The caller compares the keys, and
// prefetches for a whole batch first, since nearly every probe misses the processor's caches.
class IdentitySet {
 public:
  // The part of a hash that is kept: the low half, since the high one may have chosen the partition. Never
  // zero.
  using Tag = uint32_t;

  struct Slot {
    Tag tag = 0;
    uint32_t row = 0;

    bool taken() const { return tag != 0; }
  };

  static Tag tag_of(uint64_t hash) { return static_cast<Tag>(hash) | 1; }

  size_t memory_bytes() const { return slots_.size() * sizeof(Slot); }

  // Makes room for this many rows in all. It must come before any probe.
  void reserve(size_t rows) {
    if (rows + rows / 4 < slots_.size()) return;
    const size_t size = std::max(rows + rows / 2 + 8, 2 * slots_.size());
    for (const Slot slot : std::exchange(slots_, std::vector<Slot>(size))) {
      if (slot.taken()) insert(slot);
    }
  }

  void prefetch(Tag tag) const { __builtin_prefetch(&slots_[home(tag)], 1); }

  // The slot of a row for which `has_key(row)` holds, or else the free slot where that key belongs.
  template <class HasKey>
  Slot& probe(Tag tag, HasKey has_key) {
    for (size_t at = home(tag);; at = at + 1 == slots_.size() ? 0 : at + 1) {
      Slot& slot = slots_[at];
      if (!slot.taken() || (slot.tag == tag && has_key(slot.row))) return slot;
    }
  }

  // For a key that is known to be new.
  void insert(Slot slot) {
    probe(slot.tag, [](uint32_t) { return false; }) = slot;
  }

 private:
  size_t home(Tag tag) const { return uint64_t{tag} * slots_.size() >> 32; }

  std::vector<Slot> slots_;
};

// A Bloom filter for a few hundred tags.
class TagFilter {
 public:
  void add(IdentitySet::Tag tag) { words_[tag >> 26] |= bits_of(tag); }
  bool may_hold(IdentitySet::Tag tag) const { return (words_[tag >> 26] & bits_of(tag)) == bits_of(tag); }

 private:
  static uint64_t bits_of(IdentitySet::Tag tag) {
    return uint64_t{1} << (tag >> 1 & 63) | uint64_t{1} << (tag >> 7 & 63) | uint64_t{1} << (tag >> 13 & 63);
  }

  std::array<uint64_t, 64> words_{};
};

}  // namespace millrace::lsm
