#include "catalog/balance/weights.h"

#include <algorithm>

#include "catalog/model/colocation.h"

namespace millrace::catalog {
namespace {

struct Holding {
  const partition::TableDef* table;
  partition::PartitionId partition;
  uint64_t bytes;
};

struct Burden {
  const Address* node = nullptr;
  uint64_t bytes = 0;
  uint64_t growth = 0;
  std::vector<Holding> holdings;

  ptrdiff_t count_of(const partition::TableDef* table) const {
    return std::ranges::count(holdings, table, &Holding::table);
  }
};

// Of the active nodes, by zone.
std::map<std::string, std::vector<Burden>> weigh(const State& state, const GroupBytes& bytes,
                                                 const GroupBytes& growth) {
  std::map<Address, Burden> burdens;
  for (const partition::TablePtr& table : tables_with_groups(state)) {
    for (const partition::PartitionId partition : table->partition_ids()) {
      const auto known = bytes.find({table->id, partition});
      const Holding holding{table.get(), partition, known == bytes.end() ? 0 : known->second};
      const auto grown = growth.find({table->id, partition});
      for (const Address& node : table->replicas(partition)) {
        burdens[node].growth += grown == growth.end() ? 0 : grown->second;
        burdens[node].bytes += holding.bytes;
        burdens[node].holdings.push_back(holding);
      }
    }
  }
  std::map<std::string, std::vector<Burden>> zones;
  for (const NodeDef& node : state.nodes) {
    if (node.state != NodeState::kActive) continue;
    zones[node.zone].emplace_back(std::move(burdens[node.address])).node = &node.address;
  }
  return zones;
}

// The replica that best closes the gap between two nodes, if one closes enough of it to be worth copying.
std::optional<Holding> best_to_move(const Burden& from, const Burden& to, uint64_t slack_bytes) {
  // The time until the next report can be twice that since the last.
  const uint64_t gap = from.bytes - std::min(from.bytes, to.bytes + 2 * to.growth);
  if (gap <= std::max(slack_bytes, from.bytes / 5)) return std::nullopt;
  std::optional<Holding> best;
  std::pair<bool, uint64_t> best_rank;
  for (const Holding& holding : from.holdings) {
    const uint64_t gain = holding.bytes < gap ? std::min(holding.bytes, gap - holding.bytes) : 0;
    // A shard would move with its home, and finals would wait for its new merger.
    const std::pair rank(std::ranges::count(holding.table->shards, std::optional(holding.partition),
                                            &partition::ShardDef::home) == 0,
                         gain);
    if (gain <= std::max(slack_bytes / 16, holding.bytes / 4) || rank <= best_rank ||
        to.count_of(holding.table) >= from.count_of(holding.table) ||
        std::ranges::count(holding.table->replicas(holding.partition), *to.node) > 0) {
      continue;
    }
    best = holding;
    best_rank = rank;
  }
  return best;
}

}  // namespace

std::vector<Relocate> even_out_bytes(const State& state, const GroupBytes& bytes, const GroupBytes& growth,
                                     uint64_t slack_bytes) {
  std::map<partition::TableId, Placements> moves;
  for (auto& [zone, burdens] : weigh(state, bytes, growth)) {
    std::ranges::sort(burdens, std::greater(), [](const Burden& b) { return std::tie(b.bytes, *b.node); });
    const Burden& lightest = burdens.back();
    for (const Burden& heavy : burdens) {
      const std::optional<Holding> moved = best_to_move(heavy, lightest, slack_bytes);
      if (!moved) continue;
      partition::Replicas replicas = moved->table->replicas(moved->partition);
      std::ranges::replace(replicas, *heavy.node, *lightest.node);
      // If another zone has chosen the same group, this one waits its turn.
      moves[moved->table->id].try_emplace(moved->partition, std::move(replicas));
      break;
    }
  }
  std::vector<Relocate> plans;
  plans.reserve(moves.size());
  for (auto& [table, placements] : moves) plans.push_back({table, std::move(placements)});
  return plans;
}

}  // namespace millrace::catalog
