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

// Cuts panes down to some groups, which it numbers anew, and to some states. The others are left empty. It
// cuts a pane once, however many versions of a store have it.
class Subset {
 public:
  // `groups` and `states` are in order. `keys` are those of the latest panes, which all have one numbering.
  Subset(const Batch& keys, Rows groups, Rows states);

  // `panes` must outlive this.
  Panes of(const Panes& panes, TimeRange range);

 private:
  // Null if it has nothing to give.
  SharedPane cut(const Pane& pane);

  Batch keys_;
  CellPicker picker_;
  std::map<const Pane*, SharedPane> cut_;
};

}  // namespace millrace::window
