// What happens when machines cannot persist, or disks fill.
#include <gtest/gtest.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

constexpr HostOptions kSmall{
    .log_bytes_max = 256 << 10, .log_headroom_bytes = 256 << 10, .segment_bytes = 32 << 10};
// The log is judged at each tick, and these tests write about once a tick.
constexpr int64_t kLogBytesMax = kSmall.log_bytes_max + kSmall.log_headroom_bytes + (32 << 10);

// Returns how many were committed before the first that was not.
int write_steadily(Cluster& cluster, int count) {
  for (int done = 0; done < count; ++done) {
    if (!cluster.write(std::string(10'000, 'x'))) return done;
    cluster.world.run_for(100ms);
  }
  return count;
}

TEST(PushingBack, AReplicaThatCannotPersistFallsBehindWhileTheOthersGoOn) {
  for (const size_t node : {0, 2}) {  // The leader, and a follower.
    Cluster cluster({.host = kSmall});
    ASSERT_TRUE(cluster.converge());
    cluster.ledger(node).jammed = true;
    ASSERT_EQ(write_steadily(cluster, 200), 200);
    EXPECT_LE(cluster.metric(node, "log_bytes"), kLogBytesMax + (64 << 10));
    EXPECT_NE(cluster.leader(), node);
    cluster.ledger(node).jammed = false;
    EXPECT_TRUE(cluster.converge()) << cluster.describe();
  }
}

TEST(PushingBack, ALeaderFeelsThePressureOfAFollowerOnlyWhileItNeedsThatAndWaitingMayHelp) {
  Cluster cluster({.host = kSmall});
  ASSERT_TRUE(cluster.converge());
  cluster.ledger(2).jammed = true;
  while (cluster.host(2).log_pressure() < 0.5) ASSERT_EQ(write_steadily(cluster, 1), 1);
  EXPECT_LT(cluster.host(0).log_pressure(), 0.25);
  cluster.machine(1).kill();
  cluster.world.run_for(2s);
  EXPECT_GE(cluster.host(0).log_pressure(), 0.5);
  cluster.world.run_for(1min);
  EXPECT_EQ(cluster.host(2).log_pressure(), 0);
}

TEST(PushingBack, AFullLogDoesNotGrowWithEachMoveOfItsLeadersBase) {
  Cluster cluster({.groups = 2, .host = kSmall});
  ASSERT_TRUE(cluster.converge());
  cluster.ledger(2, 1).jammed = true;
  ASSERT_TRUE(cluster.write("holds the log", 1));
  ASSERT_EQ(write_steadily(cluster, 600), 600);
  EXPECT_LE(cluster.metric(2, "log_bytes"), kLogBytesMax + (64 << 10));
  cluster.ledger(2, 1).jammed = false;
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

TEST(PushingBack, AFullLogDoesNotGrowWithAge) {
  HostOptions options = kSmall;
  options.file_age_max = 3s;
  Cluster cluster({.host = options});
  ASSERT_TRUE(cluster.converge());
  for (size_t node = 0; node < 3; ++node) cluster.ledger(node).jammed = true;
  ASSERT_LT(write_steadily(cluster, 200), 60);
  cluster.world.run_for(10s);
  const int64_t full_bytes = cluster.metric(2, "log_bytes");
  cluster.world.run_for(2min);
  EXPECT_EQ(cluster.metric(2, "log_bytes"), full_bytes);
  for (size_t node = 0; node < 3; ++node) cluster.ledger(node).jammed = false;
  ASSERT_TRUE(cluster.converge()) << cluster.describe();
  cluster.world.run_for(10s);
  EXPECT_LT(cluster.metric(2, "log_bytes"), kSmall.segment_bytes);
}

TEST(PushingBack, WhenNoneCanPersistWritesStopAndReadsGoOnAcrossAnElection) {
  Cluster cluster({.host = kSmall});
  ASSERT_TRUE(cluster.converge());
  for (size_t node = 0; node < 3; ++node) cluster.ledger(node).jammed = true;
  EXPECT_LT(write_steadily(cluster, 200), 60);
  for (size_t node = 0; node < 3; ++node) {
    EXPECT_LE(cluster.metric(node, "log_bytes"), kLogBytesMax);
    EXPECT_EQ(cluster.metric(node, "log_full"), 1);
  }

  const size_t old_leader = cluster.leader().value();
  cluster.machine(old_leader).kill();
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.leader().has_value(); }));
  EXPECT_TRUE(cluster.world.run(cluster.group(*cluster.leader()).read_index()));

  cluster.start(old_leader);
  for (size_t node = 0; node < 3; ++node) cluster.ledger(node).jammed = false;
  EXPECT_EQ(write_steadily(cluster, 100), 100);
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

TEST(PushingBack, AFollowerShortOfMemoryTakesNoMoreThanItHasStored) {
  Cluster cluster({.host = {}});
  ASSERT_TRUE(cluster.converge());
  cluster.ledger(2).jammed = cluster.ledger(2).cramped = true;
  ASSERT_EQ(write_steadily(cluster, 50), 50);
  EXPECT_LE(cluster.ledger(2).commands().size(), 3);
  cluster.ledger(2).jammed = false;
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

TEST(PushingBack, ALeaderWithLittleDiskHandsOverAndStillFollows) {
  Cluster cluster({.host = {}, .allocates_ahead = false});
  ASSERT_TRUE(cluster.converge());
  cluster.machine(0).disk_faults.capacity_bytes = 200 << 20;
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.leader(), 1);
  cluster.machine(2).kill();
  EXPECT_TRUE(cluster.write("x"));
}

TEST(PushingBack, AFollowerStopsShortOfAFullDiskAndResumesWhenThereIsRoom) {
  Cluster cluster({.host = {}, .allocates_ahead = false});
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).disk_faults.capacity_bytes = 200 << 10;
  cluster.world.run_for(1s);
  ASSERT_EQ(write_steadily(cluster, 50), 50);
  ASSERT_TRUE(cluster.up(2)) << cluster.machine(2).halt_reason();
  cluster.machine(2).disk_faults.capacity_bytes.reset();
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

// The leader has logged what its followers turn out to have no room for.
TEST(PushingBack, FullFollowersTakeWhatStandsBeforeASmallCommand) {
  Cluster cluster({.host = {}, .allocates_ahead = false});
  ASSERT_TRUE(cluster.converge());
  for (const size_t node : {1, 2}) cluster.machine(node).disk_faults.capacity_bytes = 100 << 20;
  ASSERT_TRUE(
      cluster.world.run_until([&] { return cluster.host(1).is_full() && cluster.host(2).is_full(); }));
  for (int entry = 0; entry < 8; ++entry) cluster.group(0).propose(Bytes::copy_of(std::string(1 << 20, 'x')));
  EXPECT_TRUE(cluster.write("a cutoff"));
  EXPECT_FALSE(cluster.group(0).has_room());
  EXPECT_TRUE(cluster.group(0).lives_on_reserve());

  cluster.machine(1).disk_faults = {};
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.group(0).has_room(); }));
}

