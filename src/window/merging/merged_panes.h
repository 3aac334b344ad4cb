// One shard of one pane set on its merger.
#pragma once

#include "window/merging/merger.h"

namespace millrace::window {

// What a merger has of a set at one moment. Immutable, and safe on any thread.
struct Holding {
  // The end of the last window that starts too early for these panes.
  Timestamp unheld_through(const Windows& windows) const {
    return sealed.begin == kBeginningOfTime ? sealed.begin : windows.last_starting_by(sealed.begin - 1us).end;
  }
  // The sealed panes that end after `time`, for an archive. Not for the event loop.
  PaneCopy copy_after(Timestamp time) const;

  SharedPanes panes;
  // Its panes here are whole and will not change. Later ones are open: they hold the records pulled so far.
  TimeRange sealed{kBeginningOfTime, kBeginningOfTime};
  uint32_t restated = 0;  // How many restatements the sealed panes include.
  std::optional<Freshness> freshness;
};

// Use it on one thread at a time, and not on the event loop.
class MergedPanes {
 public:
  explicit MergedPanes(SharedPaneSet set) : set_(set), store_(std::move(set)), holding_{store_.snapshot()} {}

  const Holding& holding() const { return holding_; }
  // Keeps as much history as `spare_bytes` holds, beyond what open windows need.
  const Holding& apply(const Edit& edit, size_t spare_bytes);

 private:
  Timestamp history_from(size_t spare_bytes) const;

  SharedPaneSet set_;
  PaneStore store_;
  Holding holding_;
};

}  // namespace millrace::window
