// Reads stored records once for any number of pane sets.
#pragma once

#include <array>
#include <deque>

#include "expr/batch_cutter.h"
#include "lsm/snapshot.h"
#include "window/panes/change_cursor.h"
#include "window/panes/filler.h"
#include "window/panes/pool.h"

namespace millrace::window {

// One pass over some records. Use it, and its fillers, on one thread at a time.
class Scan {
 public:
  // A filler's processor time for a record. What several compute falls to whichever comes first, so it is
  // timed both ways round: `least` is its own, and `most` may have what it shares.
  struct Cost {
    std::chrono::nanoseconds least{};
    std::chrono::nanoseconds most{};
    uint64_t work = 0;  // As in Filler.
  };
  using Costs = std::map<const Filler*, Cost>;

  // Adds the records within `time` to `fillers`, which may have others already. See Filler for `is_limited`.
  Scan(std::vector<std::shared_ptr<Filler>> fillers, TimeRange time, uint32_t event_time, bool is_limited);

  // Adds a partition's records that were logged after `position`. Zero is before every record.
  void read(const lsm::Snapshot& records, uint64_t position);
  const lsm::ScanSpec& spec() const { return spec_; }
  void read(std::unique_ptr<lsm::Cursor> cursor) { cursors_.push_back(std::move(cursor)); }
  void read(std::shared_ptr<const LoggedRows> rows) {
    cursors_.push_back(scan(std::move(rows), spec_, event_time_));
  }

  // Works for a few milliseconds, or until the fillers have grown by `bytes`. False once it is done.
  bool step(size_t bytes);
  // Gives no more records to one of the fillers.
  void leave_out(const Filler& filler);

  // Has the next records timed, unless some are being.
  void begin_timing();
  // Nothing until there have been enough.
  std::optional<Costs> end_timing();

  // That its steps have taken since the last call, by filler.
  std::vector<Duration> take_processor_times();
  uint64_t records_added() const { return records_added_; }
  uint64_t records_read() const { return records_read_; }
  // Apart from the fillers'.
  size_t memory_bytes() const { return sheet_.memory_bytes() + (pool_ ? pool_->memory_bytes() : 0); }

 private:
  // Records that have been read, and not yet added.
  struct Waiting {
    Batch batch;
    TimeRange extent;
    size_t rows_at_once;  // For the sake of memory.
    bool is_cut = rows_at_once < batch.rows;
  };

  // Each array has the two ways round.
  struct Timing {
    struct Spent {
      std::array<Duration, 2> time{};
      uint64_t work = 0;
    };

    bool is_done() const;

    std::array<size_t, 2> rows{};
    std::map<const Filler*, Spent> spent;
  };

  uint64_t work() const;
  size_t filled_bytes() const;
  size_t rows_worth_a_step() const;
  void add_timed(TimeRange extent);
  void add_some_waiting();
  bool take_step(size_t bytes);
  // False once every record has been added.
  bool add_batch();

  std::vector<std::shared_ptr<Filler>> fillers_;
  uint32_t event_time_;
  bool is_limited_;
  lsm::ScanSpec spec_;
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;
  std::optional<Pool> pool_;  // Only for several fillers.
  expr::BatchCutter cutter_;
  std::deque<Waiting> waiting_;
  expr::Worksheet sheet_;
  uint64_t records_read_ = 0;
  std::optional<Timing> timing_;
  Duration processor_time_{};
  uint64_t records_added_ = 0;
  // By filler. The thread's own clock is too dear to read for each, so its time is divided as these are.
  std::vector<std::chrono::nanoseconds> elapsed_;
};

}  // namespace millrace::window
