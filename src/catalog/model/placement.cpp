#include "catalog/model/placement.h"

#include <algorithm>
#include <numeric>

namespace millrace::catalog {
namespace {

using partition::Replicas;

// A placement being improved, with nodes by number.
class Layout {
 public:
  using Members = std::vector<size_t>;

  Layout(const std::vector<NodeDef>& nodes, size_t rotation, Leaders leaders) : leaders_(leaders) {
    std::map<std::string, size_t> zones;
    for (size_t i = 0; i < nodes.size(); ++i) {
      const NodeDef& node = nodes[(i + rotation) % nodes.size()];
      numbers_[node.address] = i;
      nodes_.push_back({&node, zones.emplace(node.zone, zones.size()).first->second});
      if (node.state == NodeState::kActive) active_.push_back(i);
    }
  }

  void add(const Replicas& replicas) {
    Members members;
    for (const Address& address : replicas) members.push_back(numbers_.at(address));
    add(std::move(members));
  }

  // Or several nodes of one zone would choose the same followers before those had chosen theirs.
  void alternate_zones() {
    std::map<size_t, size_t> seen_by_zone;
    std::vector<size_t> turns(nodes_.size());
    for (const size_t node : active_) turns[node] = seen_by_zone[nodes_[node].zone]++;
    std::ranges::sort(active_, {}, [&](size_t node) { return std::pair(turns[node], node); });
  }

  // Every active node leads the groups of one set. Where numbers allow, the sets are disjoint triples.
  void add_new(size_t groups) {
    std::vector<Members> sets;
    for (size_t i = 0; i < std::min(groups, active_.size()); ++i) {
      Members members = {active_[i]};
      while (members.size() < std::min(kReplicas, active_.size())) {
        members.push_back(*best_for(members, [&](size_t node) {
          const int follows = nodes_[node].holds - nodes_[node].leads;
          return follows < static_cast<int>(kReplicas) - 1 ? 0 : follows;
        }));
      }
      add(sets.emplace_back(std::move(members)));
    }
    while (groups_.size() + sets.size() <= groups) {
      for (Members& members : sets) {
        // The second takes over if the first fails, so a leader's followers take turns at that.
        std::reverse(members.begin() + 1, members.end());
        add(members);
      }
    }
    const auto burden = [&](const Members& set) {
      return std::pair(nodes_[set[0]].leads, nodes_[set[0]].holds);
    };
    while (groups_.size() < groups) add(*std::ranges::min_element(sets, {}, burden));
  }

  // Gives each set of new groups one leader, from the `first` node on. The zones take turns at leading, so
  // that each also has its share of the followers, where mergers go. Those take turns at being second.
  void gather_new(size_t first) {
    std::vector<bool> is_claimed(groups_.size());
    std::vector<size_t> candidates = active_;
    std::ranges::rotate(candidates, candidates.begin() + static_cast<ptrdiff_t>(first % candidates.size()));
    std::map<size_t, int> leaders_by_zone;
    while (!candidates.empty()) {
      const auto next = std::ranges::min_element(
          candidates, {}, [&](size_t node) { return leaders_by_zone[nodes_[node].zone]; });
      const size_t leader = *next;
      candidates.erase(next);
      std::map<size_t, int> seconds;
      for (size_t group = 0; group < groups_.size(); ++group) {
        Members& members = groups_[group];
        if (is_claimed[group] || !has(members, leader)) continue;
        is_claimed[group] = true;
        count(members, -1);
        std::ranges::sort(members, {},
                          [&](size_t node) { return std::tuple(node != leader, seconds[node], node); });
        count(members, 1);
        if (members.size() > 1) ++seconds[members[1]];
      }
      if (!seconds.empty()) ++leaders_by_zone[nodes_[leader].zone];
    }
  }

