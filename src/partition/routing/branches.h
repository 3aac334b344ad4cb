// A large table's nodes, in about as many groups as each group has nodes. What would go between one process
// and every node goes through one node of each branch instead.
#pragma once

#include <map>

#include "partition/table/table.h"

namespace millrace::partition {

// Seeds that give each kind of agent another node of the branch. Relays have the first: see relay_seed().
inline constexpr uint64_t kRelaysMax = 3;
inline constexpr uint64_t kHeadSeed = kRelaysMax;  // Passes on the table clock's readings.
inline constexpr uint64_t kCombinerSeed = kHeadSeed + 1;
constexpr uint64_t gatherer_seed(uint32_t shard) { return kCombinerSeed + 1 + shard; }

// Nodes that hold the same partitions are in one branch, so whoever succeeds a leader or an agent is one that
// the branch already has links to. Branches are of one size, and come from hashes of the nodes' names, so
// processes whose placements are a little out of date still mostly agree. Only speed depends on their
// agreeing.
class Branches {
 public:
  // An agent is work added, but without any the mergers of 80 small machines set the peak rate.
  static constexpr size_t kFlatNodesMax = 32;

  explicit Branches(const TableDef& table, size_t flat_nodes_max = kFlatNodesMax);

  uint64_t table_version() const { return table_version_; }
  // Those that are the preferred leader of a partition.
  size_t node_count() const { return of_node_.size(); }
  // Whether the nodes are so few that each may deal with all the others.
  bool is_flat() const { return node_count() <= flat_nodes_max_; }
  // Whether they are so many that it pays to hold a sender's messages back, and send fewer.
  bool is_wide() const { return node_count() > kNarrowNodesMax; }
  size_t size() const { return agents_.size(); }

  // A node that leads no partition has a branch too.
  size_t of_node(const Address& node) const;
  size_t of_partition(PartitionId partition) const { return of_partition_[partition]; }
  // The partition that names one of the branch's agents: see agents.h.
  PartitionId agent(size_t branch, uint64_t seed) const;
  // Senders divide among a wide branch's relays, which hold the same partitions and so stand in for each
  // other. Each one more costs every leader a message a beat.
  uint64_t relay_seed(uint64_t sender) const {
    return sender % (!is_wide() ? 1 : size() < 32 ? 2 : kRelaysMax);
  }

 private:
  static constexpr size_t kNarrowNodesMax = 128;

  TableId table_;
  uint64_t table_version_;
  size_t flat_nodes_max_;
  std::map<uint64_t, uint16_t> of_node_;  // By the hash of its name.
  std::vector<uint16_t> of_partition_;
  std::vector<std::vector<PartitionId>> agents_;  // By branch and seed: one for each node.
};

}  // namespace millrace::partition
