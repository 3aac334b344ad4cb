#include "catalog/balance/loads.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

namespace millrace::catalog {
namespace {

constexpr double kBusy = 0.6;
constexpr double kFull = 0.85;
constexpr double kCalm = 0.3;
constexpr double kNearlyBusy = (kBusy + kCalm) / 2;
// A move must leave its target no busier than this part of what its source was.
// Once a set has spread, its nodes differ by chance too, and a move stalls writes for longer.
constexpr double kGainMin = 0.85;
constexpr double kLaterGainMin = 0.7;
constexpr double kHeirShare = 0.75;  // Of its load, that counts in choosing between it and the third replica.
constexpr double kFollowerWork = 0.15;  // Of a leader's.
// A node that leads less is busy for other reasons.
constexpr double kWorkMin = 500e3;
// Two followers take over what a node leads within 2 s, if it is no more than this.
constexpr double kGatheredWorkMax = 20e6;
// After a group has moved: until its nodes' reports show that, until it may move again, and until it may
// return if load has moved leaders among its nodes twice.
constexpr Duration kSettlingTime = 3 * Load::kMemory;
constexpr Duration kStayMin = 1min;
constexpr Duration kReturnDelay = 10min;
// Longer than a burst of scanning, or of a neighbour on the same host.
constexpr Duration kBusyTimeMin = 20s;
// Longer than the writes that waited for a failover take. What a node has inherited then stays with it, and
// every final waits for the slices that it falls behind with.
constexpr Duration kHeirFullTimeMin = 6s;
// Longer than a failover's or a move's backlog takes, and well within the time by which slices are early.
constexpr Duration kLagTimeMin = 6s;

// The least of the reports that cover the last `span`, or zero if they cover less.
template <class Sample, class Figure>
Figure least(const std::deque<Sample>& reports, Figure Sample::* figure, Duration span, Instant now) {
  Figure found = reports.back().*figure;
  for (const Sample& report : std::views::reverse(reports)) {
    found = std::min(found, report.*figure);
    if (now - report.at >= span) return found;
  }
  return {};
}

}  // namespace

void Forecast::move(Group& group, const Address& to) {
  nodes_[group.replicas.front()].work -= group.moving_work;
  nodes_[to].work += group.moving_work;
  std::iter_swap(group.replicas.begin(), std::ranges::find(group.replicas, to));
  group.may_leave = group.may_return = false;
}

bool Forecast::allows(consensus::GroupId id, const Address& to) {
  const auto found = groups_.find(id);
  if (found == groups_.end()) return true;
  Group& group = found->second;
  if (!group.may_return || !nodes_[to].busy_per_work || nodes_[to].busy_at_worst > kBusy ||
      nodes_[to].busy_with(group.moving_work) > kCalm)
    return false;
  if (nodes_[to].work + group.moving_work >
      std::max(kGatheredWorkMax / 2, nodes_[group.replicas.front()].work))
    return false;
  move(group, to);
  return true;
}

std::optional<consensus::GroupId> Forecast::shed_one(const Address& from) {
  std::optional<std::pair<consensus::GroupId, Address>> best;
  // No forecast says how little a node that lags would keep up with.
  double best_outcome = std::max(nodes_[from].busy_with(0), nodes_[from].lags ? 1.0 : 0);
  const double target_max =
      (nodes_[from].leads_for_its_set || nodes_[from].only_leads_too_much ? kGainMin : kLaterGainMin) *
      best_outcome;
  for (const auto& [id, group] : groups_) {
    if (!group.may_leave || group.replicas.front() != from) continue;
    const auto busy_after = [&](const Address& to) {
      return to != from && nodes_[to].busy_per_work ? nodes_[to].busy_with(group.moving_work) : INFINITY;
    };
    // The second replica has the entries in memory, and gets the group anyway if its leader gives up.
    const Address& to = *std::ranges::min_element(group.replicas, {}, [&](const Address& node) {
      const bool is_heir = group.replicas.size() > 1 && node == group.replicas[1];
      return busy_after(node) * (is_heir && busy_after(node) <= target_max ? kHeirShare : 1);
    });
    const double outcome = std::max(busy_after(to), nodes_[from].busy_with(-group.moving_work));
    if (busy_after(to) > target_max || outcome >= best_outcome) continue;
    if (nodes_[from].only_leads_too_much &&
        nodes_[to].work + group.moving_work > kGainMin * nodes_[from].work)
      continue;
    best = {id, to};
    best_outcome = outcome;
  }
  if (!best) return std::nullopt;
  move(groups_.at(best->first), best->second);
  return best->first;
}

// No forecast knows a merger's work, so it goes only to a node that is half as busy.
std::optional<consensus::GroupId> Forecast::shed_merger(const Address& from) {
  for (auto& [id, shard] : shards_) {
    if (!shard.may_leave || shard.replicas.front() != from) continue;
    const auto busy_if_free = [&](const Address& to) {
      const bool merges = std::ranges::any_of(shards_, [&](const auto& other) {
        return other.first.table == id.table && other.second.replicas.front() == to;
      });
      return merges || !nodes_[to].busy_per_work ? INFINITY : nodes_[to].busy_with(0);
    };
    const Address to = std::ranges::min(shard.replicas, {}, busy_if_free);
    if (busy_if_free(to) > nodes_[from].busy_with(0) / 2) continue;
    move(shard, to);
    return id;
  }
  return std::nullopt;
}

// Every write needs every partition, so each round of moves holds up the whole table. When one of its sets
// spreads, so do those that would soon follow, and each in one step.
void Forecast::spread_sets_together(const State& state) {
  std::set<partition::TableId> spreading;
  for (const auto& [id, group] : groups_) {
    const Node& leader = nodes_[group.replicas.front()];
    if (leader.needs_relief && leader.leads_for_its_set) spreading.insert(id.table);
  }
  for (const auto& [id, group] : groups_) {
    Node& leader = nodes_[group.replicas.front()];
    if (!leader.busy_per_work || !find(state.tables, id.table)->gathers_leaders) continue;
    leader.needs_relief |=
        spreading.contains(id.table) && leader.leads_for_its_set && leader.busy_with(0) > kNearlyBusy;
    if (!leader.needs_relief) continue;
    // A follower is mostly busy with fixed costs, which say nothing of what leading would cost it.
    for (const Address& address : group.replicas) {
      Node& node = nodes_[address];
      const double busy = node.busy_with(0);
      if (!node.is_mere_follower || !node.busy_per_work || busy > kBusy) continue;
      node.is_mere_follower = false;
      node.busy_per_work = leader.busy_per_work;
      node.busy_besides = std::max(busy - kCalm, 0.0);
    }
  }
}

// It goes on to well under the limit, since a node that is full has been holding writes back.
std::vector<Relocate> Forecast::relieve() {
  std::map<partition::TableId, Placements> moves;
  for (const auto& [address, node] : nodes_) {
    if (!node.needs_relief) continue;
    if (node.delays_finals || (node.led == 0 && node.busy_at_best > kFull)) {
      if (const auto id = shed_merger(address)) moves[id->table][id->index] = shards_.at(*id).replicas;
    }
    if (node.work < kWorkMin && !node.lags) continue;
    while (node.leads_for_its_set || node.lags || node.busy_with(0) > kCalm) {
      const std::optional<consensus::GroupId> id = shed_one(address);
      if (!id) break;
      moves[id->table][id->index] = groups_.at(*id).replicas;
    }
  }
  std::vector<Relocate> plans;
  plans.reserve(moves.size());
  for (auto& [table, placements] : moves) plans.push_back({table, std::move(placements)});
  return plans;
}

void Loads::hear(const Address& node, Load load, Instant now) {
  std::deque<Sample>& lately = lately_[node];
  // What came before a silence says nothing of now.
  if (!lately.empty() && now - lately.back().at > kBusyTimeMin) lately.clear();
  lately.push_back({now, load.busy_permille / 1e3, load.lags});
  while (lately.size() > 1 && now - lately[1].at >= kBusyTimeMin) lately.pop_front();
  reports_[node] = {now, std::move(load)};
}

void Loads::note_move(const Relocate& move, Why why, Instant now) {
  std::erase_if(last_moves_, [&](const auto& last) { return now - last.second.at >= kReturnDelay; });
  std::erase_if(held_until_, [&](const auto& held) { return now - held.second >= kReturnDelay; });
  std::set<Address> nodes;
  for (const auto& [partition, replicas] : move.placements) {
    LastMove& last = last_moves_[{move.table, partition}];
    last = {now, why, why == Why::kLoad && last.why == Why::kLoad};
    if (why == Why::kLoad) nodes.insert(replicas.begin(), replicas.end());
  }
  for (const Address& node : nodes) {
    const Duration stay = held_until_.contains(node) ? kReturnDelay : kStayMin;
    held_until_[node] = now + stay;
  }
}

Forecast Loads::forecast(const State& state, Instant now) const {
  const auto is_fresh = [&](Instant heard_at) { return now - heard_at <= 3 * heartbeat_interval(state); };
  const auto last_move = [&](consensus::GroupId id) {
    return last_moves_.contains(id) ? last_moves_.at(id) : LastMove{now - kReturnDelay};
  };
  Forecast forecast;
  std::set<partition::TablePtr> busy_tables;
  std::set<Address> unsettled;
  std::set<Address> moved;  // Those of a group that load has moved lately.
  std::set<Address> heirs;  // They lead a group in another's stead.
  for (const auto& [leader, report] : reports_) {
    if (now - report.first >= kReturnDelay) continue;
    for (const auto& [id, bytes_per_second] : report.second.led) {
      const partition::TablePtr table = find(state.tables, id.table);
      if (!table || id.index >= table->partitions.size()) continue;
      Forecast::Group& group = forecast.groups_[id];
      group.replicas = table->partitions[id.index];
      if (!is_fresh(report.first)) continue;
      const auto work = static_cast<double>(bytes_per_second);
      for (const Address& address : group.replicas) {
        Forecast::Node& node = forecast.nodes_[address];
        (address == leader ? node.led : node.followed) += work;
        node.work = node.led + kFollowerWork * node.followed;
      }

      busy_tables.insert(table);
      const LastMove last = last_move(id);
      const Duration stayed = now - last.at;
      if (stayed < kSettlingTime) unsettled.insert(group.replicas.begin(), group.replicas.end());
      if (last.why == Why::kLoad && stayed < kReturnDelay)
        moved.insert(group.replicas.begin(), group.replicas.end());
      if (leader != group.replicas.front()) heirs.insert(leader);
      const auto history = table->relocations.find(id.index);
      if (leader != group.replicas.front() ||
          (history != table->relocations.end() && !history->second.leaving.empty()))
        continue;
      group.moving_work = (1 - kFollowerWork) * work;
      // The first move was a guess: a follower's load does not show how slow it is.
      group.may_leave = stayed >= (last.is_repeated         ? kStayMin
                                   : last.why == Why::kLoad ? kBusyTimeMin
                                                            : kSettlingTime);
      group.may_return =
          stayed >= kStayMin && (!held_until_.contains(leader) || now >= held_until_.at(leader));
    }
  }
  for (const partition::TablePtr& table : busy_tables) {
    for (uint32_t index = 0; index < table->shards.size(); ++index) {
      const consensus::GroupId id{table->id, partition::shard_group(index)};
      if (!table->shards[index].home) continue;
      forecast.shards_[id] = {.replicas = table->shards[index].replicas,
                              .may_leave = now - last_move(id).at >= kReturnDelay};
    }
  }
  for (auto& [address, node] : forecast.nodes_) {
    const auto report = reports_.find(address);
    const NodeDef* def = state.find_node(address);
    if (report == reports_.end() || !is_fresh(report->second.first) || unsettled.contains(address) ||
        def == nullptr || def->state != NodeState::kActive)
      continue;
    const std::deque<Sample>& lately = lately_.at(address);
    const auto busy_lately = lately | std::views::transform(&Sample::busy);
    const double latest = busy_lately.back();
    const bool leads_for_its_set = node.led > 2 * node.followed && !moved.contains(address);
    const bool leads_too_much = node.led > std::max(kGatheredWorkMax, 2 * node.followed);
    const bool stays_busy = least(lately, &Sample::busy, kBusyTimeMin, now) > kBusy;
    const bool is_full_heir =
        heirs.contains(address) && least(lately, &Sample::busy, kHeirFullTimeMin, now) > kFull;
    const double mean = std::accumulate(busy_lately.begin(), busy_lately.end(), 0.0) / std::ssize(lately);
    node.lags = least(lately, &Sample::lags, kLagTimeMin, now);
    node.delays_finals = node.lags && report->second.second.finals_are_late;
    // One that has only begun to lag is given nothing more.
    const double busy =
        std::max(leads_for_its_set || is_full_heir ? latest : mean, lately.back().lags ? 1.0 : 0);
    node.leads_for_its_set = leads_for_its_set;
    node.is_mere_follower = node.led == 0 && !moved.contains(address);
    node.busy_at_best = std::ranges::min(busy_lately);
    node.busy_at_worst = std::ranges::max(busy_lately);
    node.only_leads_too_much = leads_too_much && busy <= kBusy;
    node.needs_relief =
        node.lags || leads_too_much || stays_busy || is_full_heir || (leads_for_its_set && latest > kBusy);
    node.busy_per_work = std::max(busy, leads_too_much ? 1.1 * kBusy : 0) / node.work;
  }
  forecast.spread_sets_together(state);
  return forecast;
}

void keep_mergers_in_place(const partition::TableDef& table, Placements& moves) {
  for (uint32_t index = 0; index < table.shards.size(); ++index) {
    const partition::ShardDef& shard = table.shards[index];
    const auto shares_its_merger = [&](const partition::ShardDef& other) {
      return &other != &shard && other.replicas.front() == shard.replicas.front();
    };
    if (shard.home && moves.contains(*shard.home) &&
        std::ranges::is_permutation(moves.at(*shard.home), shard.replicas) &&
        std::ranges::none_of(table.shards, shares_its_merger))
      moves.try_emplace(partition::shard_group(index), shard.replicas);
  }
}

}  // namespace millrace::catalog
