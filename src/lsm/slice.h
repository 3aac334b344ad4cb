// Rows in memory, in the order of their log positions: first the committed ones, then the staged.
#pragma once

#include "column/builder.h"
#include "lsm/identity_set.h"
#include "lsm/manifest.h"

namespace millrace::lsm {

// Says that the rows before `end` were logged at `position` or earlier.
struct Mark {
  Position position;
  uint64_t end;
};

// A slice's committed rows. Immutable.
struct SliceView {
  TimeRange time;  // Covers them.
  bool stray = false;
  // Borrowed from `storage`, since sharing each of a slice's buffers would make a snapshot dear.
  Batch borrowed;
  Bytes marks;
  std::shared_ptr<const void> storage;

  size_t size() const { return borrowed.rows; }
  // These share the storage.
  Column column(uint32_t column, size_t first_row = 0) const;
  Batch batch() const;

  // The first row that was logged after `position`.
  size_t first_after(Position position) const;
  Position position_of(size_t row) const;
};

class Slice {
 public:
  Slice(TimeRange time, std::span<const Type> types) : time_(time), columns_(types) {}

  TimeRange time() const { return time_; }
  size_t size() const { return size_; }
  size_t committed() const { return committed_; }
  Position first_position() const { return marks().front().position; }
  Position last_position() const { return last_position_; }
  // The tree's last commit before the first of these rows was committed, or an earlier one.
  const Commit& preceding() const { return preceding_; }
  size_t memory_bytes() const { return memory_bytes_ + identity_.memory_bytes(); }

  // `rows` ascend. Once the slice has grown a little, it makes room for `expected_rows` in one step.
  void append(Position position, const Batch& batch, RowSpan rows, size_t expected_rows);

  void commit(Position position, const Commit& preceding);
  void discard_staged();
  void add_column(Type type);
  // Keeps `rows`, which ascend and lie before `rest`, and everything from `rest` on.
  void retain(Rows rows, size_t rest, std::span<const Type> types, const Commit& preceding);

  SliceView view() const;
  // With the staged rows. Valid until the next change.
  Batch all_rows() const { return columns_.borrow(); }

  // Holds every row, with room for `more`. The caller enters the rows that it then appends.
  IdentitySet& identity(std::span<const uint32_t> key, size_t more, size_t expected_rows);
  void note_entered(size_t rows) { entered_ += rows; }

  // Of the stray rows in this slice's time. Dropped with the identity set.
  std::optional<TagFilter> stray_filter;
  Instant touched;

 private:
  std::span<Mark> marks() const;
  void mark(Position position, size_t end);

  void after_change();
  void after_removal();

  TimeRange time_;
  BatchBuilder columns_;
  size_t size_ = 0;
  size_t committed_ = 0;
  Position last_position_ = 0;
  size_t memory_bytes_ = 0;
  Buffer marks_;
  mutable std::shared_ptr<const void> storage_;  // For views. Dropped when a buffer moves.
  size_t committed_marks_ = 0;
  Commit preceding_;
  IdentitySet identity_;
  size_t entered_ = 0;
};

}  // namespace millrace::lsm
