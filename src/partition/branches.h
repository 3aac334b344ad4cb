// A large table's nodes, in about as many groups as each group has nodes. What would go between one process
// and every node goes through one node of each branch instead.
#pragma once

#include "partition/table.h"

namespace millrace::partition {

// Branches and the order within them come from hashes of the nodes' names, so processes whose placements are
// a little out of date still mostly agree. Only speed depends on their agreeing.
class Branches {
 public:
  explicit Branches(const TableDef& table);

  uint64_t table_version() const { return table_version_; }
  // Those that are the preferred leader of a partition.
  size_t node_count() const { return node_count_; }
  // Whether the nodes are so few that each may deal with all the others.
  bool is_flat() const { return node_count_ <= kFlatNodesMax; }
  size_t size() const { return nodes_.size(); }

  // Any node has a branch, but it is among nodes() only if it leads a partition.
  size_t of_node(const Address& node) const { return (hash_of(node) >> 32) % size(); }
  size_t of_partition(PartitionId partition) const { return of_partition_[partition]; }
  // In rising order of hash_of(). May be empty.
  std::span<const Address> nodes(size_t branch) const { return nodes_[branch]; }
  uint64_t hash_of(const Address& node) const;
  // The partition that names one of the branch's agents: see agents.h. Different seeds give different nodes.
  PartitionId agent(size_t branch, uint64_t seed) const;

 private:
  // An agent is work added, but without any the mergers of 80 small machines set the peak rate.
  static constexpr size_t kFlatNodesMax = 32;

  TableId table_;
  uint64_t table_version_;
  size_t node_count_ = 0;
  std::vector<std::vector<Address>> nodes_;
  std::vector<std::vector<PartitionId>> agents_;  // The first partition of each of nodes_.
  std::vector<uint16_t> of_partition_;
};

}  // namespace millrace::partition
