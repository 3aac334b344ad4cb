// Times here are simulated, so they are exact and repeatable.
#include <gmock/gmock.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

TEST(Replication, ANewGroupElectsItsPreferredLeaderAtOnce) {
  Cluster cluster({.groups = 6});
  cluster.world.run_for(40ms);
  for (uint32_t group = 0; group < 6; ++group) EXPECT_EQ(cluster.leader(group), group % 3);
}

TEST(Replication, ANewGroupStartsWithItsPreferredLeaderDown) {
  Cluster cluster;
  cluster.machine(0).kill();
  EXPECT_TRUE(cluster.write("a", 0, 100ms));
}

TEST(Replication, AKilledLeaderIsReplacedOnTheBrokenLink) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  cluster.machine(0).kill();
  EXPECT_TRUE(cluster.write("b", 0, 100ms));
  cluster.start(0);
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

TEST(Replication, APausedOrCutOffLeaderIsReplacedWithinOneAndAHalfSeconds) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Cluster cluster({.seed = seed});
    ASSERT_TRUE(cluster.write("a"));
    cluster.world.run_for(seed * 7ms);
    seed % 2 == 0 ? cluster.machine(0).pause() : cluster.world.isolate(Cluster::address(0));
    EXPECT_TRUE(cluster.write("b", 0, 1500ms)) << seed;
  }
}

TEST(Replication, ALeaderThatCannotHearIsReplaced) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  for (const size_t node : {1, 2}) cluster.world.cut(Cluster::address(node), Cluster::address(0));
  EXPECT_TRUE(cluster.write("b", 0, 1500ms));
}

TEST(Replication, ALeaderWhoseDiskHangsHandsOver) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  cluster.machine(0).disk_faults.latency = 60s;
  EXPECT_TRUE(cluster.write("b", 0, 50ms));
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.leader() == 1; }, 3s));
}

// Its request for votes comes later than the others would wait for a successor that is near.
TEST(Replication, AHandoverToADistantNodeIsNotRepeatedForEver) {
  for (const Duration distance : {100ms, 150ms, 300ms}) {
    Cluster cluster;
    ASSERT_TRUE(cluster.write("a"));
    cluster.machine(0).kill();
    ASSERT_TRUE(cluster.write("b"));
    cluster.machine(0).distance = distance;
    cluster.start(0);
    cluster.world.run_for(60s);
    EXPECT_EQ(cluster.leader(), 0) << distance / 1ms;
    EXPECT_LE(cluster.metrics()["raft_handovers_total"], 4) << distance / 1ms;
  }
}

TEST(Replication, OneBadLinkOrAStallOfAllDeposesNobody) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  const Term term = cluster.group(0).term();
  cluster.world.break_link(Cluster::address(0), Cluster::address(1));
  cluster.world.run_for(1s);
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).pause();
  cluster.world.run_for(2s);
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).resume();
  cluster.world.cut(Cluster::address(0), Cluster::address(1));
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.group(0).leading());
  EXPECT_EQ(cluster.group(0).term(), term);
}

TEST(Replication, AMinorityCommitsNothingAndSaysWhy) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  cluster.machine(1).kill();
  cluster.machine(2).kill();
  EXPECT_FALSE(cluster.write("b", 0, 3s));
  EXPECT_FALSE(cluster.group(0).has_majority());
  EXPECT_THAT(cluster.group(0).status().waiting, HasSubstr("majority"));
  EXPECT_EQ(cluster.group(0).status().missing.size(), 2);
}

TEST(Replication, ADeposedLeaderCannotRead) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  EXPECT_EQ(cluster.world.run(cluster.group(0).read_index()).value(), cluster.group(0).applied());
  cluster.machine(0).pause();
  ASSERT_TRUE(cluster.write("b"));
  ASSERT_TRUE(cluster.group(0).leading());
  cluster.world.schedule(1ms, [&] { cluster.machine(0).resume(); });
  EXPECT_FALSE(cluster.world.run(cluster.group(0).read_index()));
}

TEST(Replication, IdleGroupsCostNoSyncsAndNoMessagesOfTheirOwn) {
  Cluster cluster({.groups = 60});
  ASSERT_TRUE(cluster.converge());
  cluster.world.run_for(5s);
  const int64_t syncs = cluster.metric(0, "log_syncs_total");
  const int64_t envelopes = cluster.metric(0, "raft_envelopes_sent_total");
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.metric(0, "log_syncs_total"), syncs);
  EXPECT_LE(cluster.metric(0, "raft_envelopes_sent_total") - envelopes, 2 * 80);
}

TEST(Replication, GroupsThatFellQuietAtDifferentTimesShareTheirEnvelopes) {
  Cluster cluster({.groups = 60});
  ASSERT_TRUE(cluster.converge());
  for (uint32_t group = 0; group < 60; ++group) {
    cluster.group(group % 3, group).propose(Bytes::copy_of("x"));
    cluster.world.run_for(17ms);
  }
  cluster.world.run_for(3s);
  const int64_t envelopes = cluster.metric(0, "raft_envelopes_sent_total");
  cluster.world.run_for(10s);
  EXPECT_LE(cluster.metric(0, "raft_envelopes_sent_total") - envelopes, 2 * 80);
}

