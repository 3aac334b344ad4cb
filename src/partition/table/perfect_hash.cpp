#include "partition/table/perfect_hash.h"

#include <algorithm>
#include <numeric>

#include "base/simd.h"

namespace millrace::partition {

PerfectHash::PerfectHash(std::span<const uint64_t> words)
    : places_(words.size() + words.size() / 16 + 1), buckets_(words.size() / 3 + 1), pilots_(buckets_) {
  // Two words of one bucket may share the rest of their hash, and no pilot then parts them.
  while (!find_pilots(words)) seed_ = hash_of(seed_ + 1) + seed_ + 1;
}

bool PerfectHash::find_pilots(std::span<const uint64_t> words) {
  Rows starts(buckets_ + 1);
  for (const uint64_t word : words) ++starts[bucket_at(hash_of(word))];
  std::vector<Rows> by_size(std::ranges::max(starts) + 1);
  for (uint32_t bucket = 0; bucket < buckets_; ++bucket) by_size[starts[bucket]].push_back(bucket);
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  Rows hashes(words.size());
  for (const uint64_t word : words) hashes[--starts[bucket_at(hash_of(word))]] = hash_of(word);

  std::vector<bool> is_taken(places_);
  const auto take = [&](RowSpan bucket, uint32_t pilot) {
    // Most pilots fail, and this way with one branch.
    bool meets_others = false;
    for (const uint32_t hash : bucket) meets_others |= is_taken[place_at(hash, pilot)];
    if (meets_others) return false;
    size_t taken = 0;
    for (; taken < bucket.size() && !is_taken[place_at(bucket[taken], pilot)]; ++taken)
      is_taken[place_at(bucket[taken], pilot)] = true;
    if (taken == bucket.size()) return true;
    for (const uint32_t hash : bucket.first(taken)) is_taken[place_at(hash, pilot)] = false;
    return false;
  };
  // The largest buckets go first, while there is most room.
  for (size_t size = by_size.size(); size-- > 1;) {
    for (const uint32_t bucket : by_size[size]) {
      uint32_t pilot = 0;
      while (!take(RowSpan(hashes).subspan(starts[bucket], size), pilot)) {
        if (++pilot > UINT16_MAX) return false;
      }
      pilots_[bucket] = pilot;
    }
  }
  return true;
}

// The pilots are fetched in a loop of their own, so that many are awaited at once.
void PerfectHash::places_of(std::span<const uint64_t> words, uint32_t* places) const {
  constexpr size_t kStep = 512;
  vectorized([=, this] {
    uint32_t hashes[kStep];
    uint32_t pilots[kStep];
    for (size_t first = 0; first < words.size(); first += kStep) {
      const size_t count = std::min(kStep, words.size() - first);
      for (size_t i = 0; i < count; ++i) {
        const uint64_t hash = hash_of(words[first + i]);
        hashes[i] = hash;
        pilots[i] = bucket_at(hash);
      }
      for (size_t i = 0; i < count; ++i) pilots[i] = pilots_[pilots[i]];
      for (size_t i = 0; i < count; ++i) pilots[i] = place_at(hashes[i], pilots[i]);
      std::copy_n(pilots, count, places + first);
    }
  });
}

}  // namespace millrace::partition
