// Finds the rows of some views that deltas have changed, by assembling the groups which those touch from the
// panes before and after.
#pragma once

#include "window/panes/assembler.h"
#include "window/panes/block_memo.h"
#include "window/panes/subset.h"

namespace millrace::window {

// Use it on one thread at a time, and not on the event loop.
class ChangeSweep {
 public:
  struct Request {
    SharedPanes before;
    SharedPanes after;               // With the same numbering.
    std::vector<SharedPane> deltas;  // All that lie between.
    TimeRange ends;
    // Windows that end by this are assembled with all their groups, since one may decide about the others.
    Timestamp whole_through;
    std::vector<SharedBinding> views;    // With the same window and keys.
    std::shared_ptr<Siblings> siblings;  // Null if each group of the set makes a row of its own.
    std::shared_ptr<BlockMemo> memo;     // For sweeps of the same panes to share. It may be null.
  };

  struct Changed {
    size_t view;
    // The rows that differ, unless no rows can tell the difference: if the window fails before or after, or
    // if the view keeps a top or is too slow.
    bool has_rows;
    WindowResult before;
    WindowResult after;
  };

  explicit ChangeSweep(Request request);
  ~ChangeSweep();

  // Adds those of the next few windows. False once there are no more.
  bool step(std::vector<Changed>& changed, ResultCpuBudget& budget);
  // Each counts once for each window.
  uint64_t groups_assembled() const { return groups_assembled_; }

 private:
  class Side;

  const Windows& windows() const { return request_.views[0]->view->windows; }
  void turn_to(TimeRange first);
  Rows groups_touched(TimeRange times) const;

  Request request_;
  Panes deltas_;
  std::vector<uint32_t> states_;
  ClassMask classes_;                           // That any of the views takes.
  Timestamp sides_through_ = kBeginningOfTime;  // They serve the windows that end by this.
  std::unique_ptr<Side> before_;
  std::unique_ptr<Side> after_;
  uint64_t groups_assembled_ = 0;
};

}  // namespace millrace::window
