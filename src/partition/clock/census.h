// What a table clock knows of the nodes: their wall clocks, and which partitions have a leader.
#pragma once

#include <map>

#include "partition/clock/protocol.h"

namespace millrace::partition {

class Census {
 public:
  // Every partition is presumed to have a leader at `start`.
  Census(size_t partitions, Instant start) : start_(start), partitions_(partitions, {start, 0}) {}

  void hear(const Address& node, const NodeReport& report, Instant now);

  // The lower median of the nodes' clocks. Empty until enough have reported that one wrong clock cannot put
  // it ahead.
  std::optional<Timestamp> cluster_time(Instant now) const;
  std::vector<PartitionId> unavailable(Instant now) const;
  // The last restatement that every partition has finished.
  uint32_t restated() const;

 private:
  struct Node {
    Instant heard_at;
    Timestamp wall_time;
  };
  struct Partition {
    Instant led_at;
    uint32_t restated;
  };

  Instant start_;
  std::map<Address, Node> nodes_;
  std::vector<Partition> partitions_;
};

}  // namespace millrace::partition