  // Makes the most important improvement that it can to each group that `is_free`, as long as `may_copy` from
  // one node to another. Returns the groups changed.
  std::vector<size_t> improve(auto is_free, auto may_copy, const MayLead& may_lead = {}) {
    std::vector<size_t> changed;
    const auto sweep = [&](auto step, bool even_if_moving) {
      for (size_t group = 0; group < groups_.size(); ++group) {
        if (!even_if_moving && (!is_free(group) || std::ranges::count(changed, group) > 0)) continue;
        const Members& before = groups_[group];
        const std::optional<Members> after = (this->*step)(before);
        if (!after) continue;
        const auto newcomer = std::ranges::find_if(*after, [&](size_t node) { return !has(before, node); });
        if (newcomer != after->end() && !may_copy(address(source_of(before)), address(*newcomer))) continue;
        if (newcomer == after->end() && may_lead && is_active(before.front()) &&
            !may_lead(group, address(after->front())))
          continue;
        count(before, -1);
        count(groups_[group] = *after, 1);
        changed.push_back(group);
      }
    };
    sweep(&Layout::evacuated, true);
    sweep(&Layout::spread, false);
    sweep(&Layout::evened, false);
    sweep(&Layout::better_led, false);
    return changed;
  }

  Replicas replicas(size_t group) const {
    Replicas replicas;
    for (const size_t node : groups_[group]) replicas.push_back(address(node));
    return replicas;
  }

 private:
  struct Node {
    const NodeDef* def;
    size_t zone;
    int holds = 0;
    int leads = 0;
    std::map<size_t, int> shared;  // By peer, the groups in common.
  };

  static bool has(const Members& members, size_t node) { return std::ranges::count(members, node) > 0; }
  const Address& address(size_t node) const { return nodes_[node].def->address; }
  bool is_active(size_t node) const { return nodes_[node].def->state == NodeState::kActive; }

  size_t source_of(const Members& members) const {
    return *std::ranges::min_element(members, {},
                                     [&](size_t n) { return nodes_[n].def->state == NodeState::kLost; });
  }

  void add(Members members) { count(groups_.emplace_back(std::move(members)), 1); }

  void count(const Members& members, int by) {
    least_by_zone_.clear();
    nodes_[members.front()].leads += by;
    for (const size_t node : members) {
      nodes_[node].holds += by;
      for (const size_t peer : members) {
        nodes_[node].shared[peer] += by;
        if (nodes_[node].shared[peer] == 0) nodes_[node].shared.erase(peer);
      }
    }
  }

  int zone_clashes(const Members& others, size_t node) const {
    return std::ranges::count(others, nodes_[node].zone, [&](size_t other) { return nodes_[other].zone; });
  }

  // The active node that best completes a group.
  std::optional<size_t> best_for(const Members& others, auto load) const {
    std::optional<std::tuple<int, int, int, size_t>> best;
    for (const size_t node : active_) {
      if (has(others, node)) continue;
      const int strangers =
          std::ranges::count_if(others, [&](size_t other) { return !nodes_[other].shared.contains(node); });
      const std::tuple rank(zone_clashes(others, node), load(node), strangers, node);
      if (!best || rank < *best) best = rank;
    }
    return best ? std::optional(std::get<3>(*best)) : std::nullopt;
  }

  // The group with the best replacement for the member at `place`, if that `is_better(clashes, holds)`.
  std::optional<Members> replaced(Members members, size_t place, auto is_better) {
    Members others = members;
    others.erase(others.begin() + place);
    // Most calls find nothing, and this finds that out without looking at every node.
    const auto suits = [&](size_t node) { return is_better(zone_clashes(others, node), nodes_[node].holds); };
    if (std::ranges::none_of(least_by_zone(), [&](const auto& zone) { return suits(zone.second); }))
      return {};
    const auto best = best_for(others, [&](size_t node) { return nodes_[node].holds; });
    if (!best || *best == members[place] || !suits(*best)) return {};
    members[place] = *best;
    return members;
  }

  const std::map<size_t, size_t>& least_by_zone() {
    if (!least_by_zone_.empty()) return least_by_zone_;
    for (const size_t node : active_) {
      size_t& least = least_by_zone_.emplace(nodes_[node].zone, node).first->second;
      if (nodes_[node].holds < nodes_[least].holds) least = node;
    }
    return least_by_zone_;
  }

  std::optional<Members> evacuated(const Members& members) {
    for (size_t place = 0; place < members.size(); ++place) {
      if (is_active(members[place])) continue;
      if (auto better = replaced(members, place, [](int, int) { return true; })) return better;
    }
    return {};
  }

  std::optional<Members> spread(const Members& members) {
    for (size_t place = members.size(); place-- > 0;) {
      const int clashes_now = zone_clashes(members, members[place]) - 1;
      if (auto better = replaced(members, place, [&](int clashes, int) { return clashes < clashes_now; }))
        return better;
    }
    return {};
  }

