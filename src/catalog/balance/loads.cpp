#include "catalog/balance/loads.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

namespace millrace::catalog {
namespace {

constexpr double kBusy = 0.6;
constexpr double kCalm = 0.3;
// A move must leave its target no busier than this part of what its source was.
constexpr double kGainMin = 0.85;
constexpr double kHeirShare = 0.75;  // Of its load, that counts in choosing between it and the third replica.
constexpr double kFollowerWork = 0.15;  // Of a leader's.
// A node that leads less is busy for other reasons.
constexpr double kWorkMin = 500e3;
// Two followers take over what a node leads within 2 s, if it is no more than this.
constexpr double kGatheredWorkMax = 20e6;
// After a group has moved: until its nodes' reports show that, until it may move again, and until it may
// return.
constexpr Duration kSettlingTime = 3 * Load::kMemory;
constexpr Duration kStayMin = 1min;
constexpr Duration kReturnDelay = 10min;
// Longer than a burst of scanning, or of a neighbour on the same host.
constexpr Duration kBusyTimeMin = 20s;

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
  if (!group.may_return || !nodes_[to].busy_per_work || nodes_[to].busy_with(group.moving_work) > kCalm)
    return false;
  if (nodes_[to].work + group.moving_work >
      std::max(kGatheredWorkMax / 2, nodes_[group.replicas.front()].work))
    return false;
  move(group, to);
  return true;
}

std::optional<consensus::GroupId> Forecast::shed_one(const Address& from, bool with_merger) {
  std::optional<std::pair<consensus::GroupId, Address>> best;
  double best_outcome = nodes_[from].busy_with(0);
  const double target_max = kGainMin * best_outcome;
  for (const auto& [id, group] : groups_) {
    if (!group.may_leave || group.replicas.front() != from || group.has_merger != with_merger) continue;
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

// It goes on to well under the limit, since a node that is full has been holding writes back.
std::vector<Relocate> Forecast::relieve() {
  std::map<partition::TableId, Placements> moves;
  for (const auto& [address, node] : nodes_) {
    if (!node.needs_relief || node.work < kWorkMin) continue;
    while (node.busy_with(0) > kCalm) {
      std::optional<consensus::GroupId> id = shed_one(address, false);
      // A merger takes along work that no forecast knows of.
      if (!id && node.busy_with(0) > kBusy) id = shed_one(address, true);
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
  auto& lately = lately_busy_[node];
  // What came before a silence says nothing of now.
  if (!lately.empty() && now - lately.back().first > kBusyTimeMin) lately.clear();
  lately.emplace_back(now, load.busy_permille / 1e3);
  while (lately.size() > 1 && now - lately[1].first >= kBusyTimeMin) lately.pop_front();
  reports_[node] = {now, std::move(load)};
}

void Loads::note_move(const Relocate& move, Instant now) {
  std::erase_if(moved_at_, [&](const auto& moved) { return now - moved.second >= kReturnDelay; });
  for (const auto& [partition, replicas] : move.placements) moved_at_[{move.table, partition}] = now;
}

Forecast Loads::forecast(const State& state, Instant now) const {
  const auto is_fresh = [&](Instant heard_at) { return now - heard_at <= 3 * heartbeat_interval(state); };
  Forecast forecast;
  std::set<Address> unsettled;
  std::set<Address> moved;  // Those of a group that has not been left alone for long.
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

      const Duration stayed = moved_at_.contains(id) ? now - moved_at_.at(id) : kReturnDelay;
      if (stayed < kSettlingTime) unsettled.insert(group.replicas.begin(), group.replicas.end());
      if (stayed < kReturnDelay) moved.insert(group.replicas.begin(), group.replicas.end());
      const auto history = table->relocations.find(id.index);
      if (leader != group.replicas.front() ||
          (history != table->relocations.end() && !history->second.leaving.empty()))
        continue;
      group.moving_work = (1 - kFollowerWork) * work;
      group.has_merger =
          std::ranges::count(table->shards, std::optional(id.index), &partition::ShardDef::home) > 0;
      group.may_leave = stayed >= kStayMin;
      group.may_return = stayed >= kReturnDelay;
    }
  }
  for (auto& [address, node] : forecast.nodes_) {
    const auto report = reports_.find(address);
    const NodeDef* def = state.find_node(address);
    if (report == reports_.end() || !is_fresh(report->second.first) || unsettled.contains(address) ||
        def == nullptr || def->state != NodeState::kActive)
      continue;
    const auto& lately = lately_busy_.at(address);
    const auto busy_lately = lately | std::views::values;
    const double latest = busy_lately.back();
    const bool leads_for_its_set = node.led > 2 * node.followed && !moved.contains(address);
    const bool leads_too_much = node.led > std::max(kGatheredWorkMax, 2 * node.followed);
    const bool stays_busy =
        now - lately.front().first >= kBusyTimeMin && std::ranges::min(busy_lately) > kBusy;
    const double mean = std::accumulate(busy_lately.begin(), busy_lately.end(), 0.0) / std::ssize(lately);
    const double busy = leads_for_its_set ? latest : mean;
    node.only_leads_too_much = leads_too_much && busy <= kBusy;
    node.needs_relief = leads_too_much || stays_busy || (leads_for_its_set && latest > kBusy);
    node.busy_per_work = std::max(busy, leads_too_much ? 1.1 * kBusy : 0) / node.work;
  }
  // A calm follower of a gathered table is mostly busy with fixed costs, which say nothing of what leading
  // would cost it. Taken for that, they would leave the set half spread, and more moves to be made later.
  for (const auto& [id, group] : forecast.groups_) {
    const Forecast::Node& leader = forecast.nodes_[group.replicas.front()];
    if (!leader.needs_relief || !leader.busy_per_work || !find(state.tables, id.table)->gathers_leaders)
      continue;
    for (const Address& address : group.replicas) {
      Forecast::Node& node = forecast.nodes_[address];
      if (node.busy_per_work && node.led == 0 && !moved.contains(address) && node.busy_with(0) <= kCalm)
        node.busy_per_work = leader.busy_per_work;
    }
  }
  return forecast;
}

}  // namespace millrace::catalog
