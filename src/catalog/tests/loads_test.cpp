#include "catalog/balance/loads.h"

#include <gtest/gtest.h>

#include "catalog/model/shards.h"

namespace millrace::catalog {
namespace {

// Three nodes under a load that the busiest of them limits. Their costs differ from those that Forecast
// assumes, and their measurements are off by up to a tenth.
class LoadsTest : public testing::Test {
 protected:
  LoadsTest() {
    state.nodes = {{"a"}, {"b"}, {"c"}};
    table.partitions = place_groups(state.nodes, 6, 0);
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += 1s) {
      state.tables["t"] = std::make_shared<partition::TableDef>(table);
      report();
      std::vector<Relocate> plans = loads.forecast(state, now).relieve();
      Forecast forecast = loads.forecast(state, now);
      Transfers transfers;
      const auto may_lead = [&](partition::PartitionId group, const Address& to) {
        return forecast.allows({table.id, group}, to);
      };
      const Loads::Why why = plans.empty() ? Loads::Why::kPlacement : Loads::Why::kLoad;
      if (plans.empty())
        plans = {{table.id,
                  plan_moves(state.nodes, table.partitions, {}, transfers, may_lead, leaders_of(table))}};
      loads.note_move(plans.front(), why, now);
      Placements& placements = plans.front().placements;
      keep_mergers_in_place(table, placements);
      placements.merge(shards_moving_with(table, placements));
      for (const auto& [group, replicas] : placements) {
        if (partition::is_shard_group(group)) {
          table.shards[partition::shard_index(group)].replicas = replicas;
        } else {
          table.partitions[group] = replicas, ++moves;
        }
      }
    }
  }

  ptrdiff_t leads(const Address& node) const {
    return std::ranges::count_if(table.partitions,
                                 [&](const auto& replicas) { return replicas.front() == node; });
  }

  void report() {
    const auto cost = [&](const Address& node) {
      return slowness[node] * std::lerp(cost_of_following, 1.0, static_cast<double>(leads(node)) / 6);
    };
    taken = std::min(offered, 1 / std::max({cost("a"), cost("b"), cost("c")}));
    for (const NodeDef& node : state.nodes) {
      Load load{static_cast<uint32_t>(cost(node.address) * taken *
                                      static_cast<double>(900 + ++reports * 73 % 200))};
      for (const partition::PartitionId id : table.partition_ids()) {
        if (table.partitions[id].front() == node.address)
          load.led[{table.id, id}] = static_cast<uint64_t>(taken * bytes_of_partition);
      }
      load.lags = lagging.contains(node.address);
      load.finals_are_late = finals_are_late;
      if (node.address != silent) loads.hear(node.address, load, now);
    }
  }

