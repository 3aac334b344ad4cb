// One shard of one pane set on its merger.
#pragma once

#include "window/merging/pull_planner.h"

namespace millrace::window {

// What a merger has of a set at one moment. Immutable, and safe on any thread.
struct PaneSnapshot {
  // The end of the last window that is too early for these panes.
  Timestamp unheld_through(const Windows& windows) const;
  // The sealed panes that end after `time`, for a sealed set, or all if the last edit thinned them. Not for
  // the event loop.
  PaneCopy copy_after(Timestamp time) const;
  // A job on millions of groups takes so long that it must leave the urgent workers to other sets.
  Priority priority(Priority usual) const { return panes->keys.rows > 1'000'000 ? Priority::kScan : usual; }

  SharedPanes panes;
  // Its panes here are whole and will not change. Later ones are open: they hold the records pulled so far.
  TimeRange sealed{kBeginningOfTime, kBeginningOfTime};
  uint32_t restated = 0;  // How many restatements the sealed panes include.
  std::optional<Freshness> freshness;
  Timestamp thinned_before = kBeginningOfTime;  // As in Reach.
  bool is_newly_thinned = false;
};

// Use it on one thread at a time, and not on the event loop.
class MergedPanes {
 public:
  explicit MergedPanes(SharedPaneSet set) : set_(set), store_(std::move(set)), holding_{store_.snapshot()} {}

  const PaneSnapshot& holding() const { return holding_; }
  // Keeps as much history as `spare_bytes` holds, beyond what open windows need. Panes that take more
  // are thinned, if they can be.
  const PaneSnapshot& apply(const Edit& edit, size_t spare_bytes);

 private:
  Timestamp history_from(size_t spare_bytes) const;
  bool thin_before(Timestamp edge, size_t spare_bytes);

  SharedPaneSet set_;
  PaneStore store_;
  PaneSnapshot holding_;
  size_t cells_left_by_thinning_ = 0;
};

}  // namespace millrace::window
