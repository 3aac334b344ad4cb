// Gives each of a fixed set of words a place of its own, so that finding one compares a single slot.
//
// Words fall into buckets of about three. Each bucket has a pilot: the first number that, mixed into its
// words' hashes, sends them all to free places. This is the method of PTHash (Pibiri and Trani, 2021).
#pragma once

#include "column/column.h"

namespace millrace::partition {

// Immutable. It takes two thirds of a byte for each word, so it mostly stays in the processor's caches.
class PerfectHash {
 public:
  PerfectHash() = default;
  // The words are distinct, and fewer than 2^31.
  explicit PerfectHash(std::span<const uint64_t> words);

  // A sixteenth more than there are words, and at least one.
  uint32_t places() const { return places_; }
  size_t memory_bytes() const { return pilots_.size() * sizeof(uint16_t); }

  // Any other word gets some place too.
  uint32_t place_of(uint64_t word) const {
    const uint64_t hash = hash_of(word);
    return place_at(hash, pilots_[bucket_at(hash)]);
  }
  void places_of(std::span<const uint64_t> words, uint32_t* places) const;

 private:
  uint64_t hash_of(uint64_t word) const {
    word = (word ^ seed_) * 0x9e3779b97f4a7c15;
    return (word ^ word >> 32) * 0xbf58476d1ce4e5b9;
  }
  uint32_t bucket_at(uint64_t hash) const { return (hash >> 32) * buckets_ >> 32; }
  uint32_t place_at(uint32_t hash, uint32_t pilot) const {
    return uint64_t{(hash ^ pilot * 0x9e3779b9U) * 0x85ebca6bU} * places_ >> 32;
  }
  bool find_pilots(std::span<const uint64_t> words);

  uint64_t seed_ = 0;
  uint32_t places_ = 1;
  uint32_t buckets_ = 1;
  std::vector<uint16_t> pilots_ = {0};
};

}  // namespace millrace::partition