TEST(Replication, SyncsArePacedUnderLoadButALoneWriterIsNotHeld) {
  Cluster cluster({.groups = 30, .host = {}});
  cluster.world.conditions.job_delay_max = 200us;
  ASSERT_TRUE(cluster.converge());
  const int64_t syncs = cluster.metric(0, "log_syncs_total");
  for (uint32_t turn = 0; turn < 1500; ++turn) {
    cluster.group(turn % 3, turn % 30).propose(Bytes::copy_of(std::string(5000, 'x')));
    cluster.world.run_for(667us);
  }
  EXPECT_LE(cluster.metric(0, "log_syncs_total") - syncs, 140);

  ASSERT_TRUE(cluster.converge());
  cluster.world.run_for(1s);
  ASSERT_TRUE(cluster.write("lone", 0, 2ms));
  const Duration start = cluster.world.elapsed();
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(cluster.write("one after another", i % 30));
  EXPECT_LT(cluster.world.elapsed() - start, 1000 * 2ms);
}

TEST(Replication, NodesThatProposeInStepShareOneSync) {
  Cluster cluster({.groups = 30, .host = {}});
  ASSERT_TRUE(cluster.converge());
  const int64_t syncs = cluster.metric(0, "log_syncs_total");
  for (int beat = 0; beat < 500; ++beat) {
    for (uint32_t group = 0; group < 30; ++group)
      cluster.group(group % 3, group).propose(Bytes::copy_of("x"));
    cluster.world.run_for(20ms);
  }
  EXPECT_LE(cluster.metric(0, "log_syncs_total") - syncs, 520);
}

TEST(Replication, ADeadFollowerCannotPinTheLogAndReturnsBySnapshot) {
  Cluster cluster({.groups = 2});
  ASSERT_TRUE(cluster.write("idle", 1));
  cluster.machine(2).kill();
  for (int i = 0; i < 400; ++i) ASSERT_TRUE(cluster.write(std::string(3000, 'x')));
  cluster.world.run_for(1s);
  EXPECT_LE(cluster.metric(0, "log_bytes"), 256 << 10);
  cluster.start(2);
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_GE(cluster.metric(2, "raft_snapshots_installed_total"), 1);
}

TEST(Replication, AFollowerThatWasBrieflyAwayIsFedFromDisk) {
  Cluster cluster;
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(cluster.write("x"));
  cluster.start(0);
  ASSERT_TRUE(cluster.write("y"));
  cluster.start(2);
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_EQ(cluster.metric(2, "raft_snapshots_installed_total"), 0);
  EXPECT_GE(cluster.metric(0, "log_entries_reread_total"), 20);
}

TEST(Replication, AFollowerThatNeedsADamagedEntryGetsASnapshotInstead) {
  Cluster cluster;
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  ASSERT_TRUE(cluster.write("fragile"));
  cluster.world.run_for(100ms);
  for (const auto& [path, inode] : cluster.machine(0).volume().files()) {
    if (const size_t at = inode->bytes().find("fragile"); at != std::string::npos) inode->flip_bit(at * 8);
  }
  cluster.start(2);
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_EQ(cluster.metric(0, "log_entries_damaged_total"), 1);
}

