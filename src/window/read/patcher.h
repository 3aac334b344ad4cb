// Finds the rows that bring saved windows up to date: those of the groups that have changed.
//
// A group's saved states are moved by the changes where that is exact. Otherwise just that group's records
// are read again. Head::counted_through says which changes the states may have, so none is counted twice.
#pragma once

#include "window/read/collected_changes.h"
#include "window/read/demands.h"
#include "window/read/group_states.h"
#include "window/read/saved.h"

namespace millrace::window {

struct Patch {
  // Every reader of a whole window holds its patches, so beyond this it is written anew.
  static constexpr size_t kRowsMax = 1 << 16;

  SavedWindow window;            // That it is for.
  Batch rows;                    // As SavedLayout::newest() gives them.
  uint32_t counted_through = 0;  // For a head that has it.
};

class Patcher {
 public:
  struct Stretch {
    std::vector<Patch> patches;
    TimeRange rest;
  };

  // `view` shows its states, and `changes` have been collected as far as `marks` at least. Both must outlive
  // it. `fence` is for SavedReader::list().
  Patcher(const Context& context, SharedView view, partition::TableId saved_in,
          const CollectedChanges& changes, const partition::ClockState& marks, ReadDemands of_source,
          uint32_t fence);

  // If most of a window's groups would have to be read again, and `is_held` says that the mergers have that
  // window, it is left to be computed.
  void spare_held(std::function<Task<bool>(TimeRange window)> is_held) { is_held_ = std::move(is_held); }

  // For some of the first windows in `ends`, which are saved and have their records, and of which none is
  // unknown to `changes`.
  Task<Stretch> patch_some(TimeRange ends);
  // The windows so far that it could not patch.
  const EndSet& to_compute() const { return to_compute_; }

 private:
  struct Touched;
  using Work = std::shared_ptr<std::vector<Touched>>;

  // Runs `step` on a worker for each window that is still to be patched. One for which it throws is not.
  Task<> for_each(Work work, std::function<void(Touched&)> step) const;
  Task<Work> find_touched(TimeRange ends);
  Task<> load_saved(Work work);
  Task<> leave_to_mergers(Work work);
  Task<> read_again(Work work);
  Task<> read_source_again(Work work);
  Task<> give_up_if_records_moved(Work work);

  const Context& context_;
  SharedView view_;
  partition::TableId saved_in_;
  const CollectedChanges& changes_;
  const partition::ClockState& marks_;
  ReadDemands of_source_;
  uint32_t fence_;
  SavedReader reader_;
  std::shared_ptr<std::vector<StateSweeper>> sweepers_;  // Of what was added, and of what was removed.
  EndSet to_compute_;
  std::function<Task<bool>(TimeRange window)> is_held_;
};

}  // namespace millrace::window
