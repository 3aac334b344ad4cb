// A node's partitions: their replicas, their table clocks, and the requests that reach them.
#pragma once

#include <array>
#include <map>

#include "consensus/host.h"
#include "lsm/tree.h"
#include "partition/admission/admission_queue.h"
#include "partition/admission/group_commit.h"
#include "partition/clock/follower.h"
#include "partition/clock/poll.h"
#include "partition/host/orphan_cleaner.h"
#include "partition/replica/outcome_totals.h"
#include "partition/routing/protocol.h"

namespace millrace::partition {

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

class DimensionCopies;
class DimensionPool;
class HostedTable;
class ShardGroup;

class Host {
 public:
  Host(Router& router, consensus::Host& groups, lsm::Scheduler& scheduler, ChangeLogTuning change_logs = {});
  ~Host();

  // Call for every table at start, and whenever one changes. Opens the replicas that `table` places on this
  // node, and deletes those that it no longer does.
  void update(TablePtr table);
  // Call for every table after update(), with each version of the catalog.
  void follow_views(TableId table, ViewDemands views);
  // Likewise. `joined` are the dimensions that its views join.
  void follow_dimensions(TableId table, std::map<TableId, JoinSides> joined);
  // Those whose wall clocks count, in an order that is the same on every node.
  void follow_nodes(std::vector<Address> nodes) { poll_.follow_nodes(std::move(nodes)); }
  // Deletes all that this node holds of a table.
  void drop(const std::set<TableId>& tables);

  // Deletes the log and files of every replica that is not open. Call it once update() has named every table
  // of a current catalog, to clear away what was dropped or moved while the node was down.
  void drop_strays();

  // Views of those of `partitions` that this node leads and that reach `level` within about a second. An
  // unconfirmed view is a true prefix of the log, but a deposed leader's may be older than one seen before.
  Task<Views> read(TableId table, std::vector<PartitionId> partitions, ReadLevel level);
  // The components of this node's replica, which may be a follower, or be far behind. Empty if there is none.
  lsm::Snapshot stored(TableId table, PartitionId partition) const;
  const lsm::Tuning& tuning() const { return scheduler_.tuning(); }

  // These work for any table that update() has named, whether or not it has replicas here; else they throw
  // kUnavailable. For a colocated dimension they give its table's.
  std::shared_ptr<HostedTable> find(TableId table) const;
  std::shared_ptr<ClockFollower> clock(TableId table);

  // This node's replica of the group of one of the table's shards, or null.
  std::shared_ptr<ShardGroup> shard_group(TableId table, uint32_t index) const;

  // The partitions' replicas on this node, without the clocks'.
  std::vector<ReplicaStatus> status() const;
  // Whether a read or the log's write is overdue, and others now lead all of the table's partitions.
  bool has_handed_over_for_its_disk(TableId table) const;
  std::vector<Slowdown> slowdowns(TableId table) const { return admission_queue_.slowdowns(table); }
  // Feeds with a backlog give way to finals that `are_late`, until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> yield_to_finals(FeedScheduler::FinalsAreLate are_late);
  // Of the changes behind the seals.
  ChangeLogPool& change_log_pool() { return change_logs_->sealed; }

 private:
  Task<WriteRows::Reply> write(Caller caller, WriteRows request);
  ReadHeaders::Reply headers(const ReadHeaders& request) const;
  void forget_spare_dimensions();
  template <class Request>
  void serve_clock();

  Router& router_;
  consensus::Host& groups_;
  lsm::Scheduler& scheduler_;
  lsm::ComponentTransport transport_;
  FeedScheduler::FinalsAreLate finals_are_late_;
  AdmissionQueue admission_queue_;
  GroupCommit group_commit_;
  std::shared_ptr<ChangeLogPools> change_logs_;
  std::unique_ptr<DimensionCopies> dimension_copies_;
  ClockPoll poll_;
  OutcomeTotals totals_;
  OrphanCleaner orphan_cleaner_;
  std::shared_ptr<DimensionPool> dimension_pool_;
  std::map<TableId, TablePtr> colocated_;  // They are not among the next.
  std::map<TableId, std::shared_ptr<HostedTable>> tables_;
  std::vector<std::shared_ptr<void>> handlers_;
};

}  // namespace millrace::partition