TEST(Replication, ASlowSnapshotConvergesWhileTheLogMovesOn) {
  Cluster cluster(
      {.host = {.log_bytes_max = 64 << 10, .segment_bytes = 16 << 10, .snapshot_bytes_per_second = 100'000}});
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(cluster.write(std::string(2000, 'x')));
  cluster.world.run_for(1s);
  cluster.machine(2).wipe_disk();
  cluster.start(2);
  for (int i = 0; i < 300 && cluster.metric(2, "raft_snapshots_installed_total") == 0; ++i) {
    ASSERT_TRUE(cluster.write("more"));
    cluster.world.run_for(70ms);
  }
  EXPECT_GE(cluster.metric(2, "raft_snapshots_installed_total"), 1);
  EXPECT_GE(cluster.metric(2, "raft_snapshot_rounds_repeated_total"), 1);
}

TEST(Replication, AFollowerThatAwaitsASnapshotIsNoSecondCopy) {
  Cluster cluster(
      {.host = {.log_bytes_max = 64 << 10, .segment_bytes = 16 << 10, .snapshot_bytes_per_second = 10'000}});
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(cluster.write(std::string(2000, 'x')));
  cluster.world.run_for(1s);
  cluster.machine(1).kill();
  cluster.start(2);
  EXPECT_FALSE(cluster.write("on the leader alone", 0, 5s));
  EXPECT_FALSE(cluster.group(0).has_majority());
  EXPECT_TRUE(cluster.write("after the snapshot", 0, 60s)) << cluster.describe();
}

TEST(Replication, ALeaderThatAwaitsASnapshotIsNoSecondCopy) {
  Cluster cluster(
      {.host = {.log_bytes_max = 64 << 10, .segment_bytes = 16 << 10, .snapshot_bytes_per_second = 1'000}});
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(cluster.write(std::string(2000, 'x')));
  cluster.start(2);
  cluster.world.run_for(5s);
  // Node 2 gets the longer log, so only it can be elected.
  cluster.world.isolate(Cluster::address(1));
  ASSERT_FALSE(cluster.write("not on node 1", 0, 200ms));
  const LogIndex committed = cluster.group(0).status().commit_index;
  ASSERT_GT(cluster.group(2).status().last_index, cluster.group(1).status().last_index);
  cluster.machine(0).kill();
  cluster.world.heal();
  cluster.world.run_for(10s);
  ASSERT_GT(cluster.metric(2, "raft_elections_won_total"), 0);
  EXPECT_LE(cluster.group(2).status().commit_index, committed);
}

TEST(Replication, ADeadReplicaIsReplacedOnASpareNode) {
  Cluster cluster({.nodes = 4});
  ASSERT_TRUE(cluster.write("a"));
  cluster.machine(0).kill();
  cluster.set_voters(0, {3, 1, 2});
  ASSERT_TRUE(cluster.converge()) << cluster.describe();
  cluster.machine(1).kill();
  EXPECT_TRUE(cluster.write("b"));
}

TEST(Replication, AGroupMovesWholeToOtherNodes) {
  Cluster cluster({.nodes = 6});
  ASSERT_TRUE(cluster.write("a"));
  cluster.set_voters(0, {3, 4, 5});
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_THAT(cluster.history().violations, IsEmpty());
}

TEST(Replication, ADamagedMachineStopsLeadingAndIsRebuilt) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  cluster.ledger(0).persist_through(cluster.group(0).applied());
  cluster.group(0).rebuild("a block is bad");
  EXPECT_THAT(cluster.group(0).status().waiting, HasSubstr("a block is bad"));
  cluster.world.run_for(1ms);
  EXPECT_FALSE(cluster.group(0).leading());
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_EQ(cluster.metric(0, "raft_snapshots_installed_total"), 1);
}

TEST(Replication, TwoDamagedMachinesAreRebuiltFromOneThatMissedTheLastCommit) {
  Cluster cluster({.groups = 2});
  ASSERT_TRUE(cluster.converge());
  cluster.machine(1).kill();
  ASSERT_TRUE(cluster.write("a"));
  cluster.world.isolate(Cluster::address(2));
  cluster.start(1);
  cluster.world.run_for(2s);
  // The other group pushes the command out of the two logs.
  for (const size_t node : {0, 1}) cluster.ledger(node).persist_through(cluster.group(node).applied());
  for (int i = 0; i < 400; ++i) ASSERT_TRUE(cluster.write(std::string(3000, 'x'), 1));
  ASSERT_LT(cluster.group(2).status().commit_index, cluster.group(2).status().last_index);
  cluster.world.isolate(Cluster::address(0));
  cluster.world.run_for(3s);
  for (const size_t node : {0, 1}) cluster.group(node).rebuild("a block is bad");
  cluster.world.heal();
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

TEST(Replication, AFailedSyncHaltsTheNode) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write("a"));
  cluster.machine(1).disk_faults.write_failure_chance = 1;
  ASSERT_TRUE(cluster.write("b"));
  cluster.world.run_for(10ms);
  EXPECT_THAT(cluster.machine(1).halt_reason(), HasSubstr("cannot write the log"));
}

// It had applied the entry when it found the damage, and then its machine is taken back before that.
TEST(Replication, AMachineThatIsRebuiltFromBeforeADamagedEntryStillGetsIt) {
  Cluster cluster;
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  for (const size_t node : {0, 1}) cluster.ledger(node).jammed = true;
  ASSERT_TRUE(cluster.write("fragile"));
  cluster.world.run_for(100ms);
  for (const auto& [path, inode] : cluster.machine(0).volume().files()) {
    if (const size_t at = inode->bytes().find("fragile"); at != std::string::npos) inode->flip_bit(at * 8);
  }
  cluster.start(2);
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.metric(0, "log_entries_damaged_total") == 1; }));
  cluster.group(0).rebuild("a block is bad");
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
  EXPECT_EQ(cluster.ledger(0).commands().size(), 1);
}

TEST(Replication, VotersThatAllAwaitASnapshotTakeALearners) {
  Cluster cluster({.nodes = 4});
  ASSERT_TRUE(cluster.write("a"));
  cluster.set_voters(0, {0, 1, 3});
  ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.ledger(3).commands().empty(); }));
  for (const size_t voter : {0, 1, 2}) {
    ASSERT_FALSE(cluster.group(voter).members().votes(Cluster::address(3)));
    cluster.group(voter).await_snapshot("its table is being restored");
  }
  // A later leader cannot commit its first entry, and so cannot promote the learner.
  const size_t leader = cluster.leader().value();
  for (const size_t node : {leader, size_t{3}}) cluster.machine(node).pause();
  cluster.world.run_for(5s);
  for (const size_t node : {leader, size_t{3}}) cluster.machine(node).resume();
  EXPECT_TRUE(cluster.write("b")) << cluster.describe();
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

}  // namespace
}  // namespace millrace::consensus
