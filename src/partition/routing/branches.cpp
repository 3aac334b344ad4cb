#include "partition/routing/branches.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace millrace::partition {
namespace {

uint64_t hash_of(const Address& node, uint64_t seed) {
  return XXH3_64bits_withSeed(node.data(), node.size(), seed);
}

// Nodes that hold the same partitions have the same.
uint64_t hash_of(const Replicas& replicas, uint64_t seed) {
  uint64_t least = UINT64_MAX;
  for (const Address& node : replicas) least = std::min(least, hash_of(node, seed));
  return least;
}

// How much each node has to do in its roles.
using Duties = std::map<Address, int>;

// The first replica plays the role, and the others may have to.
void add_duty(Duties& duties, const Replicas& replicas, int weight = 1) {
  for (const Address& node : replicas) duties[node] += node == replicas.front() ? 2 * weight : weight;
}

Duties duties_in(const TableDef& table) {
  Duties duties;
  add_duty(duties, table.clock, 2);
  for (const ShardDef& shard : table.shards) add_duty(duties, shard.replicas);
  return duties;
}

// Puts one branch's agents in the order of their seeds. Each seed takes the node that has least to do, and
// among equals goes by a hash, so a node that comes or goes moves few roles.
void order_by_seed(const TableDef& table, std::span<PartitionId> agents, Duties& duties) {
  for (uint64_t seed = 0; seed < agents.size(); ++seed) {
    std::optional<std::tuple<bool, int, uint64_t, size_t>> best;
    for (size_t place = seed; place < agents.size(); ++place) {
      const Address& node = table.partitions[agents[place]].front();
      const bool joins_relay = seed > 0 && seed < kRelaysMax && table.is_held_by(node, agents[0]);
      const std::tuple rank(!joins_relay, duties[node], hash_of(node, seed), place);
      if (!best || rank < *best) best = rank;
    }
    std::swap(agents[seed], agents[std::get<3>(*best)]);
    if (seed < gatherer_seed(0)) add_duty(duties, table.partitions[agents[seed]]);
  }
}

}  // namespace

Branches::Branches(const TableDef& table, size_t flat_nodes_max)
    : table_(table.id), table_version_(table.version), flat_nodes_max_(flat_nodes_max) {
  std::map<uint64_t, std::vector<PartitionId>> sets;  // The first partition that each of their nodes leads.
  for (const PartitionId id : table.partition_ids()) {
    const Replicas& replicas = table.partitions[id];
    if (of_node_.try_emplace(hash_of(replicas.front(), table_)).second)
      sets[hash_of(replicas, table_)].push_back(id);
  }
  // A power of two, so that it seldom changes as nodes come and go.
  agents_.resize(std::bit_floor(static_cast<size_t>(std::sqrt(2 * node_count()))));
  for (size_t dealt = 0; const auto& [hash, leaders] : sets) {
    const size_t branch = std::exchange(dealt, dealt + leaders.size()) * size() / node_count();
    for (const PartitionId id : leaders) {
      of_node_[hash_of(table.partitions[id].front(), table_)] = branch;
      agents_[branch].push_back(id);
    }
  }
  for (const Replicas& replicas : table.partitions) of_partition_.push_back(of_node(replicas.front()));
  Duties duties = duties_in(table);
  for (std::vector<PartitionId>& agents : agents_) order_by_seed(table, agents, duties);
}

size_t Branches::of_node(const Address& node) const {
  const uint64_t hash = hash_of(node, table_);
  const auto found = of_node_.find(hash);
  return found == of_node_.end() ? hash % size() : found->second;
}

PartitionId Branches::agent(size_t branch, uint64_t seed) const {
  while (agents_[branch].empty()) branch = (branch + 1) % size();
  return agents_[branch][seed % agents_[branch].size()];
}

}  // namespace millrace::partition
