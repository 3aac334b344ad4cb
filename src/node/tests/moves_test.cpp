#include "node/tests/simulated_cluster.h"
#include "partition/clock/client.h"

namespace millrace::node {
namespace {

using catalog::NodeState;
using partition::Outcome;

class MovesTest : public testing::TestWithParam<uint64_t> {
 protected:
  void found_with_records(size_t nodes) {
    while (cluster.size() < nodes) cluster.add_node();
    ASSERT_TRUE(cluster.found());
    ASSERT_TRUE(cluster.change(0, cluster.table("t", 12)));
    write_more(0);
  }

  void write_more(size_t via) {
    const feed::Tally tally = cluster.write(via, "t", written, 200);
    ASSERT_EQ(tally[Outcome::kSaved] + tally[Outcome::kDuplicate], 200);
    written += 200;
  }

  void expect_all_stored(size_t via) {
    EXPECT_EQ(cluster.write(via, "t", 0, written)[Outcome::kDuplicate], written);
  }

  SimulatedCluster cluster{3, GetParam()};
  size_t written = 0;
};

TEST_P(MovesTest, NodesThatJoinTakeTheirShareThoughOthersCrashMeanwhile) {
  found_with_records(3);
  for (int node = 0; node < 3; ++node) cluster.add_node();
  for (int round = 0; round < 12; ++round) {
    write_more(0);
    cluster.world.run_for(cluster.world.random().between(0s, 800ms));
    if (round % 3 == 0) cluster.restart(cluster.world.random().below(6));
  }
  ASSERT_TRUE(cluster.settle());
  for (size_t node = 0; node < 6; ++node) EXPECT_EQ(cluster[node].partitions.status().size(), 6);
  expect_all_stored(5);
}

TEST_P(MovesTest, HealthReturnsOnlyAfterTheLastStepOfARebalancing) {
  found_with_records(3);
  for (int node = 0; node < 3; ++node) cluster.add_node();
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster[0].catalog.state()->nodes.size() == 6; }));
  const Survey healthy = cluster.world.run(await_health(cluster.client, cluster.addresses(), 120s));
  ASSERT_TRUE(healthy.is_settled());
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster[0].catalog.state()->version, healthy.state.version);
}

TEST_P(MovesTest, HealthWaitsForANodeToStoreTheCatalog) {
  found_with_records(3);
  cluster.machine(1).disk_faults.unwritable_prefix = "catalog";
  ASSERT_TRUE(cluster.change(0, cluster.table("u", 1)));
  EXPECT_EQ(cluster.world.run(await_health(cluster.client, cluster.addresses(), 5s)).rejoining_nodes(),
            std::vector<Address>{"n1:1"});
  cluster.machine(1).disk_faults.unwritable_prefix.reset();
  EXPECT_TRUE(cluster.settle());
}

TEST_P(MovesTest, LargeTablesWithFewPartitionsEndUpOnDifferentNodes) {
  while (cluster.size() < 6) cluster.add_node();
  ASSERT_TRUE(cluster.found());
  const partition::Replicas first_three = {"n0:1", "n1:1", "n2:1"};
  for (const char* name : {"t", "u"}) {
    catalog::CreateTable create = cluster.table(name, 1);
    create.table.partitions = {create.table.clock = first_three};
    ASSERT_TRUE(cluster.change(0, create));
    ASSERT_EQ(cluster.write(0, name, 0, 50'000)[Outcome::kSaved], 50'000);
  }
  cluster.world.run_for(3min);
  ASSERT_TRUE(cluster.settle());
  for (size_t node = 0; node < 6; ++node) EXPECT_EQ(cluster[node].partitions.status().size(), 1);
  const uint64_t version = cluster[0].catalog.state()->version;
  cluster.world.run_for(3min);
  EXPECT_EQ(cluster[0].catalog.state()->version, version);
  EXPECT_EQ(cluster.write(5, "t", 0, 50'000)[Outcome::kDuplicate], 50'000);
}

TEST_P(MovesTest, AClientWithAnOldPlacementIsSentOnWhenAllReplicasHaveMoved) {
  found_with_records(3);
  partition::TablePtr old = cluster[0].catalog.state()->tables.at("t");
  for (int node = 0; node < 3; ++node) cluster.add_node();
  ASSERT_TRUE(cluster.settle());
  for (size_t node = 0; node < 3; ++node)
    ASSERT_TRUE(cluster.change(3, catalog::SetNodeState{cluster.address(node), NodeState::kDraining}));
  ASSERT_TRUE(cluster.settle());

  auto& router =
      cluster.laptop.emplace<partition::Router>(cluster.client, [old](partition::TableId) { return old; });
  EXPECT_EQ(cluster.write(cluster.laptop.emplace<feed::Client>(router), old, 0, written)[Outcome::kDuplicate],
            written);
  EXPECT_NO_THROW(cluster.world.run(partition::read_clock(router, old->id)));
}

TEST_P(MovesTest, AllTheFoundersCanBeDrainedAndRemoved) {
  found_with_records(3);
  for (int node = 0; node < 3; ++node) cluster.add_node();
  ASSERT_TRUE(cluster.settle());
  for (size_t node = 0; node < 3; ++node) {
    EXPECT_FALSE(cluster.change(3, catalog::RemoveNode{cluster.address(node)}));
    ASSERT_TRUE(cluster.change(3, catalog::SetNodeState{cluster.address(node), NodeState::kDraining}));
    write_more(3);
  }
  ASSERT_TRUE(cluster.settle());
  for (size_t node = 0; node < 3; ++node) {
    EXPECT_TRUE(cluster[node].groups.groups().empty());
    EXPECT_TRUE(cluster.change(3, catalog::RemoveNode{cluster.address(node)}));
    cluster.machine(node).kill();
  }
  EXPECT_TRUE(cluster.change(4, cluster.table("u", 1)));
  expect_all_stored(4);
}

TEST_P(MovesTest, NodesThatAreDrainedAndStoppedAreNotMissedAsClocks) {
  found_with_records(7);
  for (size_t node = 3; node < 7; ++node)
    ASSERT_TRUE(
        cluster.change(0, catalog::SetNodeState{SimulatedCluster::address(node), NodeState::kDraining}));
  ASSERT_TRUE(cluster.settle());
  for (size_t node = 0; node < 7; ++node) cluster.machine(node).kill();
  for (size_t node = 0; node < 3; ++node) cluster.restart(node);
  write_more(0);
}

TEST_P(MovesTest, ADeadNodeIsReplacedAfterTheDelayAndTakesAShareAgainWhenItReturns) {
  found_with_records(6);
  cluster.machine(0).lose_power();
  cluster.world.run_for(25s);
  EXPECT_EQ(cluster[1].catalog.state()->find_node("n0:1")->state, NodeState::kActive);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster[1].catalog.state()->replicas_on("n0:1"), 0);
  write_more(1);

  cluster.restart(0);
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster[0].partitions.status().size(), 6);
  expect_all_stored(0);
}

