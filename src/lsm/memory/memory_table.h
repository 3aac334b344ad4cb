// The rows of a tree that are not yet in components.
//
// A busy period of event time has a slice to itself. All other rows (a sparse stream, a load of history, a
// wrong clock) share one slice of strays. From the position of its first row on, a period's slice takes every
// row of that period, so a Checkpoint can describe it by those two facts alone.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "lsm/memory/admission.h"
#include "lsm/memory/recent_tombstones.h"
#include "lsm/rows/tuning.h"

namespace millrace::lsm {

class MemoryTable {
 public:
  using Slices = std::vector<std::unique_ptr<Slice>>;

  MemoryTable(Shape shape, const Tuning& tuning);

  const Shape& shape() const { return shape_; }
  void widen(std::span<const Type> types);
  void set_same_record(SameRecord same_record) { shape_.same_record = std::move(same_record); }

  // In order of time.
  const Slices& slices() const { return slices_; }
  const Slice& strays() const { return strays_; }
  RecentTombstones& tombstones() { return tombstones_; }
  const RecentTombstones& tombstones() const { return tombstones_; }
  size_t memory_bytes() const;
  size_t committed_rows() const;
  std::vector<SliceView> views();
  // Gives the slices the values of all their rows. Call it before viewing one of them.
  void fill_slices();

  // Otherwise admit() builds those that it needs.
  void build_identities();
  // A little before admit().
  void prefetch_slices() const;
  // Corrects the verdicts of rows whose key is held, stages those that remain kInserted, and returns them as
  // they are to be logged.
  Bytes admit(Position position, Offered& offered, Instant now);
  struct LookedUp {
    Rows for_disk;               // The rows whose findings it may add to.
    Position last_position = 0;  // Of the rows that were found.
  };
  // Brings the findings up to date with what is in memory, staged or not. `hashes` are the rows'
  // identity_hashes().
  LookedUp look_up(const Probe& probe, std::span<const uint32_t> hashes, std::span<Finding> findings);
  // Stages tombstones. `hidden` is as in LoggedRows.
  void hide(Position position, const Batch& hidden);
  // Stages a leader's rows unchecked. They wait for the slices, as admitted ones do.
  void add(Position position, const Batch& batch, Instant now);
  // The rest are as in Tree. `rows` ascend.
  void append(Position position, const Batch& batch, RowSpan rows, Instant now);
  void commit(Position position, const Commit& preceding);
  void discard_staged();

  // Adds rows that are committed, but whose positions are not known.
  void restore_strays(const Batch& batch);
  // After a flush as of `flushed_at`: drops the first `rows` rows of the slice for `time`. If that
  // `is_settled` and few others have come meanwhile, those become strays.
  void release(TimeRange time, size_t rows, const Commit& flushed_at, bool is_settled);
  // Drops the first `rows` strays, except those in `carried`.
  void release_strays(size_t rows, Rows carried);

 private:
  Slice* slice_at(Timestamp time) const;
  // `verdicts` is empty if every row is to be inserted.
  std::vector<Route> route(Position position, std::span<const int64_t> times, RowSpan rows,
                           std::span<const Verdict> verdicts);
  std::vector<Route> split(std::span<const int64_t> times, RowSpan rows);
  void count_strays(std::span<const int64_t> times, RowSpan rows, std::span<const Verdict> verdicts);
  bool open_ripe_slices();
  void touch(const Route& route, Instant now) const;
  void ensure_identity(Slice& slice, size_t more);
  std::optional<uint32_t> last_with_key(Slice& slice, const Batch& keys, size_t row, uint32_t hash,
                                        BorrowedRow& scratch);

  Shape shape_;
  std::vector<uint32_t> order_ = shape_.order();
  size_t row_bytes_;  // What a waiting row will take as it is filled in.
  Tuning tuning_;     // A copy, since a worker may fill a table that outlives its tree.
  Slices slices_;
  WaitingFrames waiting_;
  boost::unordered_flat_map<int64_t, uint32_t> stray_counts_;  // By period, lately.
  std::vector<Timestamp> ripe_;                                // Periods that have earned a slice.
  Slice strays_;
  RecentTombstones tombstones_;
};

}  // namespace millrace::lsm
