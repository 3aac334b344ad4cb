#include "catalog/balance/rebalancer.h"

#include <spdlog/spdlog.h>

#include "catalog/model/colocation.h"
#include "catalog/model/shards.h"

namespace millrace::catalog {
namespace {

using partition::Replicas;

constexpr Duration kIdleRound = 1s;
constexpr Duration kBusyRound = 100ms;
// A node that is this busy holds writes back, so its relief waits for no round.
constexpr uint32_t kFullPermille = 850;
// Sizes change though the catalog does not.
constexpr Duration kWeighEvery = 1min;

// The groups that have replicas leaving, by table.
std::map<partition::TableId, Placements> moving_groups(const State& state) {
  std::map<partition::TableId, Placements> moving;
  if (!state.keeper_history.leaving.empty()) moving[kKeepers][0] = state.keepers;
  for (const partition::TablePtr& table : tables_with_groups(state)) {
    for (const auto& [partition, history] : table->relocations) {
      if (!history.leaving.empty()) moving[table->id][partition] = table->replicas(partition);
    }
  }
  return moving;
}

Transfers running_transfers(const State& state, const std::vector<NodeDef>& nodes,
                            const std::set<consensus::GroupId>& stalled) {
  const auto is_lost = [&](const Address& node) {
    return std::ranges::find(nodes, node, &NodeDef::address)->state == NodeState::kLost;
  };
  Transfers transfers;
  for (const partition::TablePtr& table : tables_with_groups(state)) {
    for (const auto& [partition, history] : table->relocations) {
      if (history.leaving.empty() || partition >= table->partitions.size()) continue;
      const Replicas& replicas = table->replicas(partition);
      if (stalled.contains({table->id, partition}) || std::ranges::any_of(replicas, is_lost)) continue;
      const Address& newcomer = history.newcomer;
      ++transfers.by_node[newcomer];
      ++transfers.by_node[replicas.front() == newcomer ? history.leaving.front() : replicas.front()];
    }
  }
  return transfers;
}

}  // namespace

Rebalancer::Rebalancer(Rpc& rpc, Service& catalog, Duration replace_after, uint64_t slack_bytes)
    : rpc_(rpc),
      catalog_(catalog),
      replace_after_(replace_after),
      slack_bytes_(slack_bytes),
      started_at_(rpc.runtime().now()) {
  tasks_.spawn(run());
}

void Rebalancer::hear_from(const Address& node) { heard_at_[node] = rpc_.runtime().now(); }

void Rebalancer::hear_load(const Address& node, Load load) {
  if (load.busy_permille >= kFullPermille) heard_of_full_node_.notify();
  loads_.hear(node, std::move(load), rpc_.runtime().now());
}

void Rebalancer::hear_sizes(const GroupBytes& bytes) {
  for (const auto& [group, size] : bytes)
    growth_[group] = size - std::min(size, std::exchange(bytes_[group], size));
}

void Rebalancer::hear_floors_due(const std::vector<consensus::GroupId>& groups) {
  floors_due_.insert(groups.begin(), groups.end());
}

bool Rebalancer::has_moves_ahead() const {
  const auto state = catalog_.state();
  return state->version != settled_at_ && (!moving_groups(*state).empty() || !next_moves(*state).empty());
}

bool Rebalancer::knows_all_sizes(const State& state) const {
  return std::ranges::all_of(tables_with_groups(state), [&](const partition::TablePtr& table) {
    return std::ranges::all_of(table->partition_ids(), [&](partition::PartitionId partition) {
      return bytes_.contains({table->id, partition});
    });
  });
}

Duration Rebalancer::silence(const Address& node) const {
  const auto heard = heard_at_.find(node);
  return rpc_.runtime().now() - (heard == heard_at_.end() ? started_at_ : heard->second);
}

bool Rebalancer::is_overdue(const NodeDef& node, const State& state) const {
  return silence(node.address) > 3 * heartbeat_interval(state);
}

std::vector<NodeDef> Rebalancer::nodes_in_touch() const {
  const auto state = catalog_.state();
  std::vector<NodeDef> nodes = state->nodes;
  for (NodeDef& node : nodes) {
    if (is_overdue(node, *state)) node.state = NodeState::kLost;
  }
  return nodes;
}

Task<> Rebalancer::run() {
  Instant weigh_at;
  for (bool busy = false;;) {
    co_await sleep(rpc_.runtime(), kBusyRound + 1ms * std::ssize(catalog_.state()->nodes));
    if (!busy) co_await heard_of_full_node_.wait_for(kIdleRound - kBusyRound);
    co_await judge_nodes();
    co_await start_moves(loads_.forecast(*catalog_.state(), rpc_.runtime().now()).relieve(),
                         Loads::Why::kLoad);
    const auto state = catalog_.state();
    if (state->version == settled_at_ && floors_due_.empty() && rpc_.runtime().now() < weigh_at) continue;
    weigh_at = rpc_.runtime().now() + kWeighEvery;
    const auto is_dropped = [&](const auto& known) { return !find(state->tables, known.first.table); };
    std::erase_if(bytes_, is_dropped);
    std::erase_if(growth_, is_dropped);

    auto moving = moving_groups(*state);
    for (const auto [id, partition] : std::exchange(floors_due_, {})) {
      const partition::TablePtr table = find(state->tables, id);
      // The node that told of it may have a newer catalog, with more shards. It will tell again.
      if (table && partition::is_shard_group(partition) &&
          partition::shard_index(partition) >= table->shards.size())
        continue;
      if (table || id == kKeepers)
        moving[id][partition] = table ? table->replicas(partition) : state->keepers;
    }
    stalled_.clear();
    for (const auto& [table, groups] : moving) co_await finish_moves(table, state->version, groups);
    const bool knows_loads = rpc_.runtime().now() - started_at_ >= 2 * heartbeat_interval(*state);
    busy = co_await start_moves(next_moves(*catalog_.state(), knows_loads), Loads::Why::kPlacement) ||
           !moving.empty();
    busy = busy || co_await add_shards();
    settled_at_ = busy || !knows_loads ? 0 : state->version;
  }
}

// For tables that have gained nodes, or whose views are older than shards. Returns whether any lacked some.
Task<bool> Rebalancer::add_shards() {
  const auto state = catalog_.state();
  // A group that was founded without its nodes' lineages would need them all for its first election.
  const bool knows_nodes = std::ranges::none_of(nodes_in_touch(), [](const NodeDef& node) {
    return node.state == NodeState::kActive && node.lineage == consensus::kNoLineage;
  });
  bool any_lacked = false;
  for (const auto& [name, table] : state->tables) {
    if (!state->views.has_any_of(table->id)) continue;
    const auto count =
        static_cast<uint32_t>(table->shards.empty() ? usual_shard_count(*table) : least_shard_count(*table));
    if (count <= table->shards.size()) continue;
    any_lacked = true;
    if (knows_nodes) std::ignore = co_await catalog_.change(AddShards{table->id, count});
  }
  co_return any_lacked;
}

Task<> Rebalancer::judge_nodes() {
  const auto state = catalog_.state();
  const Duration patience = std::max(replace_after_, 3 * heartbeat_interval(*state));
  for (const NodeDef& node : state->nodes) {
    const bool is_silent = silence(node.address) > patience;
    if (node.is_given_up) {
      if (state->replicas_on(node.address) == 0)
        std::ignore = co_await catalog_.change(RemoveNode{node.address});
    } else if (node.state == NodeState::kActive && is_silent) {
      spdlog::warn("node {} has been silent for {} s; replacing its replicas", node.address, patience / 1s);
      std::ignore = co_await catalog_.change(SetNodeState{node.address, NodeState::kLost, node.state});
    } else if (node.state == NodeState::kLost && !is_silent && heard_at_.contains(node.address)) {
      spdlog::info("node {} is back", node.address);
      std::ignore = co_await catalog_.change(SetNodeState{node.address, NodeState::kActive, node.state});
    }
  }
}

Task<> Rebalancer::finish_moves(partition::TableId table, uint64_t version, Placements moving) {
  Release release{table};
  const auto check = [&](partition::PartitionId partition, Replicas replicas) -> Task<> {
    const auto moved = co_await floor_after_move({table, partition}, version, replicas);
    if (!moved) co_return;
    release.placements[partition] = replicas;
    release.floors[partition] = *moved->floor;
  };
  std::vector<Task<>> checks;
  for (const auto& [partition, replicas] : moving) checks.push_back(check(partition, replicas));
  co_await when_all(rpc_.runtime(), std::move(checks));
  if (release.placements.empty()) co_return;
  rpc_.runtime().metrics()["catalog_moves_finished_total"] += std::ssize(release.placements);
  std::ignore = co_await catalog_.change(std::move(release));
}

Task<std::optional<CheckMembers::Reply>> Rebalancer::floor_after_move(consensus::GroupId group,
                                                                      uint64_t version, Replicas replicas) {
  bool has_leader = false;
  bool has_room = true;
  const auto state = catalog_.state();
  for (const Address& node : replicas) {
    // Waiting for it would hold up every other move.
    if (const NodeDef* known = state->find_node(node); known != nullptr && known->is_given_up) continue;
    const Result<CheckMembers::Reply> reply =
        co_await rpc_.call(node, CheckMembers{version, group, replicas}, 1s);
    if (!reply) continue;
    if (reply->floor) co_return *reply;
    has_leader |= reply->has_leader;
    has_room &= !reply->is_full;
  }
  if (!has_leader || !has_room) stalled_.insert(group);
  co_return std::nullopt;
}

std::vector<Relocate> Rebalancer::next_moves(const State& state, bool may_move_leaders) const {
  auto moving = moving_groups(state);
  const bool is_still = moving.empty();
  // A node that is being drained is never marked as lost, but no move can wait for a dead one.
  std::vector<NodeDef> nodes = state.nodes;
  for (NodeDef& node : nodes) {
    if (node.state == NodeState::kDraining && is_overdue(node, state)) node.state = NodeState::kLost;
  }
  Forecast forecast = loads_.forecast(state, rpc_.runtime().now());
  const auto plan = [&](partition::TableId table, const std::vector<Replicas>& groups, Transfers& transfers,
                        Leaders leaders) {
    const auto may_lead = [&](partition::PartitionId group, const Address& node) {
      return may_move_leaders && forecast.allows({table, group}, node);
    };
    return Relocate{table, plan_moves(nodes, groups, moving[table], transfers, may_lead, leaders)};
  };
  Transfers none;
  Transfers transfers = running_transfers(state, nodes, stalled_);
  std::vector<Relocate> plans = {plan(kKeepers, {state.keepers}, none, Leaders::kSpread)};
  for (const partition::TablePtr& table : tables_with_groups(state)) {
    plans.push_back(plan(table->id, table->partitions, transfers, leaders_of(*table)));
    plans.back().placements.merge(plan_shard_moves(state.nodes, *table, moving[table->id]));
  }
  std::erase_if(plans, [](const Relocate& relocate) { return relocate.placements.empty(); });
  if (plans.empty() && is_still && knows_all_sizes(state))
    plans = even_out_bytes(state, bytes_, growth_, slack_bytes_);
  return plans;
}

// Returns whether there was anything to start.
Task<bool> Rebalancer::start_moves(std::vector<Relocate> plans, Loads::Why why) {
  for (auto& [table, moves] : plans) {
    // The clock lives with the first partition, so that it needs no majority that the table does not.
    if (table != kKeepers && moves.contains(0)) moves[partition::kClock] = moves[0];
    loads_.note_move({table, moves}, why, rpc_.runtime().now());
    if (const partition::TablePtr def = find(catalog_.state()->tables, table))
      keep_mergers_in_place(*def, moves);
    std::ignore = co_await catalog_.change(Relocate{table, moves});
  }
  co_return !plans.empty();
}

}  // namespace millrace::catalog
