// All that one node holds of one table.
#pragma once

#include <boost/container/flat_map.hpp>

#include "partition/clock/replica.h"
#include "partition/host/shard_group.h"
#include "partition/host/table_metrics.h"
#include "partition/replica/outcome_totals.h"
#include "partition/replica/replica.h"
#include "partition/routing/protocol.h"

namespace millrace::partition {

// Requests keep it alive while they run, even past the table's end.
class HostedTable {
 public:
  using Replicas = boost::container::flat_map<PartitionId, std::shared_ptr<Replica>>;

  HostedTable(Router& router, consensus::Host& groups, lsm::Scheduler& scheduler,
              lsm::ComponentTransport& transport, AdmissionQueue& admission_queue, GroupCommit& group_commit,
              std::shared_ptr<ChangeLogPools> change_logs, DimensionCopies& dimension_copies, ClockPoll& poll,
              OutcomeTotals& totals, TablePtr table);
  ~HostedTable();

  const TablePtr& table() const { return context_.table; }
  const ViewDemands& views() const { return views_; }
  // That one, or a dimension that is colocated with it. Throws kUnavailable for any other.
  const TablePtr& table(TableId id) const;
  const Replicas& replicas() const { return replicas_; }
  // Null unless this node has a replica of the clock.
  const std::shared_ptr<ClockReplica>& clock_replica() const { return clock_replica_; }
  // By shard. Null where this node has no replica.
  const std::vector<std::shared_ptr<ShardGroup>>& shard_groups() const { return shard_groups_; }
  // Starts following the clock if nothing has needed it so far.
  const std::shared_ptr<ClockFollower>& clock();
  LogRecorder& log_recorder();
  // Of the table, or of a dimension that is colocated with it.
  const std::shared_ptr<TableMetrics>& metrics(TableId id);

  // Keeps the table from resting for a while.
  void note_use() const {
    if (context_.clock) context_.clock->note_use();
  }
  // Opens and deletes replicas to match `table`.
  void update(TablePtr table);
  void follow_views(ViewDemands views);
  void follow_dimensions(ColocatedDimensions colocated, std::shared_ptr<DimensionPool> pool);
  // For a small dimension: the tables whose closed time is closed for it too.
  void follow_closing_tables(std::vector<TablePtr> tables);
  void destroy(lsm::TrashBatch& trash);

  Task<WriteRows::Reply> write(WriteRows request, const Address& sender, bool is_trusted);
  Task<Views> read(TableId table, std::vector<PartitionId> partitions, ReadLevel level);
  // A small dimension that a read which began then has had to do without, if it served nothing for that.
  std::optional<TableId> lacked_dimension(const ReadLevel& level, Instant began) const;
  // Zero if this node has no copy of it.
  Duration age_of_dimension(TableId dimension) const;
  Task<FindRecords::Reply> find(FindRecords request);
  Task<RestatePeriod::Reply> restate(RestatePeriod request);
  Task<ErasureCommand::Reply> answer(ErasureCommand command);
  Redirect redirect(PartitionId partition) const;
  Redirects not_led(TableId table, std::vector<PartitionId> partitions) const;

 private:
  Redirects redirects(std::vector<PartitionId> partitions) const;
  Leader* leader_of(TableId table, PartitionId partition) const;
  Task<AdmissionQueue::Place> await_turn(WriteRows& request, const Address& sender, size_t rows);
  void submit(TableId table, const std::shared_ptr<Write>& write, std::span<const PartitionId> partitions);
  // These two return whether the clock has committed what they tell it.
  // These return the version of the first reading that is sure to know, or nothing if the clock is out of
  // reach.
  Task<std::optional<uint64_t>> tell_clock(UnheardWrites writes, Duration patience);
  Task<std::optional<uint64_t>> tell_of_taken(UnheardWrites writes);
  Task<> tell_of_all_taken();
  Task<> record_unheard(Views& views, Timestamp sealed_through);
  Task<> record_changes(Views& views);
  Timestamp expiring_before() const;
  NodeReport describe() const;
  bool may_rest() const;
  void set_resting(bool rests);
  Task<> follow_clock();
  Task<> watch_small_dimensions();
  // False if it cannot tell for now.
  Task<bool> find_closed_time();
  Task<> check_room_in_dimension(size_t bytes);

  Router& router_;
  consensus::Host& groups_;
  ClockPoll& poll_;
  TableContext context_;
  ViewDemands views_;
  OutcomeTotals& totals_;
  boost::container::flat_map<TableId, std::shared_ptr<TableMetrics>> metrics_;
  Replicas replicas_;
  std::shared_ptr<ClockReplica> clock_replica_;
  std::vector<std::shared_ptr<ShardGroup>> shard_groups_;
  bool rests_ = false;
  size_t dimension_bytes_ = SIZE_MAX;  // If it is a small dimension: about what it has, or more.
  std::vector<TablePtr> closing_tables_;
  TaskScope tasks_;
  TaskScope dimension_watch_;
  TaskScope telling_;
};

}  // namespace millrace::partition
