// Tells a table's clock at once how far partitions have come. A node's usual report may wait for a second.
#pragma once

#include "partition/clock/follower.h"

namespace millrace::partition {

// Has one request under way at a time, which all who are waiting share.
class LogRecorder {
 public:
  LogRecorder(Router& router, TableId table, std::shared_ptr<ClockFollower> follower)
      : router_(router), table_(table), follower_(std::move(follower)), answered_(router.runtime()) {}

  // Whether the clock has committed that this leader has come so far, and knew of no later one.
  bool has(const Leading& log) const;
  // No partition had logged a later seal before the term that has() confirms.
  Timestamp seal() const { return seal_; }

  // Returns once has() holds for all, or the clock has been asked in vain.
  Task<> record(std::vector<Leading> logs) { return record(std::move(logs), false); }
  Task<RecordThroughHead::Reply> serve(RecordThroughHead request);

 private:
  Task<> record(std::vector<Leading> logs, bool as_head);
  Task<> send();

  Router& router_;
  TableId table_;
  std::shared_ptr<ClockFollower> follower_;
  std::map<PartitionId, consensus::EntryId> reached_;
  Timestamp seal_ = kBeginningOfTime;

  std::vector<Leading> unsent_;
  bool sends_as_head_ = false;  // A head asks no other, so there is no circle.
  uint64_t rounds_begun_ = 0;
  uint64_t rounds_ended_ = 0;
  Signal answered_;
  TaskScope tasks_;
};

}  // namespace millrace::partition
