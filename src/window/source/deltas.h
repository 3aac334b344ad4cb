// Brings sealed panes up to a snapshot of the partitions, from their change logs.
#pragma once

#include "window/source/pass.h"
#include "window/source/protocol.h"

namespace millrace::window {

// Panes of `range` have these partitions' changes as far as these positions, and no further.
struct SealedAt {
  TimeRange range;
  ChangePositions positions;
  Positions dimension_changes;  // Each partition's last by then, if the set joins.
};

// As a merger has them.
ChangePositions positions_of(std::span<const partition::Snapshot> views);
// Whether the panes have changes that `views` lack, so that no delta leads there.
bool is_ahead_of(const ChangePositions& positions, std::span<const partition::Snapshot> views);
// Without them, a set that joins those would fail a scan for all that share it.
bool has_dimensions(const auto& joined, std::span<const partition::Snapshot> views) {
  return std::ranges::all_of(joined, [&](partition::TableId id) {
    return std::ranges::all_of(views, [&](const auto& view) { return view.dimensions.find(id) != nullptr; });
  });
}
// As ChangesFound::moved.
TimeRanges moved_after(uint32_t restated, std::span<const partition::Snapshot> views);
DimensionStamp stamp_of(const std::set<partition::TableId>& joined, TimeRange range,
                        std::span<const partition::Snapshot> views);
// Sets ChangesFound::last and `seal`. They also bound what a former merger may have given out, so they come
// from the newest snapshots even if the panes do not.
void note_latest(std::span<const partition::Snapshot> views, std::span<PanesFound> sets);

// Sets PackedPane::changes for panes that have been read from `views`, so that they differ in it from any
// that were read before a correction in their windows.
void note_corrections(const PaneSet& set, std::span<const partition::Snapshot> views,
                      std::span<SplitPane> panes);

// The deltas of one answer: add() its sets, run the netting() and the passes(), and finish(). It does no I/O.
class Deltas {
 public:
  // `views` must outlive it.
  Deltas(const partition::TableDef& table, Shard shard, std::span<const partition::Snapshot> views)
      : types_(types_of(table.schema)), key_(table.key), shard_(shard), views_(views) {}

  // `found` has the panes that `wanted` asks to seal, which the leader sealed as `sealed` says. It must stay
  // in place.
  void add(const PaneSet& set, const SharedCompiledPaneSet& compiled_set, const PanesWanted& wanted,
           std::span<const SealedAt> sealed, PanesFound& found);
  // Work for a worker, or null. See cancel_out().
  std::function<void()> netting(size_t node_bytes) const;
  std::vector<Pass*> passes();
  void finish();

 private:
  using Joined = std::set<partition::TableId>;

  // What the partitions have logged after some positions.
  struct Logged {
    std::shared_ptr<LoggedRows> rows;
    TimeRanges times;  // Of those rows.
    std::shared_ptr<LoggedRows> removed;
    TimeRanges removed_times;
    TimeRanges marked;
  };

  struct Job {
    Pass pass;
    const PaneSet* set;
    PanesFound* found;
    std::vector<PackedPane>* panes;  // In that.
    const TimeRanges* logged;        // The times of its rows. Null if the pass reads stored records.
  };

  const Logged& logged_after(const ChangePositions& positions, const Joined& joined);

  std::vector<Type> types_;
  std::vector<uint32_t> key_;
  Shard shard_;
  std::span<const partition::Snapshot> views_;
  std::map<std::pair<ChangePositions, Joined>, Logged> logged_;  // Sets mostly agree, and then share a scan.
  std::vector<Job> jobs_;
};

}  // namespace millrace::window
