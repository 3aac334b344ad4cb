// Spreads a node's merges over time.
//
// A bucket closes in all of a table's partitions at once. At full speed their merges would take the disks,
// the links and the processors from the log for as long as they last.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace millrace::lsm {

// Merges take rows a few times as fast as flushes have lately given them.
class MergePace {
 public:
  void note_flushed(uint64_t rows) { lately_flushed_rows_ += rows; }
  void let_pass(Duration time) { lately_flushed_rows_ *= 1 - 1.0 * time / kMemory; }
  void set_behind(bool behind) { lead_ = behind ? 2 * kLead : kLead; }

  // How many merges it takes to keep the pace.
  size_t merges_needed() const { return 1 + static_cast<size_t>(rows_per_second() / kRowsPerMergeSecond); }

  // How long a merge is to wait after a step of that many rows.
  Duration pause_after(uint64_t rows, Instant now) {
    due_ =
        std::max(due_, now - kSlack) + std::chrono::duration_cast<Duration>(1s * (rows / rows_per_second()));
    return due_ - now;
  }

 private:
  static constexpr Duration kMemory = 30s;
  static constexpr Duration kSlack = 50ms;  // Time that was not used is kept for no longer.
  static constexpr double kLead = 4;
  static constexpr double kRowsPerSecondMin = 1e6;
  static constexpr double kRowsPerMergeSecond = 2e6;  // Even on a busy node, with wide rows.

  double rows_per_second() const {
    return std::max(kRowsPerSecondMin, lead_ * lately_flushed_rows_ / (kMemory / 1s));
  }

  double lately_flushed_rows_ = 0;
  double lead_ = kLead;
  Instant due_;
};

}  // namespace millrace::lsm
