// Reading a tree, away from the event loop.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "column/field_pick.h"
#include "lsm/rows/shape.h"

namespace millrace::lsm {

struct SummarySpec;

// Says that only rows whose `column` is not NULL and is within [low, high] are of interest.
struct Bound {
  uint32_t column;
  // One row each, of the column's type. Unbounded if missing.
  std::optional<Column> low;
  std::optional<Column> high;
  // If it has any, only these values are of interest. They are sorted.
  std::optional<Column> among;
};

struct ScanSpec {
  // Exact.
  TimeRange time;
  // The columns of each batch, in this order. May be empty, for counting.
  std::vector<uint32_t> columns;
  // Hints that let a scan skip work: rows outside them may still be returned.
  std::vector<Bound> bounds;
  // Exact: only rows that were logged after this position. See Snapshot::can_scan_after.
  std::optional<Position> after;
  // Exact, by place in `columns`: a field of that jsonb column, in its stead.
  std::map<uint32_t, FieldPick> fields;
};

// Reads one part of a snapshot, which it keeps alive. Use it on one thread at a time.
class Cursor {
 public:
  virtual ~Cursor() = default;

  // Covers the event time of every row that it returns.
  virtual TimeRange extent() const = 0;

  // One short step, which may read the disk. Nothing at the end; before that, a batch may have no rows. Rows
  // come in no promised order. Throws kIo, or kDamaged, of which the tree's owner is told too.
  virtual std::optional<Batch> next() = 0;
  // One more hint for the rest of the scan, in place of the last one given here.
  virtual void narrow(Bound /*bound*/) {}

  // Whether it may have summaries by key and hour. Any component has some of its whole pages.
  virtual bool has_summary() const { return false; }
  // As next(), but gives summary rows, whose records next() then leaves out. Whoever wants them takes them
  // all first, with the same spec.
  virtual std::optional<Batch> next_summaries(const SummarySpec& /*spec*/) { return std::nullopt; }
};

// The committed rows of a tree at one position. Immutable, cheap to copy, and safe on any thread. It pins
// the memory and files that it needs, even if the tree is destroyed.
class Snapshot {
 public:
  struct State;

  // Has no rows.
  Snapshot();
  explicit Snapshot(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  const State& state() const { return *state_; }  // For this layer alone.
  Position position() const;
  // Counts the tree's flushes. See AdmitRules::searched.
  uint64_t generation() const;
  // Covers the event time of every row in `within`. Nothing if there is surely none.
  std::optional<TimeRange> extent(TimeRange within = {}) const;

  // False once some rows in `time` that were logged after `position` may have left memory, or any may have
  // been hidden since.
  bool can_scan_after(Position position, TimeRange time) const;
  // Rises whenever a row in `time` is hidden, and perhaps for others. Zero until then. The same on every
  // replica.
  uint64_t last_tombstone(TimeRange time) const;

  // Cursors that between them return each selected row once, and may run side by side. They are ordered by
  // their earliest event time. This call does no I/O. Columns that the tree does not have yet are an error
  // (kUnavailable).
  std::vector<std::unique_ptr<Cursor>> scan(const ScanSpec& spec) const;

  // Searches the disk, and only the disk, for the keys of some rows. Throws as Cursor::next does.
  std::vector<Finding> find(const Probe& probe) const;

 private:
  std::shared_ptr<const State> state_;
};

}  // namespace millrace::lsm
