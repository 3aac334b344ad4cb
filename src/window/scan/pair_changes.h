// Turns changes of records into changes of pairs.
//
// A record that comes or goes alters two pairs at most: its own, and its successor's. The snapshot gives the
// unchanged neighbours of each changed record. Undoing the changes among those, from the last to the first,
// then gives every pair that came or went. A logged record keeps the dimensions that it was logged with.
#pragma once

#include "column/builder.h"
#include "expr/group_table.h"
#include "lsm/parts.h"
#include "partition/routing/snapshot.h"
#include "window/scan/change_cursor.h"
#include "window/scan/pair_columns.h"

namespace millrace::window {

// All that has changed between some panes and a leader's snapshots, apart from the marked times.
struct SeriesChanges {
  // The wanted changes, and any later ones, which must be undone first. They are as for cancel_out().
  std::shared_ptr<const LoggedRows> added;
  std::shared_ptr<const LoggedRows> removed;
  LoggedRows added_later;
  LoggedRows removed_later;
  // Whether a pair that came and went is left out. A saved window may have been computed in between, and then
  // its saver must hear of that pair's group.
  bool is_net = true;
};

// For one partition. Use it on one thread at a time.
class PairChanges {
 public:
  struct Terms {
    PairColumns columns;
    Duration reach;
    TimeRange time;        // Of the wanted pairs' records.
    size_t rows_per_seek;  // As in Tuning.
  };

  // Some pairs whose records join the same dimensions.
  struct Run {
    partition::Dimensions dimensions;
    Rows records;
    Rows predecessors;
  };

  // One for each of `views`.
  static std::vector<std::shared_ptr<PairChanges>> of(const SeriesChanges& changes, const Terms& terms,
                                                      const partition::TableDef& table,
                                                      std::span<const partition::Snapshot> views);

  PairChanges(Terms terms, const partition::Snapshot& view, bool is_net);

  // Works for a few milliseconds. False once it is done.
  bool step();
  size_t memory_bytes() const;
  uint64_t records_read() const { return records_read_; }

  // Once it is done, these are safe on any thread.
  std::span<const Run> runs(bool removed) const { return runs_[removed ? 1 : 0]; }
  // `spec` may have the previous record's columns.
  std::unique_ptr<lsm::Cursor> scan(const Run& run, const lsm::ScanSpec& spec) const;

 private:
  static constexpr uint32_t kNone = 0;  // The row that is all NULL.

  // A record came or went.
  struct Event {
    uint32_t series = 0;
    uint32_t row = 0;
    uint64_t count;  // Of its entry.
    bool adds;
    bool is_wanted;
  };

  // The nearest unchanged record that has been found on one side. Until then, `time` is just too far.
  struct Neighbour {
    int64_t time;
    uint32_t row = kNone;
  };

  // A series and time that has changed. Its neighbours are sought no further than the next such points.
  struct Point {
    uint32_t series;
    int64_t time;
    Neighbour before;
    Neighbour after;
  };

  // What a part is read for. A series' changes alter no wanted pair if it has an unchanged record between
  // them and the wanted time. That is their shield.
  enum class Goal : uint8_t { kShield, kSuccessor, kPredecessor };

  // `dimensions` is null if none are joined.
  void add_events(const Batch& records, RowSpan rows, Event like, const partition::Dimensions* dimensions);
  void plan();
  bool open_next_part();
  void note_neighbours(const Batch& records);
  std::span<Point> points_of(uint32_t series);
  void undo_all();
  void undo(std::span<const Event> events, std::span<const int64_t> times);

  Terms terms_;
  lsm::Snapshot stored_;
  bool is_net_;
  BatchBuilder rows_;  // The logged records, and then their neighbours.
  std::vector<Event> events_;
  Rows dimensions_of_;  // For each logged row, a place in `dimensions_`. The snapshot's are the first.
  std::vector<partition::Dimensions> dimensions_;

  expr::GroupTable series_;
  std::vector<lsm::Bound> bounds_of_all_;
  std::vector<Point> points_;  // In order.
  Rows first_points_;          // By series, and one more.
  std::vector<lsm::Part> parts_;
  std::vector<std::vector<bool>> is_read_;       // By part and series. Empty if it has been read for none.
  std::vector<std::pair<size_t, Goal>> visits_;  // To parts. The last comes next.
  CursorChain cursors_;
  bool is_planned_ = false;
  uint64_t records_read_ = 0;

  std::array<std::vector<Run>, 2> runs_;
  Batch found_;  // `rows_`, once it is done.
};

}  // namespace millrace::window
