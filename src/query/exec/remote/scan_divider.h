// How a leader divides a scan.
#pragma once

#include <deque>

#include "lsm/rows/tuning.h"
#include "query/exec/remote/fragment_work.h"

namespace millrace::query {

// Portions that are read side by side. Their results are one piece, since only a time, and no file, means the
// same to the leader that would take over.
struct Round {
  std::vector<Portion> portions;
  Unread reached;
  bool wants_helpers = false;
  bool is_last = false;
};

// A fragment that gives nothing before its input ends has one round. Any other starts with a small one, so
// that rows flow soon, and its rounds grow for as long as their results are small. For a worker.
class ScanDivider {
 public:
  ScanDivider(std::shared_ptr<const FragmentWork> work, std::vector<partition::Snapshot> snapshots,
              Unread unread, const lsm::Tuning& tuning, size_t helpers);

  // `result_bytes` are those of the round before, if there was one.
  Round next(uint64_t result_bytes);

 private:
  // Parts of one partition that no round may separate.
  struct Stretch {
    partition::PartitionId partition;
    std::vector<lsm::Part> parts;
    TimeRange time;  // The partition's other stretches have no record in it.
    lsm::Local<partition::Snapshot> aside;
  };

  void add_stretches(const partition::Snapshot& snapshot);
  std::vector<lsm::Part> wanted_parts(const partition::Snapshot& snapshot) const;
  uint64_t round_rows(uint64_t result_bytes) const;
  std::vector<Portion> by_part(std::span<const Stretch> stretches, size_t nodes) const;
  std::vector<Portion> by_key(std::span<const Stretch> stretches, size_t nodes) const;
  std::vector<Expr> dividing_keys(const Stretch& stretch, size_t count) const;

  std::shared_ptr<const FragmentWork> work_;
  const Fragment& fragment_;
  std::vector<partition::Snapshot>
      snapshots_;  // Until the first round, so that what has been read is let go.
  Unread unread_;
  size_t block_rows_;
  uint64_t portion_rows_min_;
  size_t helpers_;
  uint32_t sort_column_;           // The first that components are sorted by.
  std::deque<Stretch> stretches_;  // Those that are left, newest first.
  std::optional<uint64_t> rows_;   // Of the latest round.
};

}  // namespace millrace::query
