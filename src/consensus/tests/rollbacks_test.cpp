// Machines that go back in time with their witness, and witnesses that a peer keeps over a reboot.
#include <gtest/gtest.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

class WitnessOutside : public testing::TestWithParam<uint64_t> {
 protected:
  WitnessOutside() {
    EXPECT_TRUE(cluster_.write("first"));
    EXPECT_TRUE(cluster_.converge());
    cluster_.world.run_for(5s);
  }

  // Nodes 0 and 1 save a command without node 2. Then node 0 dies, and node 1 goes back to `image`.
  void forget_a_command(const sim::Machine::Image& image) {
    cluster_.machine(2).kill();
    ASSERT_TRUE(cluster_.write("saved"));
    cluster_.machine(0).kill();
    cluster_.machine(1).roll_back(image);
  }

  void expect_to_wait_for_node_0() {
    for (const size_t node : {1, 2}) cluster_.start(node);
    EXPECT_FALSE(cluster_.write("too early"));
    cluster_.start(0);
    ASSERT_TRUE(cluster_.converge());
    EXPECT_EQ(cluster_.ledger(1).commands().rbegin()->second, "saved");
  }

  void stop(size_t node, bool machine_stops) {
    cluster_.world.run(cluster_.host(node).prepare_to_stop(machine_stops));
    cluster_.machine(node).kill();
  }

  int64_t suspicions() const { return cluster_.metrics()["log_rollbacks_suspected_total"]; }

  Cluster cluster_{{.seed = GetParam(), .host = {}}};
};

INSTANTIATE_TEST_SUITE_P(Seeds, WitnessOutside, testing::Range<uint64_t>(0, 5));

TEST_P(WitnessOutside, APeerThatHeardNothingNoticesTheTimeThatARollbackLost) {
  const sim::Machine::Image image = cluster_.machine(1).take_image();
  forget_a_command(image);
  cluster_.machine(1).uptime_lost += 2s;
  expect_to_wait_for_node_0();
}

TEST_P(WitnessOutside, APeerNoticesAStartThatWasUndoneHoweverManyFollow) {
  const sim::Machine::Image image = cluster_.machine(1).take_image();
  cluster_.start(1);
  ASSERT_TRUE(cluster_.converge());
  forget_a_command(image);
  cluster_.machine(1).uptime_lost = {};
  for (int start = 0; start < 20; ++start) cluster_.start(1);
  expect_to_wait_for_node_0();
}

TEST_P(WitnessOutside, TheHypervisorTellsWhatNoPeerCan) {
  forget_a_command(cluster_.machine(1).take_image());
  cluster_.machine(1).uptime_lost = {};
  ++cluster_.machine(1).generation;
  expect_to_wait_for_node_0();
}

TEST_P(WitnessOutside, PausesRestartsAndRebootsRaiseNoSuspicion) {
  for (size_t node = 0; node < 3; ++node) {
    cluster_.machine(node).pause();
    cluster_.world.run_for(1min);
    cluster_.machine(node).resume();
    ASSERT_TRUE(cluster_.converge());
    cluster_.start(node);
    ASSERT_TRUE(cluster_.converge());
    cluster_.machine(node).lose_power();
    cluster_.start(node);
    ASSERT_TRUE(cluster_.converge());
  }
  EXPECT_EQ(suspicions(), 0);
}

TEST_P(WitnessOutside, ALeaderWhoseClockStoodStillIsRecognisedAgainWithoutARestart) {
  const size_t leader = *cluster_.leader();
  const Lineage before = cluster_.host(leader).lineage();
  cluster_.machine(leader).uptime_lost += 5s;
  cluster_.world.run_for(1s);
  EXPECT_NE(cluster_.host(leader).lineage(), before);
  ASSERT_TRUE(cluster_.converge());
  cluster_.machine((leader + 1) % 3).kill();
  EXPECT_TRUE(cluster_.write("with it"));
  EXPECT_EQ(suspicions(), 1);
}

TEST_P(WitnessOutside, AnOrderlyRebootBesideAMissingReplicaStopsNothing) {
  cluster_.machine(2).kill();
  for (const size_t node : {1, 0, 1}) {
    stop(node, false);
    cluster_.machine(node).lose_power();
    cluster_.start(node);
    ASSERT_TRUE(cluster_.write(fmt::format("at {}", cluster_.world.elapsed().count())));
  }
  EXPECT_EQ(suspicions(), 0);
}

TEST_P(WitnessOutside, ItComesBackEvenIfItsKeeperStartsLater) {
  cluster_.machine(2).kill();
  for (const size_t node : {1, 0}) stop(node, false);
  cluster_.start(1);
  cluster_.world.run_for(1min);
  cluster_.start(0);
  EXPECT_TRUE(cluster_.write("again"));
}

TEST_P(WitnessOutside, ARestartAmongSoundPeersKeepsTheWitnessAtHome) {
  stop(1, false);
  cluster_.start(1);
  EXPECT_EQ(cluster_.metric(1, "log_starts_without_witness_total"), 0);
}

TEST_P(WitnessOutside, ItDoesNotVouchForAnOlderDisk) {
  const sim::Volume old = cluster_.machine(1).copy_disk();
  cluster_.machine(2).kill();
  ASSERT_TRUE(cluster_.write("saved"));
  stop(1, true);
  cluster_.machine(1).lose_power();
  cluster_.machine(1).restore_disk(old);
  cluster_.start(1);
  EXPECT_FALSE(cluster_.write("too early"));
}

TEST_P(WitnessOutside, ItIsHandedBackOnlyOnce) {
  cluster_.machine(2).kill();
  stop(1, true);
  cluster_.machine(1).lose_power();
  const sim::Volume at_the_stop = cluster_.machine(1).copy_disk();
  cluster_.start(1);
  ASSERT_TRUE(cluster_.write("saved"));
  cluster_.machine(1).lose_power();
  cluster_.machine(1).restore_disk(at_the_stop);
  for (const size_t node : {0, 1}) cluster_.start(node);
  EXPECT_FALSE(cluster_.write("too early"));
  EXPECT_EQ(cluster_.metric(1, "log_witnesses_reclaimed_total"), 0);
}

TEST_P(WitnessOutside, AnOrderlyRebootOfTheLeaderDoesNotWaitForASlowDisk) {
  cluster_.machine(2).disk_faults.latency = 1500ms;
  ASSERT_TRUE(cluster_.write("before the reboot"));
  cluster_.world.run_for(10s);
  stop(0, true);
  cluster_.machine(0).lose_power();
  cluster_.start(0);
  EXPECT_TRUE(cluster_.write("after it", 0, 2s));
}

}  // namespace
}  // namespace millrace::consensus
