// The sealed panes that a set's windows still need, as they travel. Each of a shard's three replicas has one,
// so a follower is warm without ever decoding a cell, and any replica can fill another at no cost.
#pragma once

#include <deque>

#include "window/panes/pane_store.h"

namespace millrace::window {

// How far some sealed panes go. Of two, the greater is the more use.
struct Reach {
  uint32_t restated = 0;  // How many restatements they include.
  Timestamp through = kBeginningOfTime;
  Timestamp thinned_before = kBeginningOfTime;  // They serve no window that ends before this.

  auto operator<=>(const Reach&) const = default;
};

// Sealed panes, as one sealed set gives them to another.
struct PaneCopy {
  size_t bytes() const;

  Timestamp whole_from = kBeginningOfTime;              // The giver has none before this.
  TimeRange range{kBeginningOfTime, kBeginningOfTime};  // They are all that lie here, and replace any others.
  uint32_t restated = 0;
  std::vector<PackedPane> panes;
  Timestamp thinned_before = kBeginningOfTime;  // As in Reach.
};

// Where the panes start that must be kept, once the set is sealed through `sealed`.
Timestamp needed_once_sealed(const PaneSet& set, Timestamp sealed);
// The latest edge before which its panes may then be thinned. That spares each view's newest final.
Timestamp thinnable_once_sealed(const PaneSet& set, Timestamp sealed);

class SealedPanes {
 public:
  explicit SealedPanes(SharedPaneSet set) : set_(std::move(set)) {}

  const SharedPaneSet& set() const { return set_; }
  Reach reach() const { return {restated_, sealed_.end, thinned_before_}; }
  size_t memory_bytes() const { return bytes_; }

  // What a sealed set of that reach lacks, or the first `bytes_max` or so of it.
  PaneCopy copy_after(Reach reach, size_t bytes_max = SIZE_MAX) const;
  // If the copy does not fit on, this may instead go back to where the next one will.
  void absorb(PaneCopy copy);

 private:
  void drop_front_before(Timestamp time);

  SharedPaneSet set_;
  TimeRange sealed_{kBeginningOfTime, kBeginningOfTime};
  uint32_t restated_ = 0;
  Timestamp thinned_before_ = kBeginningOfTime;
  std::deque<PackedPane> panes_;  // In order. None overlaps another.
  size_t bytes_ = 0;
};

}  // namespace millrace::window
