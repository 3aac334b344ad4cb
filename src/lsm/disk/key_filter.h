// Tells without reading a component that it lacks a key.
#pragma once

#include "lsm/disk/component.h"

namespace millrace::lsm {

// A Bloom filter, with each key's bits in one line of the cache. It lets about one absent key in 5,000
// through. Immutable, so any thread may read it.
class KeyFilter {
 public:
  static constexpr size_t kBytesPerKey = 3;

  // Reads all the component's keys. Throws as ComponentReader does.
  KeyFilter(const ComponentPtr& component, const Shape& shape);

  // The one that its storage holds for a component, or null.
  static std::shared_ptr<const KeyFilter> of(const Component& component);
  static Cache::Key place_of(const Component& component) { return {component.info.file, 0}; }

  // Drops the rows whose key is surely absent. `hashes` are their identity_hashes().
  void sift(std::span<const int64_t> times, std::span<const uint32_t> hashes, Rows& rows) const;
  size_t memory_bytes() const { return buckets_.size() * sizeof(Bucket); }

 private:
  struct alignas(32) Bucket {
    std::array<uint32_t, 8> words{};
  };

  static Bucket bits_of(int64_t time, uint32_t hash);
  size_t bucket_of(uint32_t hash) const { return hash * buckets_.size() >> 32; }

  std::vector<Bucket> buckets_;
};

// Those rows, in no order and perhaps repeated, whose key may be in a component that is later than
// `generation`.
Rows rows_maybe_stored(const Components& components, uint64_t generation, std::span<const int64_t> times,
                       std::span<const uint32_t> hashes);

}  // namespace millrace::lsm
