// A view's changes since some restatement, taken from the partitions' change logs before those forget them.
#pragma once

#include <set>

#include "window/definition/changed_windows.h"
#include "window/definition/end_set.h"
#include "window/read/pinned_read.h"

namespace millrace::window {

// Pulls `range` of one set once for each of `kinds`, from the same snapshots. Nothing stands for the stored
// records. Throws unless every partition answers, and has lost nothing of `range` since `marks`. `pin` may be
// null.
Task<std::vector<PanesFound>> pull_changes(const Context& context, SharedPaneSet set, TimeRange range,
                                           std::vector<std::optional<ChangesWanted>> kinds,
                                           const partition::ClockState& marks, const PinnedRead* pin);

class CollectedChanges {
 public:
  // More cost about as much as their windows do.
  static constexpr size_t kCellsMax = 1 << 18;

  CollectedChanges(const Context& context, SharedView view, uint32_t after,
                   std::shared_ptr<const PinnedRead> pin = nullptr);

  // Adds the restatements that `marks` has done. It may be cancelled.
  Task<> collect(partition::ClockState marks);
  // Instead, and only once: all that has changed in the windows that end in `ends`, pending or not.
  Task<> collect_all(TimeRange ends, partition::ClockState marks);

  // Those of `windows` in which a change that it lacks may by now have moved a record to another group, or
  // brought another version of a small dimension.
  Task<std::set<TimeRange>> find_later_moves(std::vector<TimeRange> windows,
                                             partition::ClockState marks) const;

  uint32_t after() const { return after_; }
  uint32_t through() const { return through_; }
  bool has_pending() const;  // After collect_all().
  // The windows whose changes it lacks. It has all that alter the others, if those have their records.
  const EndSet& unknown() const { return unknown_; }

  // The panes are of this set, which serves this view from only_states() or groups_of_records().
  const SharedView& states_view() const { return states_view_; }
  const SharedPaneSet& set() const { return set_; }
  const std::vector<PackedPane>& added() const { return panes_[0]; }
  const std::vector<PackedPane>& removed() const { return panes_[1]; }

 private:
  ChangedWindows changed_after(uint32_t restated, const partition::ClockState& marks) const;
  Task<> add(EndSet altered, uint32_t through, const partition::ClockState& marks);

  const Context& context_;
  SharedView view_;
  SharedView states_view_;  // Null if the view's groups cannot be computed one by one.
  SharedPaneSet set_;
  std::shared_ptr<const PinnedRead> pin_;
  uint32_t after_;
  uint32_t through_;
  EndSet unknown_;
  std::array<std::vector<PackedPane>, 2> panes_;
  Charge charge_;
};

}  // namespace millrace::window
