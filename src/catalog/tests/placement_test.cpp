#include "catalog/model/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "catalog/model/shards.h"

namespace millrace::catalog {
namespace {

using partition::Replicas;

std::vector<NodeDef> make_nodes(size_t count, size_t zones) {
  std::vector<NodeDef> nodes(count);
  for (size_t i = 0; i < count; ++i)
    nodes[i] = {fmt::format("{}:{}", i % zones, i), std::to_string(i % zones)};
  return nodes;
}

struct Census {
  explicit Census(const std::vector<Replicas>& groups) {
    for (const Replicas& replicas : groups) {
      ++leads[replicas.front()];
      std::set<char> zones;
      for (const Address& node : replicas) {
        ++holds[node];
        zones.insert(node.front());
        peers[node].insert(replicas.begin(), replicas.end());
        peers_max = std::max(peers_max, peers[node].size() - 1);
      }
      zones_min = std::min(zones_min, zones.size());
      EXPECT_EQ(std::set(replicas.begin(), replicas.end()).size(), kReplicas);
    }
  }

  static int spread(const std::map<Address, int>& counts) {
    const auto [least, most] =
        std::ranges::minmax_element(counts, {}, [](const auto& entry) { return entry.second; });
    return most->second - least->second;
  }

  std::map<Address, int> holds;
  std::map<Address, int> leads;
  std::map<Address, std::set<Address>> peers;
  size_t peers_max = 0;
  size_t zones_min = kReplicas;
};

// Returns the number of replicas that were copied.
size_t settle(const std::vector<NodeDef>& nodes, std::vector<Replicas>& groups) {
  for (size_t copied = 0;;) {
    Transfers transfers;
    const Placements moves = plan_moves(nodes, groups, {}, transfers);
    if (moves.empty()) return copied;
    for (const auto& [node, count] : transfers.by_node) EXPECT_LE(count, Transfers::kPerNodeMax);
    for (const auto& [group, replicas] : moves) {
      copied += std::ranges::is_permutation(groups[group], replicas) ? 0 : 1;
      groups[group] = replicas;
    }
  }
}

TEST(PlacementTest, ANewTableIsEvenWithFewPeersAndNeedsNoMove) {
  for (const size_t count : {3, 4, 5, 6, 7, 8, 80, 1000}) {
    SCOPED_TRACE(count);
    const auto nodes = make_nodes(count, 1);
    auto groups = place_groups(nodes, std::max<size_t>(64, 8 * count), 0);
    const Census census(groups);
    EXPECT_EQ(census.leads.size(), count);
    EXPECT_LE(Census::spread(census.holds), 1);
    EXPECT_LE(Census::spread(census.leads), 2);
    EXPECT_LE(census.peers_max, count % 3 == 0 ? 2 : 24);
    EXPECT_EQ(settle(nodes, groups), 0);
  }
}

TEST(PlacementTest, ByDefaultEachSetHasOneLeaderWhoseFollowersShareItsSuccession) {
  for (const size_t count : {3, 4, 5, 6, 7, 80, 81}) {
    SCOPED_TRACE(count);
    const auto nodes = make_nodes(count, 1);
    std::set<Address> first_leaders;
    for (size_t id = 0; id < 3; ++id) {
      CreateTable create;
      ASSERT_TRUE(place_table(nodes, kReplicas * id, create));
      const std::vector<Replicas>& groups = create.table.partitions;
      const Census census(groups);
      EXPECT_EQ(census.holds.size(), count);
      EXPECT_LE(census.leads.size(), count / 3 + (count % 3 == 0 ? 0 : 2));
      std::map<Address, size_t> inherits;
      for (const Replicas& replicas : groups)
        EXPECT_LE(++inherits[replicas[0] + replicas[1]], count % 3 == 0
                                                             ? (3 * groups.size() / count + 1) / 2
                                                             : 2 * ((groups.size() + count - 1) / count));
      Transfers transfers;
      EXPECT_TRUE(plan_moves(nodes, groups, {}, transfers, {}, leaders_of(create.table)).empty());
      first_leaders.insert(groups[0][0]);
    }
    EXPECT_GT(first_leaders.size(), count % 3 == 0 ? 2 : 0);
  }
}

TEST(PlacementTest, ShardsFollowATablesMachinesAndNotItsLeaders) {
  for (const auto& [machines, shards] : {std::pair{3, 1}, {6, 2}, {12, 4}, {80, 32}, {1000, 32}}) {
    SCOPED_TRACE(machines);
    const auto nodes = make_nodes(machines, 3);
    CreateTable create;
    ASSERT_TRUE(place_table(nodes, 0, create));
    EXPECT_EQ(usual_shard_count(create.table), shards);
    create.table.partitions = place_groups(nodes, create.table.partitions.size(), 0, Leaders::kSpread);
    EXPECT_EQ(usual_shard_count(create.table), shards);
  }
}

void expect_mergers_to_be_spread(std::vector<NodeDef> nodes, size_t rotation) {
  State state;
  state.layout = 9;
  state.nodes = std::move(nodes);
  CreateTable create;
  ASSERT_TRUE(place_table(state.nodes, rotation, create));
  add_shards(state, create.table, 32);
  std::set<Address> mergers;
  std::map<std::string, int> in_zone;
  for (const partition::ShardDef& shard : create.table.shards) {
    ASSERT_TRUE(shard.home);
    const partition::Replicas& home = create.table.partitions[*shard.home];
    EXPECT_TRUE(std::ranges::is_permutation(shard.replicas, home));
    EXPECT_NE(shard.replicas[0], home[0]);
    EXPECT_EQ(shard.replicas[1], home[0]);
    EXPECT_TRUE(mergers.insert(shard.replicas[0]).second);
    ++in_zone[state.find_node(shard.replicas[0])->zone];
  }
  for (const auto& [zone, count] : in_zone) EXPECT_LE(count, 12) << zone;
}

TEST(PlacementTest, ALargeTablesMergersAreEvenOverZonesAndLeadNothingAtRest) {
  for (const size_t count : {66, 80, 81}) {
    for (const size_t rotation : {0, 1, 5, 31}) {
      SCOPED_TRACE(fmt::format("{} nodes, rotation {}", count, rotation));
      std::vector<NodeDef> nodes = make_nodes(count, 3);
      expect_mergers_to_be_spread(nodes, rotation);
      std::ranges::sort(nodes, {}, &NodeDef::address);
      expect_mergers_to_be_spread(nodes, rotation);
    }
  }
}

// Each keeper places them by itself, and some may run 0.5.1. These are the places that it chooses.
TEST(PlacementTest, Layout7PlacesShardsAsItsReleaseDoes) {
  State state;
  state.layout = 7;
  state.nodes = make_nodes(6, 3);
  std::ranges::sort(state.nodes, {}, &NodeDef::address);
  partition::TableDef table;
  table.partitions = {{"0:0", "1:1", "2:2"}, {"0:3", "1:4", "2:5"}};
  table.clock = table.partitions.front();
  add_shards(state, table, 4);
  std::vector<Replicas> placed(table.shards.size());
  std::ranges::transform(table.shards, placed.begin(), &partition::ShardDef::replicas);
  EXPECT_EQ(placed,
            (std::vector<Replicas>{
                {"0:3", "1:4", "2:5"}, {"0:0", "1:1", "2:2"}, {"1:1", "0:0", "2:5"}, {"1:4", "0:0", "2:5"}}));
}

TEST(PlacementTest, NodesThatAreListedZoneByZoneFormTriplesToo) {
  std::vector<NodeDef> nodes = make_nodes(81, 3);
  std::ranges::sort(nodes, {}, &NodeDef::address);
  for (const size_t rotation : {0, 1, 31}) {
    const Census census(place_groups(nodes, 162, rotation, Leaders::kGathered));
    EXPECT_EQ(census.peers_max, 2);
    EXPECT_EQ(census.leads.size(), 27);
  }
}

TEST(PlacementTest, EveryGroupSpansThreeZonesEvenIfTheyAreUneven) {
  for (const size_t count : {3, 4, 8, 80}) {
    EXPECT_EQ(Census(place_groups(make_nodes(count, 3), 640, 1)).zones_min, 3);
  }
}

TEST(PlacementTest, NewNodesTakeTheirShareWithLittleMoreCopyingThanThat) {
  auto groups = place_groups(make_nodes(81, 3), 648, 0);
  const size_t copied = settle(make_nodes(102, 3), groups);
  const Census census(groups);
  EXPECT_EQ(census.leads.size(), 102);
  EXPECT_LE(Census::spread(census.holds), 1);
  EXPECT_LE(Census::spread(census.leads), 2);
  EXPECT_EQ(census.zones_min, 3);
  EXPECT_LE(copied, 648 * 3 * 21 / 102 * 5 / 4);
}

TEST(PlacementTest, ADrainingNodeEndsEmptyOrAtLeastLeadsNothing) {
  for (const size_t count : {3, 6}) {
    auto nodes = make_nodes(count, 3);
    auto groups = place_groups(nodes, 64, 0);
    nodes[0].state = NodeState::kDraining;
    settle(nodes, groups);
    const Census census(groups);
    EXPECT_FALSE(census.leads.contains(nodes[0].address));
    EXPECT_EQ(census.holds.contains(nodes[0].address), count == 3);
    EXPECT_EQ(census.zones_min, 3);
  }
}

TEST(PlacementTest, ANewTableAvoidsLostNodesUnlessItWouldLackReplicas) {
  auto nodes = make_nodes(4, 1);
  nodes[0].state = NodeState::kLost;
  EXPECT_FALSE(Census(place_groups(nodes, 8, 0)).holds.contains(nodes[0].address));
  nodes[1].state = NodeState::kLost;
  EXPECT_EQ(Census(place_groups(nodes, 8, 0)).holds.size(), 3);
}

TEST(PlacementTest, ATablePlacedOnANodeThatHasSinceBeenRemovedIsRefused) {
  State state;
  state.nodes = make_nodes(4, 1);
  CreateTable create;
  create.table.name = "readings";
  ASSERT_TRUE(place_table(state.nodes, 0, create));
  EXPECT_TRUE(changed(state, create));
  state.nodes.pop_back();
  const Result<State> refused = changed(state, create);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().message(), "the cluster has no node 0:3");
}

}  // namespace
}  // namespace millrace::catalog
