// Which readings the cluster said it saved.
#pragma once

#include <atomic>
#include <set>
#include <span>

#include "grid/check/findings.h"
#include "grid/workload/delivery.h"
#include "partition/table/table.h"

namespace millrace::grid {

// A meter's clock decides what should become of its readings, so only the surprises are stored, and each is a
// finding. That lets one machine check windows over records that others sent.
class Ledger {
 public:
  Ledger(const Workload& workload, Findings& surprises) : workload_(workload), findings_(surprises) {}

  // Thread-safe. No outcome is kUnacknowledged.
  void report(std::span<const Delivery> deliveries, std::span<const partition::Outcome> outcomes);

  // Whether a reading is in the table. Call it once all reports are in.
  bool saved(ReadingId id) const;
  // Whether its second version is sent before the end.
  bool is_corrected(ReadingId id) const;

  int64_t sent_count() const { return sent_; }
  // Distinct records: neither a resend nor a correction counts.
  int64_t saved_count() const { return saved_; }
  void reset_counts() { sent_ = saved_ = 0; }

  partition::Outcome expected(ReadingId id) const;

 private:
  const Workload& workload_;
  Findings& findings_;
  std::atomic<int64_t> sent_ = 0;
  std::atomic<int64_t> saved_ = 0;
  std::mutex mutex_;
  std::set<ReadingId> opposite_;  // Saved though they should not have been, or the other way round.
};

}  // namespace millrace::grid
