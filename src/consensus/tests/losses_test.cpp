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
  for (const size_t node : {0, 1}) cluster.group(node).carry_on_with({"n0:1", "n1:1"});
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
  cluster.group(2).carry_on_alone();
  ASSERT_TRUE(cluster.write("alone", 0, 60s)) << cluster.describe();
  EXPECT_EQ(cluster.ledger(2).commands().size(), 2);
  cluster.world.run_for(5s);
  cluster.group(1).discard_if_diverged();
  cluster.machine(0).wipe_disk();
  cluster.start(0);
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_THAT(cluster.history().violations, IsEmpty());
}

TEST_F(CatchingUp, NoNewCommandTakesTheIndexOfOneThatTheMachineHasSeen) {
  cluster.ledger(2).awaited = 50;
  cluster.group(2).carry_on_alone();
  ASSERT_TRUE(cluster.write("alone", 0, 60s)) << cluster.describe();
  EXPECT_GT(cluster.ledger(2).commands().rbegin()->first, 50);
}

}  // namespace
}  // namespace millrace::consensus
