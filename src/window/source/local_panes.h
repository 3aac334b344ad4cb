// One pane set's panes over some partitions that this node leads. It does no I/O.
//
//        begin          sealed_through                 known_until
//          │ sealed: whole │ open: the records up to `positions` │ not read yet
//
// New records go into a filler. When a merger asks, the filler is emptied into numbered *parts*, which never
// change, so asking twice costs no scan, and a merger that shows a Receipt gets only the parts that it lacks.
// Whenever a part is withdrawn a new *series* begins, and older receipts are void.
//
// Each scan also empties the panes that are soon to be sealed. So a seal seldom needs the filler, and can
// *overtake* the scan that has it: it reads its own time's new records, and the scan's are thrown away.
//
// While open records keep being corrected or joined to other rows, it holds on to the snapshots that it last
// read, so that the parts can be *mended*.
//
// Sealed parts stay as they were sealed. Deltas brings an answer up to date with the changes since.
#pragma once

#include <deque>

#include "window/source/deltas.h"
#include "window/source/mending.h"

namespace millrace::window {

class LocalPanes {
 public:
  // A change in two steps: plan_...() says what is to be read, and finish() takes it in.
  struct Update {
    // To be done once the passes have run and the filler is emptied. The update must then stay in place.
    std::vector<Mending> take_mendings();

    bool is_seal = false;
    bool only_adds = false;  // Its one pass goes into the filler.
    std::vector<Pass> passes;
    // If there is one, it is to be emptied through `emptied_through` into `emptied`, after the passes.
    std::shared_ptr<Filler> filler;
    Timestamp emptied_through;
    std::vector<SplitPane> emptied;

    TimeRange read_again{kEndOfTime, kEndOfTime};
    TimeRange replaced{kEndOfTime, kEndOfTime};  // The passes give all its panes, read again or mended.
    std::map<size_t, Mending> mendings;          // By pass.
    bool finds_changes = false;                  // Of records that are still in memory.
    SharedContents contents;
    Timestamp sealed_through;
    Timestamp known_until;
    Positions positions;
    ChangePositions read_at;  // A refresh has these only if the set joins.
    Positions dimension_changes;
    uint64_t corrections = 0;
  };

  enum class Refresh : uint8_t {
    kFill,    // Reads the new records of the time that is known.
    kAnswer,  // Reads all records, and makes parts of them.
  };

  LocalPanes(SharedPaneSet set, SharedCompiledPaneSet compiled_set, uint32_t shard_count,
             std::span<const partition::PartitionId> partitions, Timestamp begin, uint64_t series);

  const std::vector<partition::PartitionId>& partitions() const { return partitions_; }
  const PaneSet& set() const { return *set_; }
  uint32_t shard_count() const { return shard_count_; }
  Timestamp begin() const { return begin_; }
  Timestamp sealed_through() const { return sealed_through_; }
  bool knows_all() const { return known_until_ == kEndOfTime; }
  // Whether it has panes, or can get them, that begin and end where `range` does.
  bool can_serve(TimeRange range) const;
  // Whether `time` is just past its seal, and a refresh would leave no pane across it.
  bool can_keep_open_before(Timestamp time) const;
  // Whether it has records that these views lack, so that it cannot be updated from them.
  bool is_ahead_of(std::span<const partition::Snapshot> views) const;

  // Whether its parts have every record of these views.
  bool has_parts_of(std::span<const partition::Snapshot> views) const;
  // Whether its parts of `range` were all read under the dimensions of these views.
  bool joins_as(std::span<const partition::Snapshot> views, TimeRange range) const;
  // Where the partitions were when its open parts were last read, if the set joins.
  const ChangePositions& refreshed_at() const { return refreshed_at_; }
  // Whether it would have to replace open panes, as it did the last time. A fill is then not worth that,
  // since the next answer is likely to need it too.
  bool keeps_changing(std::span<const partition::Snapshot> views) const;

  // Whether a seal may run beside an update that only adds. It must then finish first.
  bool can_overtake(TimeRange range) const;
  // `views` have logged a seal of the range's end.
  Update plan_seal(TimeRange range, std::span<const partition::Snapshot> views, Priority priority);
  // `event_time` is where the feeds are.
  Update plan_refresh(Refresh kind, std::span<const partition::Snapshot> views, Timestamp event_time);
  // False if one of its passes was too much. The open panes are then forgotten.
  bool finish(Update update);

  PanesFound answer(const PanesWanted& wanted, uint32_t shard) const;
  // When the parts of `range` were sealed.
  std::vector<SealedAt> sealed_within(TimeRange range) const;

  // Takes in the panes of other partitions, so that new records of all go into one filler.
  bool can_unite_with(const LocalPanes& other) const;
  void unite_with(const LocalPanes& other, uint64_t series);

  // Nobody is going to ask for the panes before `time` again.
  void forget_before(Timestamp time);
  void forget_open() { forget_from(sealed_through_); }
  void forget_snapshots() { contents_ = nullptr; }
  // Forgets the newer half of the open panes.
  void shrink();

  size_t memory_bytes() const { return parts_bytes_ + filler_bytes_; }
  // Whether the last parts that it made had so many cells that other sets should not wait for it.
  bool is_large() const { return is_large_; }

 private:
  struct Part {
    uint64_t number;
    SplitPane pane;

    TimeRange range() const { return pane[0].range; }
  };

  std::optional<Timestamp> part_across(Timestamp time) const;
  bool is_cut_at(Timestamp time) const;
  Positions dimension_changes_in(std::span<const partition::Snapshot> views) const;
  uint64_t corrections_in(std::span<const partition::Snapshot> views) const;
  using Test = std::function<bool(const partition::Snapshot& view, uint64_t position, TimeRange time)>;
  TimeRange failing_within(TimeRange range, std::span<const partition::Snapshot> views,
                           const Test& test) const;
  TimeRange outdated_within(TimeRange range, std::span<const partition::Snapshot> views) const;
  void plan_pass(Update& update, TimeRange range, bool is_whole, const std::vector<TimeRange>& fine) const;
  void plan_known(Update& update, TimeRange range, std::span<const partition::Snapshot> views,
                  const std::vector<TimeRange>& fine) const;
  void add_parts(std::vector<SplitPane> panes);
  void erase_parts(TimeRange range);
  void forget_from(Timestamp time);

  SharedPaneSet set_;
  SharedCompiledPaneSet compiled_set_;
  uint32_t shard_count_;
  std::vector<partition::PartitionId> partitions_;

  Timestamp begin_;
  Timestamp sealed_through_;
  Timestamp known_until_;
  Positions positions_;
  Positions dimension_changes_;  // As in SealedAt, for the open parts.
  ChangePositions refreshed_at_;
  uint64_t corrections_ = 0;     // As in Receipt.
  std::vector<SealedAt> seals_;  // From begin_ to sealed_through_, for each partition.
  // Only while knows_all(). What it has before sealed_through_ is counted already.
  std::shared_ptr<Filler> filler_;
  Timestamp emptied_through_;  // It has no pane that ends by this, apart from what a running scan has added.
  Timestamp seal_at_last_scan_ = kBeginningOfTime;
  std::deque<Part> parts_;
  uint64_t series_;
  uint64_t parts_made_ = 0;
  size_t parts_bytes_ = 0;
  size_t filler_bytes_ = 0;
  bool is_large_ = false;
  bool has_replaced_ = false;  // In its last refresh.
  SharedContents contents_;    // At positions_. It may be null.
  int refreshes_to_keep_contents_ = 0;
};

}  // namespace millrace::window