  State state;
  partition::TableDef table{.id = 1};
  Loads loads;
  Instant now;
  uint64_t reports = 0;
  std::map<Address, double> slowness{{"a", 1}, {"b", 1}, {"c", 1}};
  double cost_of_following = 0.12;
  Address silent;
  std::set<Address> lagging;
  bool finals_are_late = false;
  // In what one sound node can lead.
  double offered = 10;
  double taken = 0;
  double bytes_of_partition = 1e7;  // A second, for each of those.
  int moves = 0;
};

TEST_F(LoadsTest, NodesThatAreAllFullKeepWhatTheyLead) {
  run_for(1h);
  EXPECT_EQ(moves, 0);
}

TEST_F(LoadsTest, LeadershipLeavesASlowNodeOnceAndReturnsWhenThereIsRoom) {
  slowness["b"] = 4;
  run_for(30s);
  EXPECT_EQ(leads("b"), 0);
  EXPECT_GT(taken, 1.7);
  run_for(1h);
  EXPECT_EQ(moves, 2);
  slowness["b"] = 1;
  offered = 0.5;
  run_for(1h);
  EXPECT_EQ(leads("b"), 2);
  EXPECT_EQ(moves, 4);
}

TEST_F(LoadsTest, AnIdleNodeThatLagsLosesItsPartitionsAndItsMergerOnlyIfFinalsAreLate) {
  offered = 0.1;
  bytes_of_partition = 1e6;
  table.shards = {{.replicas = table.partitions[0], .home = 0}};
  const Address slow = table.partitions[0].front();
  finals_are_late = true;
  run_for(1min);
  EXPECT_EQ(moves, 0);
  EXPECT_EQ(table.shards[0].replicas.front(), slow);

  finals_are_late = false;
  lagging = {slow};
  run_for(5s);
  EXPECT_EQ(moves, 0);
  run_for(5s);
  EXPECT_EQ(leads(slow), 0);
  run_for(1h);
  EXPECT_EQ(moves, 2);
  EXPECT_EQ(table.shards[0].replicas.front(), slow);

  finals_are_late = true;
  run_for(10s);
  EXPECT_NE(table.shards[0].replicas.front(), slow);
}

TEST_F(LoadsTest, NodesThatAllLagKeepWhatTheyLead) {
  offered = 0.1;
  lagging = {"a", "b", "c"};
  finals_are_late = true;
  run_for(1h);
  EXPECT_EQ(moves, 0);
}

// Node "c" is lost, and each of the others takes over one of its partitions.
TEST_F(LoadsTest, AnHeirThatStaysFullSoonHandsOnItsOwnPartitions) {
  table.partitions = {{"a", "b", "c"}, {"a", "c", "b"}, {"b", "a", "c"},
                      {"b", "c", "a"}, {"c", "a", "b"}, {"c", "b", "a"}};
  state.tables["t"] = std::make_shared<partition::TableDef>(table);
  const auto report_for = [&](Duration time, uint32_t busy_of_a, bool has_inherited) {
    std::vector<Relocate> plans;
    for (const Instant end = now + time; now < end && plans.empty(); now += 1s) {
      Load a{busy_of_a, {{{table.id, 0}, 1'500'000}, {{table.id, 1}, 1'500'000}}};
      Load b{300, {{{table.id, 2}, 1'500'000}, {{table.id, 3}, 1'500'000}}};
      if (has_inherited) {
        a.led[{table.id, 4}] = 5'000'000;
        b.led[{table.id, 5}] = 1'500'000;
      }
      loads.hear("a", a, now);
      loads.hear("b", b, now);
      plans = loads.forecast(state, now).relieve();
    }
    return plans;
  };
  EXPECT_TRUE(report_for(30s, 300, false).empty());
  EXPECT_TRUE(report_for(10s, 950, false).empty());
  EXPECT_TRUE(report_for(30s, 300, true).empty());
  EXPECT_TRUE(report_for(6s, 950, true).empty());
  const std::vector<Relocate> plans = report_for(1s, 950, true);
  ASSERT_EQ(plans.size(), 1);
  for (const auto& [partition, replicas] : plans[0].placements) {
    EXPECT_LT(partition, 2);
    EXPECT_EQ(replicas.front(), "b");
  }
}

TEST_F(LoadsTest, BurstsOfWorkMoveNoLeader) {
  offered = 1.1;
  bytes_of_partition = 1e6;
  for (int burst = 0; burst < 60; ++burst) {
    const Address& node = state.nodes[burst % 3].address;
    slowness[node] = 2;
    run_for(15s);
    slowness[node] = 1;
    run_for(5s);
  }
  EXPECT_EQ(moves, 0);
}

TEST_F(LoadsTest, GatheredLeadersSpreadInOneStepThoughFollowersHaveFixedCosts) {
  table.gathers_leaders = true;
  table.partitions = place_groups(state.nodes, 6, 0, Leaders::kGathered);
  bytes_of_partition = 1e6;
  cost_of_following = 0.3;
  offered = 0.85;
  run_for(1s);
  EXPECT_TRUE(leads("a") == 2 && leads("b") == 2);
  run_for(1h);
  EXPECT_EQ(moves, 4);
}

TEST_F(LoadsTest, AFollowerThatProvesSlowAsALeaderIsSoonRelieved) {
  table.gathers_leaders = true;
  table.partitions = place_groups(state.nodes, 6, 0, Leaders::kGathered);
  bytes_of_partition = 1e6;
  offered = 0.85;
  run_for(1s);
  ASSERT_EQ(leads("b"), 2);
  slowness["b"] = 2.5;
  run_for(25s);
  EXPECT_LT(leads("b"), 2);
  run_for(1h);
  EXPECT_LE(moves, 6);
}

TEST_F(LoadsTest, GatheredLeadersSpreadUnderLoadAndGatherAfterIt) {
  table.gathers_leaders = true;
  table.partitions = place_groups(state.nodes, 6, 0, Leaders::kGathered);
  bytes_of_partition = 1e6;
  offered = 0.5;
  run_for(1h);
  EXPECT_EQ(leads("a"), 6);
  offered = 10;
  run_for(30s);
  EXPECT_TRUE(leads("a") == 2 && leads("b") == 2);
  offered = 0.2;
  run_for(1h);
  EXPECT_EQ(std::max({leads("a"), leads("b"), leads("c")}), 6);
  EXPECT_EQ(moves, 8);
}

TEST_F(LoadsTest, AFastNodeLeadsNoMoreThanCanBeTakenOverInTime) {
  table.gathers_leaders = true;
  table.partitions = place_groups(state.nodes, 6, 0, Leaders::kGathered);
  for (auto& [node, factor] : slowness) factor = 0.2;
  offered = 0.25;
  run_for(1h);
  EXPECT_EQ(leads("a"), 6);
  offered = 0.5;
  run_for(1h);
  EXPECT_EQ(leads("a"), 2);
  EXPECT_EQ(moves, 4);
}

TEST_F(LoadsTest, ALonePartitionThatIsTooMuchForAnyNodeStaysWhereItIs) {
  table.partitions = place_groups(state.nodes, 1, 0);
  offered = 1;
  bytes_of_partition = 3e7;
  for (auto& [node, factor] : slowness) factor = 0.2;
  run_for(1h);
  EXPECT_EQ(moves, 0);
}

TEST_F(LoadsTest, NoLoadMakesLeadersGoBackAndForth) {
  slowness["b"] = 3;
  for (int tenths = 1; tenths < 30; ++tenths) {
    offered = tenths / 10.0;
    run_for(30min);
  }
  EXPECT_EQ(moves, 2);
}

TEST_F(LoadsTest, AMergerIsTheLastToLeaveABusyNode) {
  table.gathers_leaders = true;
  table.partitions = place_groups(state.nodes, 6, 0, Leaders::kGathered);
  table.shards = {{table.partitions[0], 0}};
  bytes_of_partition = 1e6;
  run_for(10min);
  EXPECT_EQ(leads("a"), 2);
  slowness["a"] = 4;
  run_for(10min);
  EXPECT_EQ(leads("a"), 0);
  EXPECT_EQ(table.shards[0].replicas.front(), "a");
  slowness["a"] = 12;
  run_for(1min);
  EXPECT_NE(table.shards[0].replicas.front(), "a");
}

TEST_F(LoadsTest, LeadersGatherSoonAfterOneSlowdownButNotAfterTwo) {
  table.gathers_leaders = true;
  table.partitions = place_groups(state.nodes, 6, 0, Leaders::kGathered);
  bytes_of_partition = 1e6;
  offered = 0.2;
  for (const int led_a_minute_later : {6, 2}) {
    run_for(1min);
    for (auto& [node, factor] : slowness) factor = 4;
    run_for(35s);
    EXPECT_TRUE(leads("a") == 2 && leads("b") == 2);
    for (auto& [node, factor] : slowness) factor = 1;
    run_for(1min);
    EXPECT_EQ(std::max({leads("a"), leads("b"), leads("c")}), led_a_minute_later);
  }
}

TEST(Loads, SetsThatAreNearlyBusySpreadWithTheFirstThatIs) {
  State state;
  for (const char name : std::string_view("abcdefghi")) state.nodes.push_back({std::string(1, name)});
  partition::TableDef table{.id = 1};
  table.gathers_leaders = true;
  table.partitions = place_groups(state.nodes, 18, 0, Leaders::kGathered);
  state.tables["t"] = std::make_shared<partition::TableDef>(table);

  Loads loads;
  std::vector<uint32_t> of_leaders{200, 500, 700};
  for (const NodeDef& node : state.nodes) {
    Load load{150};
    for (const partition::PartitionId id : table.partition_ids()) {
      if (table.partitions[id].front() == node.address) load.led[{table.id, id}] = 1'000'000;
    }
    if (!load.led.empty()) {
      load.busy_permille = of_leaders.back();
      of_leaders.pop_back();
    }
    loads.hear(node.address, load, Instant());
  }
  const std::vector<Relocate> plans = loads.forecast(state, Instant()).relieve();
  ASSERT_EQ(plans.size(), 1U);
  EXPECT_EQ(plans.front().placements.size(), 2 * 4U);
}

TEST_F(LoadsTest, ANodeThatIsSilentIsGivenNothing) {
  run_for(5s);
  silent = "c";
  run_for(5s);
  slowness["b"] = 4;
  run_for(1min);
  EXPECT_EQ(leads("c"), 2);
  EXPECT_GT(leads("a"), 2);
}

}  // namespace
}  // namespace millrace::catalog
