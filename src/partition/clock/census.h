// What a table clock knows of the nodes: their wall clocks, which partitions have a leader, and which feeds
// they keep waiting.
#pragma once

#include <map>

#include "partition/clock/protocol.h"

namespace millrace::partition {

struct ClusterTime {
  Timestamp time;
  // How far the latest clock is ahead of it. Reports that were held up on their way make `time` too early.
  Duration doubt{};
  bool sure = true;
};

class Census {
 public:
  // Every partition is presumed to have a leader at `start`.
  Census(size_t partitions, Instant start) : partitions_(partitions, {start, 0}) {}

  void hear(const NodeReport& report, Instant now);
  // For a report that has waited at another node, and so no longer tells the time.
  void hear_of_partitions(const NodeReport& report, Instant now);

  // The lower median of the nodes' clocks, so that one wrong clock cannot put it ahead. Empty until
  // `clocks_min` have reported.
  std::optional<ClusterTime> cluster_time(Instant now, size_t clocks_min = 2) const;
  std::vector<PartitionId> unavailable(Instant now) const;
  // If every partition has finished the restatement with this number, the times that it changed.
  std::optional<std::vector<TimeRange>> finished(uint32_t restatement) const;
  // As in ClockReading.
  std::vector<Slowdown> slowdowns(Instant now) const;

 private:
  struct Node {
    Instant heard_at;
    Timestamp wall_time;
    std::optional<Timestamp> remembered_time;
  };
  struct Partition {
    Instant led_at;
    uint32_t restated;
  };
  struct Slowed {
    Instant heard_at;
    std::vector<Slowdown> slowdowns;
  };

  uint32_t restated_by_all() const;

  std::map<Address, Node> nodes_;
  std::vector<Partition> partitions_;
  std::map<uint32_t, std::vector<TimeRange>> changed_;
  std::map<Address, Slowed> slowed_;
};

}  // namespace millrace::partition
