// What flushes and merges do about tombstones.
//
// A flush leaves out the rows in memory that are hidden, and saves the tombstones in components of their own.
// A merge leaves out the hidden rows of its inputs. A tombstone goes once every component of its time has
// applied it, unless it must remember a deleted key.
// It goes at once if an erasure rule covers it. Those of a wholly erased key's later times go once a sweep
// has taken their rows out of every component: `swept` is the position of that sweep, or else zero.
#pragma once

#include "lsm/background/merge.h"
#include "lsm/read/tombstone_reader.h"

namespace millrace::lsm {

// Whether a checkpoint may leave the slice's rows to the log. Its tombstones are then carried. It may not if
// they can have hidden a row of a component: if the log is lost, the files would have neither that row nor
// the one that replaced it. The strays of the period need no such care, since they share its slice's fate.
bool can_stay_unsaved(const Slice& slice, const Components& records, const TombstoneView& tombstones);

// Fills in SliceView::dropped, and returns how many those are.
size_t drop_hidden(SliceView& slice, const std::shared_ptr<const TombstoneView>& tombstones,
                   const Shape& shape);

// Which tombstones a tree with these components of records still needs.
class NeededTombstones {
 public:
  NeededTombstones(const Components& records, Timestamp cutoff);

  // False if it needs none of a component's.
  bool any_of(const ComponentInfo& tombstones) const;
  // Of some whose times are within `extent`, in order.
  Rows others_among(const TombstoneRun& run, TimeRange extent = {}) const;

 private:
  // Every component of that time has applied the tombstones through this.
  Position applied_within(TimeRange time) const;

  std::vector<std::pair<TimeRange, Position>> applied_;
  Timestamp cutoff_;
};

// What a flush does with the tombstones in memory.
struct TombstoneSplit {
  Batch carried;
  Batch replaced;  // Each of these is to be a component.
  Batch deleted;
};

// It carries those whose keys may have a row that stays in memory, and the other needed ones too if they are
// at most `few`. `carried_strays` are rows of `strays`.
TombstoneSplit split_tombstones(const TombstoneView& tombstones, std::span<const UnsavedSlice> unsaved,
                                const SliceView& strays, RowSpan carried_strays, const Shape& shape,
                                const NeededTombstones& needed, Position swept, size_t few);

// For a merge of tombstones.
Merge::Dropped unneeded_tombstones(NeededTombstones needed, Position swept, const Checkpoint& checkpoint,
                                   Shape records);
// For a merge of records. It applies only the tombstones that are saved, with the rows that replace them.
Merge::Dropped hidden_rows(const Checkpoint& checkpoint, std::shared_ptr<const Components> stored);

// Whether a scan of the component must go through so many tombstones that it is worth writing again.
bool has_many_tombstones(const ComponentInfo& records, const Components& tombstones);

}  // namespace millrace::lsm
