#include "catalog/model/shards.h"

#include <bit>
#include <cmath>
#include <set>

#include "catalog/model/given_up.h"
#include "partition/routing/branches.h"

namespace millrace::catalog {
namespace {

using partition::PartitionId;
using partition::Replicas;
using partition::TableDef;

// Every leader answers every shard, so their number is kept within reason.
constexpr size_t kShardsMax = 128;
// Up to this many, the mergers' work and memory count for more than their messages.
constexpr size_t kUsualShardsMax = 32;

// A large table's leaders gather at rest, and have most to do just when a load begins.
constexpr size_t kSharesLeadersUpTo = 4;

// With the partition whose nodes have least to do for the table's clock and shards, and led by one of those
// that merges none yet, in the zone that has fewest. Nothing if there is no such node. Earlier layouts take
// only the partition's own leader.
std::optional<partition::ShardDef> next_shard(const State& state, const TableDef& table, size_t count) {
  const bool may_choose = state.layout >= 9;
  std::map<Address, std::string> zones;
  for (const NodeDef& node : state.nodes) zones[node.address] = may_choose ? node.zone : "";
  std::set<Address> mergers;
  std::map<std::string, int> in_zone;
  std::map<Address, int> holds;
  for (const Address& node : table.clock) ++holds[node];
  for (const partition::ShardDef& shard : table.shards) {
    mergers.insert(shard.replicas.front());
    ++in_zone[zones[shard.replicas.front()]];
    for (const Address& node : shard.replicas) ++holds[node];
  }
  std::optional<std::tuple<int, bool, int, bool, PartitionId, size_t>> best;
  for (const PartitionId id : table.partition_ids()) {
    const Replicas& replicas = table.partitions[id];
    int held = 0;
    for (const Address& node : replicas) held += holds[node];
    for (size_t place = 0; place < (may_choose ? replicas.size() : 1); ++place) {
      if (mergers.contains(replicas[place])) continue;
      const bool is_second_choice = (place == 0) != (count <= kSharesLeadersUpTo);
      const std::tuple rank(held, is_second_choice, in_zone[zones[replicas[place]]],
                            replicas[place] == table.clock.front(), id, place);
      if (!best || rank < *best) best = rank;
    }
  }
  if (!best) return std::nullopt;
  const auto [held, is_second_choice, zone_mergers, has_clock, home, place] = *best;
  Replicas replicas = table.partitions[home];
  // The partition's leader stands next, since its other follower may merge a shard too.
  std::ranges::rotate(std::span(replicas).first(place + 1), std::span(replicas).begin() + place);
  return partition::ShardDef{std::move(replicas), home};
}

size_t machine_count(const TableDef& table) {
  std::set<Address> machines;
  for (const Replicas& replicas : table.partitions) machines.insert(replicas.begin(), replicas.end());
  return machines.size();
}

// Led by nodes that merge none of the table's shards, if there are enough.
std::vector<Replicas> place_apart(const State& state, const TableDef& table, size_t count) {
  const std::vector<Replicas> sets =
      place_groups(state.nodes, state.nodes.size(), table.id, Leaders::kSpread,
                   state.layout >= 9 ? NodeOrder::kAlternatingZones : NodeOrder::kListed);
  std::vector<Replicas> placed;
  std::ranges::copy_if(sets, std::back_inserter(placed), [&](const Replicas& replicas) {
    return std::ranges::none_of(
        table.shards, [&](const auto& shard) { return shard.replicas.front() == replicas.front(); });
  });
  for (size_t i = 0; placed.size() < count; ++i) placed.push_back(sets[i % sets.size()]);
  placed.resize(count);
  return placed;
}

// Every keeper must reach the same state, whatever its release.
size_t first_shard_count(uint32_t layout, const TableDef& table) {
  if (layout < 8) return partition::Branches(table).size();
  return layout == 8 ? least_shard_count(table) : usual_shard_count(table);
}

}  // namespace

size_t least_shard_count(const TableDef& table) {
  const size_t machines = machine_count(table);
  const size_t leaders_at_rest =
      table.gathers_leaders ? (machines + kReplicas - 1) / kReplicas : table.partitions.size();
  return std::bit_floor(
      std::min({static_cast<size_t>(std::sqrt(2 * machines)), leaders_at_rest, kShardsMax}));
}

size_t usual_shard_count(const TableDef& table) {
  const size_t by_machines = std::min({machine_count(table) / 2, table.partitions.size(), kUsualShardsMax});
  return std::max(least_shard_count(table), std::bit_floor(by_machines));
}

size_t shard_count_max(const State& state) {
  const size_t active = std::ranges::count(state.nodes, NodeState::kActive, &NodeDef::state);
  return std::min(std::bit_floor(active), kShardsMax);
}

void add_shards(const State& state, TableDef& table, size_t count) {
  if (!std::has_single_bit(count) || count > kShardsMax)
    throw Error(sqlstate::kInvalidParameter, "a table cannot have {} shards", count);
  const size_t before = table.shards.size();
  if (count <= before) return;
  while (table.shards.size() < count) {
    std::optional<partition::ShardDef> shard = next_shard(state, table, count);
    if (!shard) break;
    table.shards.push_back(std::move(*shard));
  }
  if (table.shards.size() < count) {
    for (Replicas& replicas : place_apart(state, table, count - table.shards.size()))
      table.shards.push_back({std::move(replicas)});
  }
  for (size_t index = before; index < count; ++index)
    found_without_given_up(state, table, partition::shard_group(index));
  const consensus::Lineages lineages = state.lineages();
  for (partition::ShardDef& shard : std::span(table.shards).subspan(before)) {
    for (const Address& node : shard.replicas) {
      if (const auto found = lineages.find(node); found != lineages.end())
        shard.first_lineages.insert(*found);
    }
  }
  table.former_shard_count = before;
}

void add_first_shards(State& state) {
  for (auto& [name, table] : state.tables) {
    if (!table->shards.empty() || !state.views.has_any_of(table->id)) continue;
    TableDef sharded = *table;
    add_shards(state, sharded, first_shard_count(state.layout, sharded));
    table = std::make_shared<const TableDef>(std::move(sharded));
  }
}

Placements shards_moving_with(const TableDef& table, const Placements& partitions) {
  Placements moves;
  for (uint32_t index = 0; index < table.shards.size(); ++index) {
    const std::optional<PartitionId> home = table.shards[index].home;
    if (home && partitions.contains(*home)) moves[partition::shard_group(index)] = partitions.at(*home);
  }
  return moves;
}

Placements plan_shard_moves(const std::vector<NodeDef>& nodes, const TableDef& table,
                            const Placements& moving) {
  std::vector<PartitionId> ids;
  std::vector<Replicas> groups;
  Placements under_way;
  for (uint32_t index = 0; index < table.shards.size(); ++index) {
    if (table.shards[index].home) continue;
    if (moving.contains(ids.emplace_back(partition::shard_group(index)))) under_way[groups.size()] = {};
    groups.push_back(table.shards[index].replicas);
  }
  Placements moves;
  if (groups.empty()) return moves;
  Transfers none;
  for (auto& [place, replicas] : plan_moves(nodes, groups, under_way, none))
    moves[ids[place]] = std::move(replicas);
  return moves;
}

}  // namespace millrace::catalog
