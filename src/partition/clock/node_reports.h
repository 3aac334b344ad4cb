// What a table clock knows of the nodes: their wall clocks, which partitions have a leader, and which feeds
// they keep waiting.
#pragma once

#include <map>

#include "partition/clock/protocol.h"

namespace millrace::partition {

class NodeReports {
 public:
  // In a cluster of up to so many, every node tells every table's clock the time. Others need a ClockPoll.
  static constexpr size_t kFewNodes = 32;

  // Every partition is presumed to have a leader at `start`.
  NodeReports(size_t partitions, Instant start) : start_(start), partitions_(partitions, {start, 0}) {}

  // An extra node is not among the clocks that should report. It counts as one more while it does.
  void hear(const NodeReport& report, Instant now, bool is_extra = false);
  bool has_lately_heard(const Address& node, Instant now) const;
  // Of the whole cluster. They stand in for those of the nodes that report, if they are more.
  void hear_clocks(std::vector<Timestamp> times, Instant now);

  // The lower median of the `clocks` that should report. Those that have not may be the right ones, so it is
  // wider or unknown while they could change it. Empty while more are worth waiting for.
  std::optional<ClusterTime> cluster_time(Instant now, size_t clocks = 3) const;
  // Reports that were held up on their way make the cluster's time too early, but seldom all of them.
  Timestamp fastest_clock(Instant now) const { return fastest_ + (now - weighed_at_); }
  std::vector<PartitionId> unavailable(Instant now) const;
  // Every partition is known to have logged a seal this late.
  Timestamp sealed_through() const;
  // The mergers of all `shards` are known to have the panes of every window that ends by this.
  Timestamp merged_through(size_t shards) const;
  // No partition has a change before this that the clock lacks, or will get one under the table's `epoch`. A
  // report from an earlier epoch tells nothing, since a longer retention may have come and gone after it.
  Timestamp unchanged_before(Epoch epoch) const;
  // Whether some partition has changes that no restatement has numbered.
  bool has_pending() const;
  // The earliest epoch that a partition has, if none saves late records or has pending changes.
  std::optional<Epoch> without_late_records() const;
  // The last restatement that every partition is known to have logged.
  uint32_t restated_by_all() const;
  // If every partition has logged the restatement with this number, what it changed.
  std::optional<std::vector<Change>> finished(uint32_t restatement) const;
  // As in ClockReading.
  std::vector<Slowdown> slowdowns(Instant now) const;

 private:
  struct Node {
    Instant heard_at;
    Timestamp wall_time;
    std::optional<Timestamp> remembered_time;
    bool is_extra;
  };
  struct Partition {
    Instant led_at;
    uint32_t restated;
    Timestamp seal = kBeginningOfTime;
    Timestamp unchanged_before = kBeginningOfTime;
    Epoch epoch = 0;
    bool has_pending = false;
    std::optional<Epoch> without_late_records;
  };
  struct Slowed {
    Instant heard_at;
    std::vector<Slowdown> slowdowns;
  };

  std::optional<ClusterTime> weigh_clocks(Instant now, size_t clocks) const;

  Instant start_;
  std::map<Address, Node> nodes_;
  Instant swept_at_;
  Instant polled_at_;
  std::vector<Timestamp> polled_;
  mutable Instant weighed_at_;
  mutable std::optional<ClusterTime> weighed_;
  mutable Timestamp fastest_;
  std::vector<Partition> partitions_;
  std::map<uint32_t, std::vector<Change>> changed_;
  std::map<uint32_t, Timestamp> merged_;
  std::map<Address, Slowed> slowed_;
};

}  // namespace millrace::partition
