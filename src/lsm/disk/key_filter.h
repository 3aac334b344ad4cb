// Tells without reading a component that it lacks a key.
#pragma once

#include "lsm/disk/component.h"

namespace millrace::lsm {

// Immutable, so any thread may read it. Making one reads the component's keys, and throws as ComponentReader
// does.
class KeyFilter {
 public:
  using Pointer = std::shared_ptr<const KeyFilter>;
  static constexpr size_t kBloomBytesPerKey = 3;

  virtual ~KeyFilter() = default;

  // A Bloom filter. It lets about one absent key in 5,000 through.
  static Pointer bloom(const ComponentPtr& component, const Shape& shape);
  // For series that report at a steady rate, a bitmap of the times that each has. It is about an eighth as
  // large, and tells of a reading that is missing from its series, or of a series that is missing. Null if
  // the records are not like that, or it would take more than `bytes_max`.
  static Pointer by_series(const ComponentPtr& component, const Shape& shape, size_t bytes_max);

  // The one that its storage holds for a component, or null.
  static Pointer of(const Component& component);
  static Cache::Key place_of(const Component& component) {
    return {component.info.file, Component::kFilterPlace};
  }

  // Drops the rows whose key is surely absent. `hashes` are their identity_hashes().
  virtual void sift(std::span<const int64_t> times, std::span<const uint32_t> hashes, Rows& rows) const = 0;
  virtual bool is_bloom() const = 0;
  virtual size_t memory_bytes() const = 0;
};

}  // namespace millrace::lsm
