// The finished states of some of a window's groups, and how changes move them. Not for the event loop.
#pragma once

#include "window/panes/sweep.h"

namespace millrace::window {

// Either batch may lack columns if there is no group.
struct GroupStates {
  size_t size() const { return keys.rows; }
  GroupStates take(RowSpan rows) const { return {keys.take(rows), states.take(rows)}; }

  Batch keys;
  Batch states;
};

// The rows of `keys` whose groups are in `others`, and those whose groups are not.
Rows rows_among(const Batch& keys, const Batch& others);
Rows rows_not_among(const Batch& keys, const Batch& others);
// Each group of any of them, once.
Batch distinct_keys(std::span<const Batch> all);
// They have no group in common.
GroupStates concatenated(const GroupStates& some, const GroupStates& others);

struct Adjusted {
  GroupStates groups;
  Batch unknown;  // The keys of the other groups. They may have lost an extreme, or their last record.
};

// The states of `base`, with the records of `added` and then without those of `removed`. The plan has
// mergeable results. Throws if a sum overflows.
Adjusted adjusted(const ViewPlan& plan, const GroupStates& base, const GroupStates& added,
                  const GroupStates& removed);

// The view's rows for those groups, in any order. Throws what its expressions throw.
WindowResult result_of(const View& view, TimeRange window, const GroupStates& groups);

// Sums some panes of a view from only_states(). It is quickest with windows in order.
class StateSweeper {
 public:
  StateSweeper(const SharedView& view, const SharedPaneSet& set, std::span<const PackedPane> panes);

  // The first window that ends in `ends` and has records.
  std::optional<TimeRange> first_in(TimeRange ends) const;
  // Throws the error that a record has caused.
  GroupStates states_in(TimeRange window);

 private:
  SharedView view_;
  SharedPanes panes_;
  Sweeper sweeper_;
};

}  // namespace millrace::window
