// The columns of a *pair*: a record and its predecessor, which is the same series' latest earlier record
// within the reach. A series is a value of the primary key, less the time.
//
// Whatever finds pairs gives them as one wide row, so the widener and the rest of a scan see only columns.
#pragma once

#include "lsm/snapshot.h"
#include "window/scan/compiled_set.h"

namespace millrace::window {

// The predecessor has the table's columns, numbered from here.
inline constexpr uint32_t kFirstPreviousColumn = uint32_t{1} << 20;

// Puts those in the place of each attribute of the previous record, at any depth.
void use_previous_columns(NumberedAttributes& attributes);
// Adds those of either record that a set needs.
void add_pair_columns(const CompiledPaneSet& set, std::set<uint32_t>& columns);

struct PairColumns {
  // `wanted` are of either record. Throws kUnavailable if this node has yet to hear of one.
  PairColumns(const partition::TableDef& table, std::span<const uint32_t> wanted);

  // These take records that have the columns of `read`.
  Batch series_of(const Batch& records) const;
  std::span<const int64_t> times_of(const Batch& records) const {
    return records.columns[series_size].as<int64_t>();
  }

  // Lets a scan skip the blocks that have none of these series.
  std::vector<lsm::Bound> bounds_for(const Batch& series) const;

  Rows read;  // The table's that are needed of a record: its series, its time, and then the others.
  std::vector<Type> types;  // Of those.
  uint32_t series_size;
  Rows of_previous;  // Those that are needed of a predecessor, with its time first.
};

// Where each of `columns` is in `all`.
Rows places_in(std::span<const uint32_t> all, std::span<const uint32_t> columns);

// Reads some cursors to their ends, one after the other.
class CursorChain {
 public:
  CursorChain() = default;
  explicit CursorChain(std::vector<std::unique_ptr<lsm::Cursor>> cursors) : cursors_(std::move(cursors)) {}

  // As lsm::Cursor::next(). It passes over the cursors that begin at `before` or later.
  std::optional<Batch> next(Timestamp before = kEndOfTime);

 private:
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;
  size_t next_ = 0;
};

}  // namespace millrace::window
