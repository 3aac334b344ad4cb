// One shard of one pane set on its merger.
#pragma once

#include "window/merging/pull_planner.h"
#include "window/results/window_version.h"

namespace millrace::window {

// The memory of the panes that `newer` no longer has.
size_t bytes_only_in(const Panes& older, const Panes& newer);

// What a merger has of a set at one moment. Immutable, and safe on any thread.
struct PaneSnapshot : SealedStatus {
  // The end of the last window that is too early for these panes.
  Timestamp unheld_through(const Windows& windows) const;
  CutName cut() const { return {sealed.end, changes.restated}; }
  Basis basis_of(TimeRange window) const;
  // `marks` are no older than the panes.
  AsOf as_of(TimeRange window, const partition::ClockState& marks) const;
  // Whether a window's panes may join several states of a dimension.
  bool mixes_dimensions(TimeRange window) const;
  // For a replica that has the panes with those ids. No copy has the tail. Not for the event loop.
  PaneCopy copy_without(std::span<const PaneId> had, bool with_open) const;
  bool are_open_panes_copied() const;  // To followers.
  // A large set's jobs take so long that they must leave the urgent workers to other sets. Those for its
  // finals still go before history, on the threads of overdue merges.
  Priority priority(Priority usual) const {
    return !is_large ? usual : usual == Priority::kPane ? Priority::kOverdueMerge : Priority::kScan;
  }

  SharedPanes panes;
  // Its panes here are whole, but for `changes`. Later ones are open, and are as `open` says.
  TimeRange sealed{kBeginningOfTime, kBeginningOfTime};
  Timestamp final_through = kBeginningOfTime;  // Where they ended when it last awaited no rereading.
  Timestamp copied_from = kBeginningOfTime;    // Earlier panes are history, which only the merger keeps.
  OpenStatus open;
  RoundId refreshed_by{};                       // As in Edit.
  Timestamp thinned_before = kBeginningOfTime;  // As in SealedState.
  bool is_newly_thinned = false;
  bool is_large = false;          // By its groups. Its merger says so.
  bool can_change_shard = false;  // Whether a record can.
  bool joins_in_shards = false;   // Whether the set joins a dimension, and has other shards.
  bool is_by_value = false;       // As in Spread.
  uint32_t last_erasure = 0;      // Only for revisions. As in Edit::Revision.
};

// Use it on one thread at a time, and not on the event loop.
class MergedPanes {
 public:
  struct Applied {
    PaneSnapshot holding;
    SharedPanes
        unpatched;     // If the edit changed closed windows, the panes before it, with the same numbering.
    bool is_replaced;  // Whether sealed panes changed otherwise.
    bool wants_thinning = false;
  };

  // No other merger may give panes the ids from `first_id` on.
  MergedPanes(SharedPaneSet set, PaneId first_id, bool can_change_shard = false, bool joins_in_shards = false,
              bool is_by_value = false)
      : set_(set), store_(std::move(set), first_id) {
    holding_.panes = store_.snapshot();
    holding_.can_change_shard = can_change_shard;
    holding_.joins_in_shards = joins_in_shards;
    holding_.is_by_value = is_by_value;
  }

  const PaneSnapshot& holding() const { return holding_; }
  const PaneStore& store() const { return store_; }
  // Keeps as much history as `spare_bytes` holds, beyond what open windows need. Panes that take more
  // are thinned, if they can be. Groups keep their numbers unless it `may_renumber`, or the set starts anew.
  // Windows that lie no earlier than `awaited`, by both their edges, stay to be had here and from a copy.
  Applied apply(Edit edit, size_t spare_bytes, bool may_renumber,
                TimeRange awaited = {kEndOfTime, kEndOfTime});

 private:
  Timestamp history_from(size_t spare_bytes) const;
  SharedPanes take_in_changes(Edit& edit, bool& may_renumber);
  void join_patches(const Edit& edit, Timestamp sealed_through);
  void note_lateness(Duration lateness, Timestamp sealed_through);
  bool is_worth_thinning(Timestamp edge, size_t spare_bytes) const;
  void thin_before(Timestamp edge);

  SharedPaneSet set_;
  PaneStore store_;
  PaneSnapshot holding_;
  size_t cells_left_by_thinning_ = 0;
  // How far behind the seal panes have lately changed. Followers copy that much history too. Otherwise each
  // view would compute those windows from the table, at every change after a failover.
  Duration lateness_{};
  Timestamp lateness_seen_at_ = kBeginningOfTime;
  Duration last_lateness_{};  // Of the last patch.
};

}  // namespace millrace::window
