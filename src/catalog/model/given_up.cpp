#include "catalog/model/given_up.h"

#include <algorithm>

namespace millrace::catalog {
namespace {

using partition::Replicas;

auto given_up_in(const State& state) {
  return [&state](const Address& address) {
    const NodeDef* node = state.find_node(address);
    return node != nullptr && node->is_given_up;
  };
}

bool has(const Replicas& replicas, const Address& node) { return std::ranges::count(replicas, node) > 0; }

}  // namespace

void give_up(NodeDef& node) {
  node.is_given_up = true;
  node.state = NodeState::kLost;
  node.lineage = consensus::kNoLineage;
}

Replicas& replicas_of(partition::TableDef& table, partition::PartitionId group) {
  if (partition::is_shard_group(group)) return table.shards.at(partition::shard_index(group)).replicas;
  return group == partition::kClock ? table.clock : table.partitions.at(group);
}

void hold_by_survivors(const State& state, Replicas& replicas, partition::Relocation& history,
                       const Replicas& survivors) {
  for (const Address& survivor : survivors) {
    if (has(replicas, survivor) || state.find_node(survivor) == nullptr) continue;
    std::erase(history.leaving, survivor);
    const auto place = std::ranges::find_if(replicas, given_up_in(state));
    history.leaving.push_back(place == replicas.end() ? survivor : std::exchange(*place, survivor));
  }
}

void found_without_given_up(const State& state, partition::TableDef& table, partition::PartitionId group) {
  Replicas& replicas = replicas_of(table, group);
  const auto is_given_up = given_up_in(state);
  for (const bool only_active : {true, false}) {
    for (const NodeDef& node : state.nodes) {
      const auto place = std::ranges::find_if(replicas, is_given_up);
      if (place == replicas.end()) return;
      if (node.is_given_up || has(replicas, node.address)) continue;
      if (!only_active || node.state == NodeState::kActive) *place = node.address;
    }
  }
  Replicas founders = replicas;
  if (std::erase_if(founders, is_given_up) > 0) table.relocations[group] = {std::move(founders)};
}

}  // namespace millrace::catalog
