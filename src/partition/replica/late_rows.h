// Finds the rows of a log entry that are saved or removed behind the seal, or else behind the read mark.
#pragma once

#include "partition/replica/write.h"
#include "partition/routing/change_log.h"

namespace millrace::partition {

class LateRows {
 public:
  LateRows(Timestamp seal, Timestamp read_mark) : seal_(seal), read_mark_(std::max(seal, read_mark)) {}

  // The part's rows have their outcomes. Its Write must outlive this.
  void add(const Part& part);
  // Both have all the table's columns, and must outlive this.
  void add(const Batch& added, const Batch& removed, uint32_t event_time);
  // Or else, for an entry of its own, the records that a change of a dimension touches, sealed or not.
  // `expired_before` is as in Change.
  void add_rejoined(TableId dimension, const Batch& records, uint32_t event_time, Timestamp expired_before);
  // Likewise, if it may touch any in `times`.
  void add_rejoined(TableId dimension, TimeRange times, Timestamp expired_before);
  // Once at most. Of other erased rows it has only the times. None before `cutoff` counts, and
  // `expired_before` is as in Change.
  void add_erased(Batch removed, uint32_t event_time, std::span<const TimeRange> marked, Timestamp cutoff,
                  Timestamp expired_before);
  // This and the next two leave out the rows between the seal and the read mark.
  bool empty() const { return rows_.empty() && marked_.empty() && !rejoined_; }
  // As Change::holds_from().
  Timestamp earliest() const;

  // Rows before `needed_from` are in no window that has yet to close. They are only marked if they are a bulk
  // load, or if there is no `room_for_older`.
  LoggedChanges logged(uint64_t count, std::span<const Type> types, Timestamp needed_from,
                       bool room_for_older) const;
  // Those rows. They are only marked if they are a load of more than `rows_max`.
  LoggedChanges logged_open(std::span<const Type> types, size_t rows_max) const;

 private:
  struct Row {
    const Write* write;  // Null if it is of a batch.
    uint32_t frame;
    uint32_t number;  // In the frame or the batch.
    Timestamp time;
    const Batch* batch = nullptr;
    bool is_removed = false;
  };

  struct Rejoined {
    TableId dimension;
    std::vector<TimeRange> times;
    std::optional<Batch> sealed;
    uint32_t event_time = 0;
    Batch open;  // With `sealed`.
  };

  void add(const Row& row) { (row.time < seal_ ? rows_ : open_rows_).push_back(row); }
  // Gives `logged` the rows from `kept_from` on, and marks the others.
  static void put(std::span<const Row> rows, std::span<const Type> types, Timestamp kept_from,
                  LoggedChanges& logged);

  LoggedChanges logged_rejoin(uint64_t count, Timestamp kept_from) const;

  Timestamp seal_;
  Timestamp read_mark_;
  std::vector<Row> rows_;
  std::vector<Row> open_rows_;
  std::optional<Rejoined> rejoined_;
  std::shared_ptr<const Batch> erased_;
  std::vector<TimeRange> marked_;
  std::vector<TimeRange> open_marked_;
  Timestamp expired_before_ = kBeginningOfTime;
};

}  // namespace millrace::partition
