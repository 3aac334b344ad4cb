// The sum of one window's panes, moved from window to window at a cost that does not grow with their size.
#pragma once

#include <deque>

#include "window/panes/pane_store.h"

namespace millrace::window {

// States that can be undone subtract the panes that leave. The others use two stacks: sums of the older panes
// from several points on, made in one pass whenever those run out, and a running sum of the newer ones.
//
// A copy goes its own way, as one does to look ahead over panes that are still filling.
class Slider {
 public:
  // Keeps only the given states of the set.
  Slider(const PaneSet& set, std::span<const uint32_t> states);

  // Quickest if `window` follows the last one. Only PaneStore::patch() may have added records to the part
  // that they share.
  void move_to(const Panes& panes, TimeRange window);
  // Takes in the store's last patch. A slider that misses one sums its next window from nothing.
  void follow_patch(const Panes& panes);
  bool lacks_patch(const Panes& panes) const { return patch_count_ != panes.patch_count; }

  bool has_state(uint32_t state) const { return lanes_[state].has_value(); }
  const expr::Accumulator& state(uint32_t state) const;
  // By group: not zero if it has records in the window.
  std::span<const uint32_t> presence() const { return presence_; }
  // That of the window's earliest pane that has one.
  std::optional<Error> error() const;
  size_t memory_bytes() const;

 private:
  struct Lane {
    // Of the whole window if the state can undo merges, else of the newer panes.
    expr::Accumulator running;
    // Each sums the older panes from one of suffix_starts_ on. Copies of the slider share them.
    std::vector<std::shared_ptr<expr::Accumulator>> suffixes;
    // Of the whole window, while there are older panes.
    std::shared_ptr<const expr::Accumulator> whole;
  };

  template <class Visit>
  void for_each_lane(Visit visit);
  void clear();
  void grow(const Panes& panes);
  void count_in(const Pane& pane);
  void count_out(const Pane& pane);
  void add_to_stacks(const Pane& pane);
  void follow_store(const Panes& panes, TimeRange stretch);
  void restack(Rows groups);
  Rows states_that(bool subtract);
  // So that it can be changed.
  expr::Accumulator& own(std::shared_ptr<expr::Accumulator>& suffix) const;
  void make_suffixes(const PaneSet& set);
  void sum_stacks();

  std::vector<std::optional<Lane>> lanes_;  // By state.
  uint64_t generation_ = 0;
  uint64_t patch_count_ = 0;
  TimeRange window_{kBeginningOfTime, kBeginningOfTime};
  std::deque<SharedPane> panes_;
  Timestamp newer_from_ = kBeginningOfTime;
  // Latest first. They are edges, since the store may join the panes between two.
  std::vector<Timestamp> suffix_starts_;
  Rows presence_;  // How many of panes_ have each group.
};

}  // namespace millrace::window
