// Why a loss of power beside a replica that is missing or slow holds a group up.
#include <gtest/gtest.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

// Node 0 leads, and is cut off for a while. Meanwhile node 2 dies, and node 1 reboots with the disk that it
// had when the cut began. If `saves`, those two have first saved a command.
class TwoOfThree {
 public:
  explicit TwoOfThree(bool saves) {
    EXPECT_TRUE(cluster.write("first"));
    EXPECT_TRUE(cluster.converge());
    cluster.world.run_for(5s);
    const Duration cut_ends = cluster.world.elapsed() + 30s;
    cluster.world.isolate(Cluster::address(0));
    const sim::Volume image = cluster.machine(1).copy_disk();
    if (saves) {
      cluster.world.run_for(5s);
      EXPECT_TRUE(cluster.write("saved"));
    }
    for (const size_t node : {1, 2}) cluster.machine(node).lose_power();
    if (saves) cluster.machine(1).restore_disk(image);
    cluster.world.run_for(cut_ends - cluster.world.elapsed());
  }

  // All that the two survivors have to go by. Node 0 has heard nothing since the cut.
  auto evidence() {
    std::map<std::pair<size_t, std::string>, std::string> files;
    for (const size_t node : {0, 1}) {
      for (const auto& [path, inode] : cluster.machine(node).volume().files())
        files[{node, path}] = inode->bytes();
    }
    const GroupStatus status = cluster.group(0).status();
    return std::tuple(files, cluster.machine(1).witness().has_value(), cluster.world.elapsed(), status.term,
                      status.last_index, status.commit_index, status.members);
  }

  void reunite() {
    cluster.start(1);
    cluster.world.heal();
  }

  Cluster cluster{{.host = {}}};
};

// So any rule that goes on in the one history goes on in the other.
TEST(Reboots, ASoundDiskCannotBeToldFromAnOldOneWhileAnotherReplicaIsMissing) {
  TwoOfThree sound(false);
  TwoOfThree old(true);
  ASSERT_TRUE(sound.evidence() == old.evidence());

  for (TwoOfThree* history : {&sound, &old}) {
    history->reunite();
    history->cluster.rescue({0, 1});
    history->cluster.world.run_until([&] { return history->cluster.leader().has_value(); });
    ASSERT_TRUE(history->cluster.leader());
  }
  EXPECT_EQ(sound.cluster.ledger(0).commands(), sound.cluster.history().commands);
  EXPECT_EQ(old.cluster.ledger(0).commands().size(), 1);
  EXPECT_EQ(old.cluster.history().commands.size(), 2);
}

TEST(Reboots, WaitingForTheMissingReplicaKeepsWhatAnOldDiskHasForgotten) {
  TwoOfThree old(true);
  old.reunite();
  EXPECT_FALSE(old.cluster.write("too early"));
  old.cluster.start(2);
  ASSERT_TRUE(old.cluster.converge());
  EXPECT_EQ(old.cluster.ledger(0).commands().rbegin()->second, "saved");
}

// How long a write takes after the reboot, while each write to node 2's log takes 3 s.
Duration stall_beside_a_slow_disk(uint64_t seed, size_t rebooted) {
  Cluster cluster({.seed = seed, .host = {}});
  EXPECT_TRUE(cluster.converge());
  cluster.machine(2).disk_faults.latency = 1500ms;
  EXPECT_TRUE(cluster.write("before the reboot"));
  cluster.world.run_for(10s);
  cluster.machine(rebooted).lose_power();
  cluster.start(rebooted);
  const Duration rebooted_at = cluster.world.elapsed();
  EXPECT_TRUE(cluster.write("after it", 0, 2min));
  return cluster.world.elapsed() - rebooted_at;
}

TEST(Reboots, AFollowerIsRecognisedAfterOneSyncOfASlowDisk) {
  for (uint64_t seed = 0; seed < 10; ++seed) EXPECT_LT(stall_beside_a_slow_disk(seed, 1) / 1ms, 5000) << seed;
}

TEST(Reboots, ALeaderIsReplacedWithinAFewSyncsOfASlowDisk) {
  int64_t worst_ms = 0;
  for (uint64_t seed = 0; seed < 10; ++seed)
    worst_ms = std::max(worst_ms, stall_beside_a_slow_disk(seed, 0) / 1ms);
  EXPECT_LT(worst_ms, 10'000);
}

}  // namespace
}  // namespace millrace::consensus
