// Rows in memory, in the order of their log positions: first the committed ones, then the staged.
#pragma once

#include "lsm/memory/identity_set.h"
#include "lsm/memory/packed_rows.h"
#include "lsm/rows/manifest.h"

namespace millrace::lsm {

// Says that the rows before `end` were logged at `position` or earlier.
struct Mark {
  Position position;
  uint64_t end;
};

// A slice's committed rows. Immutable.
struct SliceView {
  TimeRange time;  // Covers them.
  PackedRows::View rows;
  Bytes marks;
  size_t memory_bytes = 0;
  // The numbers of those that tombstones hide, in no order, if the slice knows them all.
  std::optional<Bytes> hidden;
  Rows dropped;  // For a flush to fill in: those that it leaves out, in order.

  size_t size() const { return rows.size(); }
  bool has_strays() const { return time == TimeRange{}; }
  // The first row that was logged after `position`.
  size_t first_after(Position position) const;
  Position position_of(size_t row) const;
};

// Rows are first announced, which is cheap, and their values are filled in later, many at a time.
class Slice {
 public:
  // `expected_rows` sizes the identity set, once the slice looks like reaching it.
  Slice(TimeRange time, std::span<const Type> types, size_t chunk_rows, size_t expected_rows)
      : time_(time), expected_rows_(expected_rows), rows_(types, chunk_rows) {}

  TimeRange time() const { return time_; }
  // Those that have been filled in, staged or not.
  const PackedRows& rows() const { return rows_; }
  size_t size() const { return size_; }
  size_t committed() const { return committed_; }
  Position first_position() const { return marks().front().position; }
  Position last_position() const { return last_position_; }
  Position position_of(size_t row) const;
  // The tree's last commit before the first of these rows was committed, or an earlier one.
  const Commit& preceding() const { return preceding_; }
  size_t memory_bytes() const;

  // Stages rows of the tree's WaitingFrames, which the caller has entered in the identity set.
  void announce(Position position, RowSpan waiting_rows);
  // Those of them that are yet to be filled in.
  RowSpan awaited() const { return awaited_; }
  // Given all the waiting rows.
  void fill(const Batch& waiting);
  // Stages rows unchecked. None may be awaited. It drops the identity set.
  void append(Position position, const Batch& batch, RowSpan rows);
  // Notes that a tombstone which is staged under `position` hides an earlier row. That spares scans the
  // hashing of all keys, for as long as every row has been announced and every such tombstone noted.
  void hide(Position position, uint32_t row);
  bool knows_hidden() const { return knows_hidden_; }
  void forget_hidden();
  void commit(Position position, const Commit& preceding);
  // Packs the rows that are both filled in and committed.
  void pack() { rows_.settle(std::min(committed_, rows_.size())); }
  void add_column(Type type) { rows_.add_column(type); }

  // Null until it is built. It then holds every row, and as kElsewhere the strays of the slice's period.
  IdentitySet* identity() { return identity_ ? &*identity_ : nullptr; }
  bool has_identity_for(size_t more) const {
    return identity_ && identity_->has_room_for(size_ + more) && !identity_->is_crowded();
  }

  // These need every row to have been filled in.
  void build_identity(const Shape& shape, const Slice& strays, size_t more);
  void discard_staged();
  // Keeps `rows`, which ascend and lie before `rest`, and everything from `rest` on.
  void retain(Rows rows, size_t rest, const Commit& preceding);
  // Takes in the rows of `other` from `first` on, each at its position.
  void absorb(const Slice& other, size_t first);
  SliceView view() const;

  // Call when it has been given `rows` more. Fewer than `trickle` at a time do not count as filling it.
  void touch(size_t rows, size_t trickle, Instant now) {
    touched = now;
    trickled_ += rows;
    if (trickled_ < trickle) return;
    trickled_ = 0;
    filled = now;
  }

  Instant touched;
  Instant filled;

 private:
  std::span<Mark> marks() const;
  void mark(Position position, size_t rows);
  void after_removal();

  TimeRange time_;
  size_t size_ = 0;
  size_t committed_ = 0;
  size_t trickled_ = 0;  // Since `filled`.
  Position last_position_ = 0;
  Buffer marks_;
  size_t committed_marks_ = 0;
  Rows awaited_;
  bool knows_hidden_ = true;
  Buffer hidden_;  // Committed.
  std::vector<std::pair<Position, uint32_t>> staged_hidden_;
  std::optional<IdentitySet> identity_;
  size_t expected_rows_;
  PackedRows rows_;
  Commit preceding_;
};

}  // namespace millrace::lsm
