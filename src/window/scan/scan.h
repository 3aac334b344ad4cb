// Reads stored records once for any number of pane sets.
#pragma once

#include "lsm/snapshot.h"
#include "window/scan/change_cursor.h"
#include "window/scan/schedule.h"
#include "window/scan/summary_scan.h"

namespace millrace::window {

// One pass over some records. Use it, and its fillers, on one thread at a time.
class Scan {
 public:
  // What a filler has cost so far. What several compute falls to whichever comes first, so it is timed both
  // ways round: `least` is its own, and `most` may have what it shares.
  struct Cost {
    std::chrono::nanoseconds least{};  // For a record.
    std::chrono::nanoseconds most{};
    std::chrono::nanoseconds total{};  // With an even share of reading, sorting and planning.
    uint64_t work = 0;                 // As in Filler.
    uint64_t records = 0;              // That it was for.
  };

  // Adds the records within `time` to `fillers`, which may have others already. See Filler::Page for
  // `is_limited`. The more `bytes` it may take for itself, the more records it sorts at once, and the less
  // each costs.
  Scan(std::vector<std::shared_ptr<Filler>> fillers, TimeRange time, uint32_t event_time, bool is_limited,
       size_t bytes);

  // Lets summaries stand for the stored records that are added from now on.
  void use_summaries(std::shared_ptr<const catalog::State> catalog) { catalog_ = std::move(catalog); }
  // Adds a partition's records that were logged after `position`. Zero is before every record.
  void read(const lsm::Snapshot& records, const partition::Dimensions& dimensions, uint64_t position);
  const lsm::ScanSpec& spec() const { return spec_; }
  // The cursor follows spec().
  void read(std::unique_ptr<lsm::Cursor> cursor, const partition::Dimensions& dimensions = {}) {
    cursors_.push_back(widener_.widen(std::move(cursor), dimensions));
  }
  void read(std::shared_ptr<const LoggedRows> rows) {
    cursors_.push_back(scan(std::move(rows), spec_.time, event_time_, widener_));
  }

  // Works for a few milliseconds, or until it and the fillers have grown by `bytes`. False once it is done.
  bool step(size_t bytes);
  // These take a filler's place among those that it was given.
  void leave_out(size_t filler) { members_[filler].filler = nullptr; }
  Cost cost_of(size_t filler) const;

  // That its steps have taken.
  Duration processor_time() const { return processor_time_; }
  uint64_t records_read() const { return records_read_; }
  uint64_t summaries_read() const { return summaries_ ? summaries_->rows_read() : 0; }
  // Apart from the fillers'.
  size_t memory_bytes() const { return cursor_bytes_ + waiting_bytes_ + schedule_.memory_bytes(); }
  // For a cursor that holds much, to say so while it is read.
  size_t& cursor_bytes() { return cursor_bytes_; }

 private:
  // One of `cursors_` whose summaries have yet to be read.
  struct Summarized {
    size_t place;
    lsm::Cursor* stored;
    partition::Dimensions dimensions;
  };

  bool take_step(size_t bytes);
  bool read_summaries();
  void read_batch();
  void sort_waiting();

  std::vector<Member> members_;
  uint32_t event_time_;
  Widener widener_;
  lsm::ScanSpec spec_;
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;
  size_t cursor_bytes_ = 0;
  uint64_t records_read_ = 0;

  bool is_limited_;
  std::shared_ptr<const catalog::State> catalog_;
  std::vector<Summarized> summarized_;
  std::optional<SummaryScan> summaries_;  // Once a cursor has any.

  // Records that have been read, and not yet sorted.
  std::vector<Batch> waiting_;
  TimeRange waiting_extent_;
  size_t waiting_bytes_ = 0;
  size_t waiting_bytes_max_;

  Schedule schedule_;
  Duration processor_time_{};
  std::chrono::nanoseconds elapsed_time_{};  // In those steps.
  std::chrono::nanoseconds tasks_time_{};    // Of that.
};

}  // namespace millrace::window
