// Brings saved windows up to date by writing only the groups that have changed.
//
// A group's saved states are moved by the changes where that is exact. Otherwise just that group's records
// are read again. Head::counted_through says which changes the states may have, so none is counted twice.
#pragma once

#include "window/export/collected_changes.h"
#include "window/export/group_states.h"
#include "window/export/writer.h"
#include "window/read/saved.h"

namespace millrace::window {

class Patcher {
 public:
  // `view` shows its states, and `changes` have been collected as far as `marks`. All must outlive it.
  Patcher(const Context& context, SharedView view, partition::TableId saved_in, WindowWriter& writer,
          const CollectedChanges& changes, const partition::ClockState& marks);

  // Patches some of the first windows in `ends`, which are saved and have their records, and of which none is
  // unknown to `changes`. Returns the ends that are left.
  Task<TimeRange> patch_some(TimeRange ends);
  // The windows so far that it could not patch.
  const EndSet& to_compute() const { return to_compute_; }
  // Whether a window's changes have by now taken more room than its rows did.
  bool has_wasted_room() const { return has_wasted_room_; }

 private:
  struct Touched;
  using Work = std::shared_ptr<std::vector<Touched>>;

  // Runs `step` on a worker for each window that is still to be patched. One for which it throws is not.
  Task<> for_each(Work work, std::function<void(Touched&)> step) const;
  Task<Work> find_touched(TimeRange ends);
  Task<> load_saved(Work work);
  Task<> read_again(Work work);
  Task<> read_source_again(Work work);
  Task<> write(Touched& touched);

  const Context& context_;
  SharedView view_;
  partition::TableId saved_in_;
  WindowWriter& writer_;
  const CollectedChanges& changes_;
  const partition::ClockState& marks_;
  SavedReader reader_;
  std::shared_ptr<std::vector<StateSweeper>> sweepers_;  // Of what was added, and of what was removed.
  EndSet to_compute_;
  bool has_wasted_room_ = false;
};

}  // namespace millrace::window
