// Rules out most hashes that are not in a set, without a branch for each.
#pragma once

#include <algorithm>
#include <bit>

#include "lsm/rows/keys.h"

namespace millrace::lsm {

class HashSieve {
 public:
  explicit HashSieve(size_t expected = 0) : words_(std::bit_ceil(std::min(expected, kWordsMax))) {}

  void add(uint64_t hash) { words_[hash / 64 & (words_.size() - 1)] |= uint64_t{1} << hash % 64; }

  // The places of the hashes that were added, and of a few others, in order.
  template <class Hash>
  Rows sift(std::span<const Hash> hashes) const {
    Rows rows(hashes.size());
    const uint64_t* const words = words_.data();
    const size_t mask = words_.size() - 1;
    size_t kept = 0;
    for (uint32_t row = 0; const Hash hash : hashes) {
      rows[kept] = row++;
      kept += words[hash / 64 & mask] >> hash % 64 & 1;
    }
    return {rows.begin(), rows.begin() + static_cast<ptrdiff_t>(kept)};
  }

 private:
  static constexpr size_t kWordsMax = 16 << 10;

  std::vector<uint64_t> words_;
};

// The places of those `hashes` that are `wanted`, in order.
Rows rows_with_hashes(std::span<const uint64_t> hashes, const auto& wanted) {
  // A sieve is worth making only for more hashes than it takes.
  Rows rows;
  if (wanted.size() * 4 > hashes.size()) {
    rows = consecutive(hashes.size());
  } else {
    HashSieve sieve(2 * wanted.size());
    for (const uint64_t hash : wanted) sieve.add(hash);
    rows = sieve.sift(hashes);
  }
  std::erase_if(rows, [&](uint32_t row) { return !wanted.contains(hashes[row]); });
  return rows;
}

}  // namespace millrace::lsm
