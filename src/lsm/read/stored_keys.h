// What the event loop can tell of the keys in a tree's components, without reading any.
#pragma once

#include "lsm/disk/component.h"

namespace millrace::lsm {

// It must not be used after the components have gone.
class StoredKeys {
 public:
  StoredKeys() = default;
  explicit StoredKeys(const Components& components);

  // No stored row is this late.
  Timestamp end() const { return end_; }
  // Those of `rows`, in no order and perhaps repeated, whose key may be in a component that is later than
  // `generation`. `hashes` are identity_hashes().
  Rows maybe_among(Rows rows, std::span<const int64_t> times, std::span<const uint32_t> hashes,
                   uint64_t generation) const;

 private:
  // Side by side, since a request with one late row passes them all.
  struct Entry {
    TimeRange extent;
    uint64_t generation;
    const Component* component;
  };

  std::vector<Entry> entries_;
  Timestamp end_ = kBeginningOfTime;
};

}  // namespace millrace::lsm