  std::optional<Members> evened(const Members& members) {
    std::vector<size_t> places(members.size());
    std::iota(places.begin(), places.end(), 0);
    std::ranges::sort(places, std::greater(),
                      [&](size_t at) { return std::pair(nodes_[members[at]].holds, at); });
    for (const size_t place : places) {
      const int clashes_now = zone_clashes(members, members[place]) - 1;
      const int holds_now = nodes_[members[place]].holds;
      const auto is_better = [&](int clashes, int holds) {
        return clashes <= clashes_now && holds + 1 < holds_now;
      };
      if (auto better = replaced(members, place, is_better)) return better;
    }
    return {};
  }

  std::optional<Members> better_led(const Members& members) {
    const auto burden = [&](size_t node) {
      const int leads = nodes_[node].leads + (node == members.front() ? 0 : 1);
      return std::pair(!is_active(node), leaders_ == Leaders::kSpread ? leads : -leads);
    };
    const auto best = std::ranges::min_element(members, {}, burden);
    if (best == members.begin()) return {};
    Members reordered = members;
    std::swap(reordered.front(), reordered[best - members.begin()]);
    return reordered;
  }

  Leaders leaders_;
  std::vector<Node> nodes_;
  std::map<Address, size_t> numbers_;
  std::vector<size_t> active_;
  std::vector<Members> groups_;
  std::map<size_t, size_t> least_by_zone_;  // The active node that holds least. Empty when out of date.
};

size_t count_active(const std::vector<NodeDef>& nodes) {
  return std::ranges::count(nodes, NodeState::kActive, &NodeDef::state);
}

}  // namespace

std::vector<Replicas> place_groups(const std::vector<NodeDef>& nodes, size_t groups, size_t rotation,
                                   Leaders leaders, NodeOrder order) {
  // Three replicas on any nodes are safer than fewer on good ones.
  std::vector<NodeDef> usable = nodes;
  for (const NodeState state : {NodeState::kDraining, NodeState::kLost}) {
    for (NodeDef& node : usable) {
      if (node.state == state && count_active(usable) < kReplicas) node.state = NodeState::kActive;
    }
  }

  Layout layout(usable, rotation, leaders);
  if (order == NodeOrder::kAlternatingZones) layout.alternate_zones();
  layout.add_new(groups);
  if (leaders == Leaders::kGathered) layout.gather_new(rotation / kReplicas % kReplicas);
  const auto always = [](const auto&...) { return true; };
  while (!layout.improve(always, always).empty()) {
  }
  std::vector<Replicas> placement(groups);
  for (size_t group = 0; group < groups; ++group) placement[group] = layout.replicas(group);
  return placement;
}

Result<> place_table(const std::vector<NodeDef>& nodes, size_t rotation, CreateTable& create) {
  if (!create.table.partitions.empty() || create.table.colocate_with != 0) return {};
  if (create.partitions > kPartitionsMax) {
    return fail(sqlstate::kLimitExceeded, "a table may have at most {} partitions", kPartitionsMax);
  }
  // Six to a set divide evenly among its three nodes, and between the two that survive their leader. A small
  // cluster gets more, so that it can grow.
  const size_t by_default = std::clamp<size_t>(2 * nodes.size(), 6 * kReplicas, kPartitionsMax);
  create.table.gathers_leaders |= create.partitions == 0;
  create.table.partitions = place_groups(nodes, create.partitions > 0 ? create.partitions : by_default,
                                         rotation, leaders_of(create.table));
  create.table.clock = create.table.partitions.front();
  return {};
}

Placements plan_moves(const std::vector<NodeDef>& nodes, const std::vector<Replicas>& groups,
                      const Placements& moving, Transfers& transfers, const MayLead& may_lead,
                      Leaders leaders) {
  Layout layout(nodes, 0, leaders);
  for (const Replicas& replicas : groups) layout.add(replicas);
  const auto is_free = [&](size_t group) { return !moving.contains(group); };
  const auto may_copy = [&](const Address& from, const Address& to) {
    int& sent = transfers.by_node[from];
    int& received = transfers.by_node[to];
    if (std::max(sent, received) >= Transfers::kPerNodeMax) return false;
    ++sent;
    ++received;
    return true;
  };
  Placements moves;
  for (const size_t group : layout.improve(is_free, may_copy, may_lead))
    moves[group] = layout.replicas(group);
  return moves;
}

}  // namespace millrace::catalog
