#include <gmock/gmock.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// "saved" is on nodes 0 and 1 alone, and node 0 is down. If node 1 forgets it and votes, node 2 erases it.
class OldDisk : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.write("first"));
    ASSERT_TRUE(cluster.converge());
    copy = cluster.machine(1).copy_disk();
    cluster.machine(2).kill();
    ASSERT_TRUE(cluster.write("saved"));
    cluster.machine(0).kill();
    cluster.machine(1).kill();
    cluster.start(2);
  }

  void expect_waiting_for_node_0() {
    cluster.start(1);
    EXPECT_FALSE(cluster.write("too early", 0, 10s));
    EXPECT_EQ(cluster.group(1).status().role, GroupStatus::Role::kRecovering);
    EXPECT_THAT(cluster.group(1).status().waiting, HasSubstr("must hear from n0:1"));
    // The witness now matches the disk, which must not make a restart a way round the rule.
    cluster.start(1);
    EXPECT_FALSE(cluster.write("too early", 0, 5s));

    cluster.start(0);
    EXPECT_TRUE(cluster.write("later"));
    EXPECT_TRUE(cluster.converge()) << cluster.describe();
    EXPECT_THAT(cluster.history().violations, IsEmpty());
  }

  Cluster cluster;
  sim::Volume copy;
};

TEST_F(OldDisk, AGoodDiskResumesAtOnce) {
  cluster.start(1);
  EXPECT_TRUE(cluster.write("next", 0, 300ms));
}

TEST_F(OldDisk, AnEmptyDiskWaits) {
  cluster.machine(1).wipe_disk();
  expect_waiting_for_node_0();
}

TEST_F(OldDisk, AnOldDiskWaits) {
  cluster.machine(1).restore_disk(copy);
  expect_waiting_for_node_0();
}

TEST_F(OldDisk, AnOldDiskWaitsAfterAReboot) {
  cluster.machine(1).lose_power();
  cluster.machine(1).restore_disk(copy);
  expect_waiting_for_node_0();
}

TEST_F(OldDisk, ADamagedLogWaits) {
  for (const auto& [path, inode] : cluster.machine(1).volume().files()) {
    const size_t at = inode->bytes().find(path.starts_with("log/") ? "first" : "?");
    if (at != std::string::npos) inode->flip_bit(at * 8);
  }
  expect_waiting_for_node_0();
  EXPECT_EQ(cluster.metrics()["log_damaged_total"], 1);
}

TEST_F(OldDisk, ADamagedLastWriteIsNotTakenForATornOne) {
  for (const auto& [path, inode] : cluster.machine(1).volume().files()) {
    if (const size_t at = inode->bytes().find("saved"); at != std::string::npos) inode->flip_bit(at * 8);
  }
  expect_waiting_for_node_0();
}

TEST_F(OldDisk, AHorizonFromTheCatalogDoesNotMakeALostGroupNew) {
  cluster.machine(1).wipe_disk();
  cluster.start(1);
  ASSERT_TRUE(cluster.host(1).needs_horizon());
  cluster.host(1).set_horizon(1);
  EXPECT_FALSE(cluster.write("too early", 0, 5s));
}

TEST_F(OldDisk, AGroupPlacedAfterTheHorizonStartsWithoutTheThird) {
  cluster.machine(1).wipe_disk();
  cluster.start(1);
  History history;
  const GroupOptions options{.first_members = {"n0:1", "n1:1", "n2:1"}, .placed_at = 8};
  Ledger first(cluster.host(1), {2, 0}, options, history);
  cluster.world.run_for(1s);
  Ledger second(cluster.host(2), {2, 0}, options, history);
  cluster.world.run_for(1s);
  EXPECT_THAT(history.leaders, IsEmpty());
  cluster.host(1).set_horizon(7);
  EXPECT_TRUE(cluster.world.run_until([&] { return !history.leaders.empty(); }, 50ms));
}

TEST_F(OldDisk, AcceptingLossLetsTheOthersCarryOn) {
  cluster.machine(1).wipe_disk();
  cluster.start(1);
  for (const size_t node : {1, 2}) cluster.group(node).accept_loss({Cluster::address(0)});
  EXPECT_TRUE(cluster.write("after the loss"));
  EXPECT_EQ(cluster.ledger(2).commands().begin()->second, "first");
}

TEST_F(OldDisk, AcceptingLossLetsALoneSurvivorCarryOnAndGrowAgain) {
  cluster.group(2).accept_loss({Cluster::address(0), Cluster::address(1)});
  EXPECT_TRUE(cluster.write("alone"));
  for (const size_t node : {0, 1}) {
    cluster.machine(node).wipe_disk();
    cluster.start(node);
  }
  cluster.history().commands = cluster.ledger(2).commands();
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

TEST(Reboot, AllNodesLosePowerAndResumeTogether) {
  Cluster cluster({.groups = 3});
  ASSERT_TRUE(cluster.write("a"));
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).lose_power();
  for (size_t node = 0; node < 3; ++node) cluster.start(node);
  EXPECT_TRUE(cluster.write("b", 0, 300ms));
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_THAT(cluster.history().violations, IsEmpty());
}

TEST(Reboot, TheLeaderVouchesForAThirdReplicaThatIsOutOfReach) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  cluster.world.cut(Cluster::address(1), Cluster::address(2));
  cluster.world.cut(Cluster::address(2), Cluster::address(1));
  cluster.machine(1).wipe_disk();
  cluster.start(1);
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.group(1).status().role, GroupStatus::Role::kFollower);
}

TEST(Reboot, TheLeaderAloneIsNotEnough) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  cluster.machine(2).pause();
  cluster.machine(1).lose_power();
  cluster.start(1);
  EXPECT_FALSE(cluster.write("b", 0, 5s));
}

}  // namespace
}  // namespace millrace::consensus