TEST_P(MovesTest, AZoneThatIsCutOffCostsNoWriteAndGetsItsShareBack) {
  found_with_records(6);
  for (const char* node : {"n0:1", "n3:1"}) cluster.world.isolate(node);
  write_more(1);
  ASSERT_TRUE(cluster.settle());
  write_more(2);
  cluster.world.heal();
  ASSERT_TRUE(cluster.settle());
  for (size_t node = 0; node < 6; ++node) EXPECT_EQ(cluster[node].partitions.status().size(), 6);
  expect_all_stored(3);
}

TEST_P(MovesTest, PartitionsWhoseEveryNodeIsLostWaitForThemAndAreNotMadeAnew) {
  found_with_records(6);
  for (const size_t node : {3, 4, 5}) cluster.machine(node).lose_power();
  EXPECT_FALSE(cluster.settle(60s));
  EXPECT_EQ(cluster.write(0, "t", 0, written)[Outcome::kSaved], 0);
  for (const size_t node : {3, 4, 5}) cluster.restart(node);
  ASSERT_TRUE(cluster.settle());
  expect_all_stored(0);
}

TEST_P(MovesTest, MovesOfGroupsThatHaveNoLeaderHoldUpNoOthers) {
  found_with_records(6);
  ASSERT_TRUE(cluster.change(0, cluster.table("wide", 64)));
  ASSERT_TRUE(cluster.change(0, catalog::SetNodeState{"n5:1", NodeState::kDraining}));
  ASSERT_TRUE(cluster.settle());
  // Every group on n3 now lacks one voter and has another with an empty disk.
  for (const size_t node : {2, 3}) cluster.machine(node).lose_power();
  cluster.machine(2).wipe_disk();
  cluster.restart(2);
  cluster.world.run_for(40s);
  ASSERT_TRUE(cluster.change(0, catalog::SetNodeState{"n5:1", NodeState::kActive}));
  ASSERT_TRUE(cluster.change(0, catalog::SetNodeState{"n2:1", NodeState::kDraining}));
  cluster.world.run_for(60s);

  const partition::TablePtr table = catalog::find(cluster[0].catalog.state()->tables, "wide");
  for (const partition::PartitionId id : table->partition_ids())
    EXPECT_EQ(table->is_held_by("n2:1", id), table->is_held_by("n3:1", id)) << "partition " << id;
  cluster.restart(3);
  ASSERT_TRUE(cluster.settle());
  expect_all_stored(0);
}

TEST_P(MovesTest, RecoveryAsksASurvivorAgainThatStallsAtItsLastSurvey) {
  found_with_records(4);
  for (const size_t node : {0, 1}) cluster.machine(node).kill();
  cluster.world.run_for(5s);
  cluster.world.schedule(2500ms, [&] { cluster.machine(3).pause(); });
  cluster.world.schedule(6500ms, [&] { cluster.machine(3).resume(); });
  EXPECT_EQ(cluster.recover_without({0, 1}), "");
}

TEST_P(MovesTest, ASurvivorCarriesOnOnceTheLossIsAccepted) {
  found_with_records(3);
  cluster.world.run_for(1s);
  for (const size_t node : {0, 1}) cluster.machine(node).lose_power();
  cluster.world.run_for(5s);
  EXPECT_FALSE(cluster.inspect().groups.back().leader);
  ASSERT_EQ(cluster.recover_without({0, 1}), "");
  EXPECT_EQ(cluster.write(2, "t", written, 10)[Outcome::kSaved], 0);
  cluster.add_node();
  write_more(2);
  cluster.add_node();
  ASSERT_TRUE(cluster.settle());
  EXPECT_EQ(cluster[2].catalog.state()->nodes.size(), 3);
  expect_all_stored(4);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MovesTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace millrace::node
