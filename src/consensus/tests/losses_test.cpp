#include <gmock/gmock.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

using testing::IsEmpty;

TEST(Losses, ALeaderThatRestartsGivesItsSnapshotToTheOnlyOtherVoter) {
  Cluster cluster({.host = {.file_age_max = 1s}});
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  cluster.machine(1).lose_power();
  cluster.start(1);
  cluster.world.run_for(5s);
  cluster.rescue({0, 1});
  cluster.world.run_for(10s);
  ASSERT_EQ(cluster.leader(), 0);
  ASSERT_NE(cluster.group(0).members().last_loss, 0);

  cluster.ledger(0).jammed = true;
  ASSERT_TRUE(cluster.write("stored by the follower alone"));
  cluster.world.run_for(10s);
  ASSERT_TRUE(cluster.write("seen by the leader's machine"));
  const LogIndex seen = cluster.group(0).applied();
  for (const size_t node : {0, 1}) cluster.start(node);
  cluster.ledger(0).awaited = seen;
  cluster.group(1).rebuild("its files are damaged");

  EXPECT_TRUE(cluster.write("later", 0, 30s)) << cluster.describe();
  EXPECT_EQ(cluster.metric(0, "raft_commits_recalled_total"), 1);
  EXPECT_THAT(cluster.history().violations, IsEmpty());
}

// Node 0 has missed the last write, which only the disks of the others had.
class MostDisksLost : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.write("kept"));
    ASSERT_TRUE(cluster.converge());
    ASSERT_EQ(cluster.leader(), 0);
  }

  void lose_a_write() {
    const Ledger::Commands kept = cluster.history().commands;
    cluster.world.run_for(5s);
    ASSERT_TRUE(cluster.write("lost"));
    for (const size_t node : {1, 2}) cluster.replace_disk(node);
    cluster.history().commands = kept;
  }

  void expect_to_wait_for_a_rescue() {
    EXPECT_FALSE(cluster.write("too early", 0, 20s));
    cluster.rescue({0, 1, 2});
    EXPECT_TRUE(cluster.write("accepted"));
    EXPECT_TRUE(cluster.converge()) << cluster.describe();
    EXPECT_THAT(cluster.history().violations, IsEmpty());
  }

  Cluster cluster;
};

TEST_F(MostDisksLost, NoLeaderIsElectedUntilTheGroupIsRescued) {
  cluster.machine(0).kill();
  lose_a_write();
  cluster.start(0);
  expect_to_wait_for_a_rescue();
}

TEST_F(MostDisksLost, NorDoesALeaderThatSleptThroughItCommitWithThem) {
  cluster.machine(0).pause();
  lose_a_write();
  cluster.machine(0).resume();
  expect_to_wait_for_a_rescue();
}

TEST(Losses, DisksThatAreReplacedInTurnNeedNoRescue) {
  Cluster cluster;
  for (const size_t node : {0, 1, 2}) {
    ASSERT_TRUE(cluster.write("saved"));
    cluster.replace_disk(node);
    ASSERT_TRUE(cluster.converge()) << cluster.describe();
  }
  for (const size_t node : {0, 1, 2}) cluster.machine(node).lose_power();
  for (const size_t node : {0, 1, 2}) cluster.start(node);
  EXPECT_TRUE(cluster.write("after a reboot"));
}

TEST(Losses, NorDoesANewGroupWhoseFoundersRebootBeforeTheyLogAnything) {
  Cluster cluster;
  for (const size_t node : {0, 1, 2}) cluster.machine(node).lose_power();
  for (const size_t node : {0, 1}) cluster.start(node);
  cluster.replace_disk(2);
  ASSERT_TRUE(cluster.write("first"));
  EXPECT_EQ(cluster.group(*cluster.leader()).members().last_loss, 0);
}

// Nodes 1 and 2 have stored "first". Their logs start far beyond it, and node 0 is gone.
class CatchingUp : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.write("first"));
    ASSERT_TRUE(cluster.converge());
    for (const size_t node : {1, 2}) cluster.ledger(node).persist_through(cluster.group(node).applied());
    cluster.world.run_for(1s);
    const Ledger::Commands stored = cluster.ledger(2).commands();
    const sim::Volume early = cluster.machine(1).copy_disk();
    cluster.machine(2).kill();
    for (int i = 0; i < 100; ++i) ASSERT_TRUE(cluster.write(std::string(2000, 'x')));
    cluster.machine(1).kill();
    cluster.machine(1).restore_disk(early);
    for (const size_t node : {1, 2}) cluster.start(node);
    cluster.world.run_for(2s);
    cluster.machine(0).kill();
    cluster.world.run_for(5s);
    for (const size_t node : {1, 2}) ASSERT_TRUE(cluster.group(node).status().lacking);
    cluster.history().commands = stored;
  }

  Cluster cluster{
      {.host = {.log_bytes_max = 64 << 10, .segment_bytes = 16 << 10, .snapshot_bytes_per_second = 10'000}}};
};

TEST_F(CatchingUp, ASurvivorGoesOnFromWhatItHasStored) {
  cluster.rescue({2});
  ASSERT_TRUE(cluster.write("alone", 0, 60s)) << cluster.describe();
  EXPECT_EQ(cluster.ledger(2).commands().size(), 2);
  cluster.world.run_for(5s);
  cluster.machine(0).wipe_disk();
  cluster.start(0);
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_THAT(cluster.history().violations, IsEmpty());
}

TEST_F(CatchingUp, NoNewCommandTakesTheIndexOfOneThatTheMachineHasSeen) {
  cluster.ledger(2).awaited = 50;
  cluster.rescue({2});
  ASSERT_TRUE(cluster.write("alone", 0, 60s)) << cluster.describe();
  EXPECT_GT(cluster.ledger(2).commands().rbegin()->first, 50);
}

}  // namespace
}  // namespace millrace::consensus
