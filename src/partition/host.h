// A node's partitions: their replicas, their table clocks, and the requests that reach them.
#pragma once

#include <map>

#include "consensus/host.h"
#include "lsm/tree.h"
#include "partition/clock/follower.h"
#include "partition/view.h"

namespace millrace::partition {

struct ReadLevel {
  // Confirms leadership first, so that the view holds every record acknowledged before the call.
  bool confirmed = false;
  // Waits until the partition has logged a seal at least this late.
  Timestamp sealed_through = kBeginningOfTime;
  // Waits until the partition has finished the restatement with this number.
  uint32_t restated = 0;
};

struct Views {
  std::vector<View> served;
  Redirects redirected;
};

struct ReplicaStatus {
  TableId table;
  PartitionId partition;
  std::string role;         // "leader", "follower" or "recovering"
  std::string waiting_for;  // Why it is recovering.
  uint64_t records = 0;
  uint64_t bytes = 0;
  uint64_t components = 0;
  uint64_t merge_backlog_bytes = 0;
};

class Host {
 public:
  Host(Router& router, consensus::Host& groups, lsm::Scheduler& scheduler);
  ~Host();

  // Call for every table at start, and whenever one changes. Opens the replicas that `table` places on this
  // node, and deletes those that it no longer does.
  void update(TablePtr table);
  // Deletes all that this node holds of a table.
  void drop(TableId table);

  // Views of those of `partitions` that this node leads and that reach `level` within about a second. An
  // unconfirmed view is a true prefix of the log, but a deposed leader's may be older than one seen before.
  Task<Views> read(TableId table, std::vector<PartitionId> partitions, ReadLevel level);

  // Works for any table that update() has named, whether or not it has replicas here; else throws
  // kUnavailable.
  std::shared_ptr<ClockFollower> clock(TableId table);

  // The partitions' replicas on this node, without the clocks'.
  std::vector<ReplicaStatus> status() const;

 private:
  class Impl;

  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::partition
