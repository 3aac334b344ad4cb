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

// Those that some views take, in order.
Rows groups_of_classes(const Panes& panes, const ClassMask& classes);

// Cuts panes down to some groups, which it numbers anew, and to some states. The others are left empty. It
// cuts a pane once, however many versions of a store have it.
class Subset {
 public:
  // `groups` and `states` are in order. `keys` are those of the latest panes, which all have one numbering.
  Subset(const Batch& keys, Rows groups, Rows states);

  // Cutting out most groups costs more than adding up all.
  static bool pays(const Panes& panes, RowSpan groups) { return 2 * groups.size() <= panes.keys.rows; }

  // `panes` must outlive this.
  Panes of(const Panes& panes, TimeRange range);
  // The same for the windows from `first` to `last`, but it may add up panes that none of those tell apart.
  // If this thread's BlockMemo has seen a stretch before, it keeps the sum of that stretch for all groups. So
  // many subsets of the same panes each take a cell from one sum, instead of searching every pane.
  Panes of_windows(const Panes& panes, TimeRange first, TimeRange last);

 private:
  class Sum;

  void add_cuts(std::span<const SharedPane> panes, Panes& subset);
  // Null if it has nothing to give.
  SharedPane cut(const Pane& pane);

  Batch keys_;
  Rows states_;
  CellPicker picker_;
  std::map<const Pane*, SharedPane> cut_;
};

}  // namespace millrace::window
