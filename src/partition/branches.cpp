#include "partition/branches.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace millrace::partition {

Branches::Branches(const TableDef& table) : table_(table.id), table_version_(table.version) {
  std::map<uint64_t, PartitionId> leaders;
  for (const PartitionId id : table.partition_ids())
    leaders.try_emplace(hash_of(table.partitions[id].front()), id);
  node_count_ = leaders.size();
  // A power of two, so that it seldom changes as nodes come and go.
  nodes_.resize(std::bit_floor(static_cast<size_t>(std::sqrt(2 * node_count_))));
  agents_.resize(size());
  for (const auto& [hash, id] : leaders) {
    const Address& node = table.partitions[id].front();
    nodes_[of_node(node)].push_back(node);
    agents_[of_node(node)].push_back(id);
  }
  for (const Replicas& replicas : table.partitions) of_partition_.push_back(of_node(replicas.front()));
}

PartitionId Branches::agent(size_t branch, uint64_t seed) const {
  while (agents_[branch].empty()) branch = (branch + 1) % size();
  return agents_[branch][seed % agents_[branch].size()];
}

uint64_t Branches::hash_of(const Address& node) const {
  return XXH3_64bits_withSeed(node.data(), node.size(), table_);
}

}  // namespace millrace::partition