TEST(PushingBack, ManyGroupsDoNotUseUpTheReserve) {
  constexpr uint32_t kGroups = 30;
  Cluster cluster({.groups = kGroups, .host = {}, .allocates_ahead = false});
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  cluster.machine(1).disk_faults.capacity_bytes = 60 << 20;
  cluster.world.run_for(10s);
  const Bytes records = Bytes::copy_of(std::string(3 << 20, 'x'));
  for (uint32_t id = 1; id < kGroups; ++id) cluster.group(0, id).propose(records);
  cluster.world.run_for(10s);
  ASSERT_TRUE(cluster.up(1)) << cluster.machine(1).halt_reason();
  EXPECT_TRUE(cluster.write("a cutoff"));
}

TEST(PushingBack, SmallCommandsDoNotUseUpTheReserve) {
  Cluster cluster({.host = {}, .allocates_ahead = false});
  ASSERT_TRUE(cluster.converge());
  for (size_t node = 0; node < 3; ++node) cluster.machine(node).disk_faults.capacity_bytes = 6 << 20;
  for (int seal = 0; seal < 3000; ++seal) ASSERT_TRUE(cluster.write("a seal")) << seal;
}

TEST(PushingBack, TheReserveOutlastsAnotherProgramThatFillsTheDisks) {
  Cluster cluster({.host = {}});
  ASSERT_TRUE(cluster.converge());
  cluster.world.run_for(1s);
  for (int starts = 0; starts < 6; ++starts) {
    for (size_t node = 0; node < 3; ++node) {
      sim::Machine& machine = cluster.machine(node);
      machine.kill();
      machine.disk_faults.capacity_bytes = machine.volume().used_bytes();
      cluster.start(node);
    }
    for (int seal = 0; seal < 500; ++seal) ASSERT_TRUE(cluster.write("a seal", 0, 15s)) << starts;
  }
}

