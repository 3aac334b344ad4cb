// The panes of a few groups, which can be assembled at a cost that does not grow with the others.
#pragma once

#include "window/panes/pane_store.h"

namespace millrace::window {

// Finds the groups of a set that go into the same rows of a view. Use it on one thread at a time, with the
// panes of one numbering.
class Siblings {
 public:
  // `keys` are those of the view's Binding.
  Siblings(const PaneSet& set, std::vector<uint32_t> keys);

  // `groups` and all that have the same values of those keys. Both are in order.
  Rows of(const Panes& panes, const Rows& groups);
  size_t memory_bytes() const;

 private:
  std::vector<uint32_t> keys_;
  expr::GroupTable families_;
  Rows family_;    // By group.
  Rows older_;     // By group: the one before it in its family.
  Rows youngest_;  // By family.
};

// The panes within `range`, with only `groups`, which are in order and are numbered anew. `keys` are those of
// `panes`, or of later ones with the same numbering.
Panes subset_of(const Panes& panes, TimeRange range, const Batch& keys, const Rows& groups);

}  // namespace millrace::window
