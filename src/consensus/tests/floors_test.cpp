// What keeps a group that has moved from being started again by the nodes that it has left.
#include <gmock/gmock.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

using testing::IsEmpty;

class Floors : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.write("first"));
    ASSERT_TRUE(cluster.converge());
  }

  // "saved" is then on no node that is up, and the catalog gives the group back to its founders.
  void save_and_lose_the_newcomers() {
    ASSERT_TRUE(cluster.write("saved"));
    for (const size_t node : {3, 4}) cluster.machine(node).kill();
    cluster.set_voters(0, {0, 1, 2});
  }

  void expect_waiting_for_the_newcomers() {
    EXPECT_FALSE(cluster.write("too early", 0, 10s));
    for (const size_t node : {3, 4}) cluster.start(node);
    EXPECT_TRUE(cluster.converge()) << cluster.describe();
    EXPECT_THAT(cluster.history().violations, IsEmpty());
    EXPECT_EQ(cluster.metrics()["raft_divergences_total"], 0);
  }

  Cluster cluster{{.nodes = 5}};
};

TEST_F(Floors, AnEmptyDiskAndTwoFormerReplicasElectNobody) {
  ASSERT_TRUE(cluster.move({2, 3, 4}));
  save_and_lose_the_newcomers();
  cluster.machine(2).wipe_disk();
  cluster.start(2);
  expect_waiting_for_the_newcomers();
}

TEST_F(Floors, AReplicaThatMissedTheMoveIsNotElectedByThoseThatHaveLeft) {
  cluster.machine(2).kill();
  ASSERT_TRUE(cluster.move({3, 4, 2}));
  save_and_lose_the_newcomers();
  cluster.start(2);
  expect_waiting_for_the_newcomers();
}

TEST_F(Floors, TheyOutlastARestartWithoutTheCatalog) {
  ASSERT_TRUE(cluster.move({2, 3, 4}));
  save_and_lose_the_newcomers();
  cluster.machine(2).kill();
  for (const size_t node : {0, 1}) cluster.start(node);
  for (const size_t node : {0, 1}) EXPECT_TRUE(cluster.group(node).status().behind_floor);
  cluster.world.run_for(5s);
  cluster.start(2);
  expect_waiting_for_the_newcomers();
}

TEST_F(Floors, ALateOneDoesNotDeleteAVoterThatWasAddedAgain) {
  cluster.set_voters(0, {0, 1, 3});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.lay_floor(); }));
  // Only the leader hears of the way back.
  cluster.group(0).set_voters({"n0:1", "n1:1", "n2:1"});
  cluster.world.run_for(2s);
  cluster.inform(2);
  EXPECT_EQ(cluster.group(2).status().standing, GroupStatus::Standing::kRecognised);
  EXPECT_EQ(cluster.host(2).groups_needing_floors().size(), 1);
}

TEST_F(Floors, ALeaderMovesNothingByWordFromBeforeItsElection) {
  cluster.host(0).note_voters_current_at(Instant::min());
  cluster.set_voters(0, {0, 1, 3});
  cluster.world.run_for(5s);
  EXPECT_FALSE(cluster.group(0).members().includes("n3:1"));
  cluster.host(0).note_voters_current_at(cluster.host(0).runtime().now());
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.group(0).members().votes("n3:1"); }));
}

TEST_F(Floors, ALeaderAsksForOneAfterARemovalUntilItHasIt) {
  EXPECT_THAT(cluster.host(0).groups_needing_floors(), IsEmpty());
  cluster.set_voters(0, {0, 1, 3});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.lay_floor(); }));
  EXPECT_EQ(cluster.host(0).groups_needing_floors().size(), 1);
  cluster.inform(0);
  EXPECT_THAT(cluster.host(0).groups_needing_floors(), IsEmpty());
}

TEST_F(Floors, AcceptingLossOverridesThem) {
  ASSERT_TRUE(cluster.move({2, 3, 4}));
  save_and_lose_the_newcomers();
  cluster.machine(2).wipe_disk();
  cluster.start(2);
  cluster.rescue({0, 1, 2});
  cluster.history().commands.clear();
  EXPECT_TRUE(cluster.write("from nothing"));
}

TEST_F(Floors, AGroupThatAnEarlierReleaseMayHaveMovedElectsOnlyWithAllItsHolders) {
  History history;
  GroupOptions options{.first_members = {"n0:1", "n1:1", "n2:1"}};
  const auto open = [&](size_t node) {
    cluster.machine(node).emplace<Ledger>(cluster.host(node), GroupId{2, 0}, options, history);
  };
  open(0);  // Its catalog is from before the move.
  options.holders = {"n0:1", "n1:1", "n2:1", "n3:1"};
  for (const size_t node : {1, 2}) open(node);
  cluster.world.run_for(5s);
  EXPECT_THAT(history.leaders, IsEmpty());
  open(3);
  EXPECT_TRUE(cluster.world.run_until([&] { return !history.leaders.empty(); }, 1s));
  for (const size_t node : {0, 1, 2, 3}) cluster.machine(node).kill();
}

// A node whose catalog is old may think that it has been left, when the group has come back to it.
TEST_F(Floors, AReplicaIsKeptOnceItHasLoggedPastItsFloor) {
  const Group& leader = cluster.group(cluster.leader().value());
  const EntryId floor{.term = leader.term(), .index = leader.next_index() - 1};
  EXPECT_FALSE(cluster.host(0).must_keep({1, 0}, {.floor = floor}));

  ASSERT_TRUE(cluster.write("after"));
  ASSERT_TRUE(cluster.converge());
  EXPECT_TRUE(cluster.host(0).must_keep({1, 0}, {.floor = floor}));
}

}  // namespace
}  // namespace millrace::consensus