void expect_snapshots_one_at_a_time(uint64_t seed) {
  // The leaders' logs must age away, or their entries would take the room that the snapshots compete for.
  Cluster cluster({.seed = seed,
                   .groups = 3,
                   .host = {.log_bytes_max = 4 << 20, .segment_bytes = 256 << 10, .file_age_max = 2s}});
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  for (const uint32_t id : {0, 1, 2}) ASSERT_TRUE(cluster.write(std::string(3 << 20, 'x'), id));
  while (cluster.group(0, 2).status().durable_index == 0)
    ASSERT_TRUE(cluster.write(std::string(100 << 10, 'x')));
  cluster.world.run_for(5s);

  sim::Machine& small = cluster.machine(2);
  small.disk_faults.capacity_bytes = 5 << 20;
  cluster.start(2);
  EXPECT_FALSE(cluster.world.run_until([&] { return small.volume().used_bytes() > 4 << 20; }, 20s));
  EXPECT_EQ(cluster.metric(2, "raft_snapshots_installed_total"), 1);
  small.disk_faults = {};
  EXPECT_TRUE(cluster.converge()) << cluster.describe();
}

TEST(PushingBack, SnapshotsThatFitOnlyOneAtATimeDoNotFillTheDisk) {
  for (uint64_t seed = 1; seed <= 8; ++seed) expect_snapshots_one_at_a_time(seed);
}

TEST(PushingBack, ARebootedReplicaIsRecognisedThoughAnotherIsFull) {
  for (const size_t rebooted : {0, 1}) {  // The leader, and a follower.
    Cluster cluster({.host = {}, .allocates_ahead = false});
    ASSERT_TRUE(cluster.converge());
    cluster.machine(2).disk_faults.capacity_bytes = 10 << 20;
    cluster.world.run_for(1s);
    for (int reboots = 0; reboots < 2; ++reboots) {
      ASSERT_EQ(write_steadily(cluster, 20), 20);
      cluster.machine(rebooted).lose_power();
      cluster.start(rebooted);
      ASSERT_TRUE(cluster.write("after the reboot", 0, 15s)) << cluster.describe();
    }
    cluster.machine(2).disk_faults.capacity_bytes.reset();
    EXPECT_TRUE(cluster.converge()) << cluster.describe();
    EXPECT_TRUE(cluster.history().violations.empty());
  }
}

// The election needs every vote, and the slow one comes after the others have expired.
TEST(PushingBack, ARebootedLeaderIsReplacedThoughAnotherDiskIsSlow) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Cluster cluster({.seed = seed, .host = {}});
    ASSERT_TRUE(cluster.converge());
    cluster.machine(1 + seed % 2).disk_faults.latency = 1s + 500ms * (seed / 2);
    ASSERT_TRUE(cluster.write("before the reboot"));
    cluster.machine(0).lose_power();
    cluster.start(0);
    ASSERT_TRUE(cluster.write("after it", 0, 2min)) << seed << cluster.describe();
    EXPECT_LE(cluster.metrics()["raft_elections_total"], 4) << seed;
    EXPECT_TRUE(cluster.history().violations.empty());
  }
}

// It is fit for the first 2 s of each write, and each election waits for it.
TEST(PushingBack, LeadershipReturnsToASlowDiskOnlyOnceThatIsFastAgain) {
  Cluster cluster({.host = {}});
  ASSERT_TRUE(cluster.converge());
  cluster.machine(2).kill();
  cluster.machine(0).disk_faults.latency = 1200ms;
  for (int write = 0; write < 30; ++write) {
    ASSERT_TRUE(cluster.write("x", 0, 30s));
    cluster.world.run_for(write * 100ms);
  }
  EXPECT_EQ(cluster.metrics()["raft_handovers_total"], 1);
  cluster.machine(0).disk_faults = {};
  ASSERT_TRUE(cluster.write("fast"));
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.leader(), 0);
}

}  // namespace
}  // namespace millrace::consensus
