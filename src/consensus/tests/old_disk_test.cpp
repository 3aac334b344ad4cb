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

TEST_F(OldDisk, ANewGroupStartsWithoutTheThirdOnlyIfTwoLineagesAreKnown) {
  cluster.machine(1).wipe_disk();
  cluster.start(1);
  GroupOptions options{.first_members = {"n0:1", "n1:1", "n2:1"},
                       .first_lineages = {{"n1:1", 1}, {"n2:1", cluster.host(2).lineage()}}};
  History stale;
  Ledger first(cluster.host(1), {2, 0}, options, stale);
  Ledger second(cluster.host(2), {2, 0}, options, stale);
  cluster.world.run_for(1s);
  EXPECT_THAT(stale.leaders, IsEmpty());

  options.first_lineages["n1:1"] = cluster.host(1).lineage();
  History current;
  Ledger third(cluster.host(1), {3, 0}, options, current);
  Ledger fourth(cluster.host(2), {3, 0}, options, current);
  EXPECT_TRUE(cluster.world.run_until([&] { return !current.leaders.empty(); }, 50ms));
}

TEST_F(OldDisk, AcceptingLossLetsTheOthersCarryOn) {
  cluster.machine(1).wipe_disk();
  cluster.start(1);
  cluster.rescue({1, 2});
  EXPECT_TRUE(cluster.write("after the loss"));
  EXPECT_EQ(cluster.ledger(2).commands().begin()->second, "first");
}

TEST_F(OldDisk, AcceptingLossLetsALoneSurvivorCarryOnAndGrowAgain) {
  cluster.rescue({2});
  EXPECT_TRUE(cluster.write("alone"));
  for (const size_t node : {0, 1}) {
    cluster.machine(node).wipe_disk();
    cluster.start(node);
  }
  cluster.history().commands = cluster.ledger(2).commands();
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

TEST(OldMachine, ItsEquallyOldWitnessDoesNotMakeItAVoter) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("first"));
  ASSERT_TRUE(cluster.converge());
  const sim::Machine::Image old_machine = cluster.machine(1).take_image();
  cluster.machine(1).lose_power();
  cluster.start(1);
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  ASSERT_TRUE(cluster.write("saved"));
  cluster.machine(0).kill();

  cluster.machine(1).roll_back(old_machine);
  for (const size_t node : {1, 2}) cluster.start(node);
  ASSERT_EQ(cluster.metric(1, "log_starts_behind_witness_total") +
                cluster.metric(1, "log_starts_without_witness_total"),
            0);
  EXPECT_FALSE(cluster.write("too early", 0, 10s));
  cluster.start(0);
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_THAT(cluster.history().violations, IsEmpty());
}

// As for a group whose membership an earlier release stored.
TEST(UnknownLineages, TheFirstElectionNeedsEveryVoterAndLaterOnesDoNot) {
  Cluster cluster({.knows_founders = false});
  cluster.machine(2).kill();
  EXPECT_FALSE(cluster.write("too early", 0, 2s));
  cluster.start(2);
  ASSERT_TRUE(cluster.write("a"));
  cluster.world.run_for(50ms);
  cluster.machine(*cluster.leader()).kill();
  EXPECT_TRUE(cluster.write("b", 0, 300ms));
}

TEST(Reboot, WritesResumeWhileAnEmptyDiskAwaitsItsSnapshot) {
  Cluster cluster(
      {.host = {.log_bytes_max = 64 << 10, .segment_bytes = 16 << 10, .snapshot_bytes_per_second = 10'000}});
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(cluster.write(std::string(2000, 'x')));
  cluster.world.run_for(1s);
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).lose_power();
  cluster.machine(2).wipe_disk();
  for (size_t node = 0; node < 3; ++node) cluster.start(node);
  EXPECT_TRUE(cluster.write("b", 0, 300ms));
  EXPECT_THAT(cluster.group(2).status().waiting, HasSubstr("snapshot"));
}

TEST(Reboot, ADeposedLeaderCannotReadWithAReplicaThatHasForgottenThat) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  cluster.machine(0).pause();
  ASSERT_TRUE(cluster.write("b"));
  cluster.machine(2).pause();
  cluster.machine(1).wipe_disk();
  cluster.start(1);
  cluster.world.isolate(Cluster::address(2));
  cluster.world.schedule(1ms, [&] { cluster.machine(0).resume(); });
  EXPECT_FALSE(cluster.world.run(cluster.group(0).read_index()));
}

bool commits_after_freezing_for(Duration time) {
  Cluster cluster;
  EXPECT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  cluster.machine(1).disk_faults.latency = 20ms;
  const LogIndex index = cluster.group(0).propose(Bytes::copy_of("a"));
  cluster.world.run_for(15ms);
  cluster.machine(0).pause();
  cluster.world.run_for(500ms);
  cluster.machine(1).pause();
  cluster.world.run_for(time);
  cluster.machine(0).resume();
  cluster.world.run_for(100ms);
  return cluster.group(0).status().commit_index >= index;
}

TEST(Expiry, AnAnswerThatHasLongWaitedForAFrozenLeaderCommitsNothing) {
  EXPECT_TRUE(commits_after_freezing_for(1s));
  EXPECT_FALSE(commits_after_freezing_for(kAnswerLifetime));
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

TEST(Reboot, AnEmptyDiskIsRecognisedThoughItCannotReachTheThirdReplica) {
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
