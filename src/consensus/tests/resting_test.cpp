// Groups that nobody uses, and who leads after a failure.
#include <gtest/gtest.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

class Resting : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.converge() && cluster.write("x"));
    for (size_t node = 0; node < 3; ++node) cluster.group(node).set_may_rest(true);
    cluster.world.run_for(20s);
    ASSERT_TRUE(rests(0) && rests(1) && rests(2));
  }

  bool rests(size_t node) { return cluster.host(node).awake_groups().empty(); }
  bool soon_leads(size_t node, Duration limit) {
    return cluster.world.run_until([&] { return cluster.group(node).leading(); }, limit);
  }

  Cluster cluster;
};

TEST_F(Resting, AGroupKeepsItsLeaderAndTakesCommands) {
  const Term term = cluster.group(0).term();
  cluster.world.run_for(10min);
  EXPECT_TRUE(cluster.write("y", 0, 100ms));
  cluster.group(1).set_may_rest(false);
  cluster.world.run_for(1min);
  EXPECT_EQ(cluster.group(1).leader(), Cluster::address(0));
  EXPECT_EQ(cluster.group(0).term(), term);
}

TEST_F(Resting, AGroupLeavesANodeThatFailsRestsWithoutItAndGoesBack) {
  cluster.world.run_for(1min);
  cluster.machine(0).pause();
  EXPECT_TRUE(soon_leads(1, 1500ms));
  cluster.world.run_for(5s);
  EXPECT_TRUE(rests(1) && rests(2));
  cluster.machine(0).resume();
  cluster.world.run_for(1s);
  EXPECT_TRUE(soon_leads(0, 3s));
}

TEST_F(Resting, ALeaderThatAloneHasStoppedIsNoticedOnceTheGroupIsUsed) {
  cluster.host(0).set_stopped(true);
  for (const size_t node : {1, 2}) cluster.group(node).set_may_rest(false);
  EXPECT_TRUE(soon_leads(1, 3500ms));
}

TEST_F(Resting, ALeaderWithoutFollowersStepsDown) {
  cluster.world.isolate(Cluster::address(0));
  cluster.world.run_for(2s);
  EXPECT_FALSE(cluster.group(0).leading() || rests(0));
}

TEST(Succession, TheNextInOrderFollowsASilentLeaderWhoeverNoticesFirst) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Cluster cluster({.seed = seed});
    ASSERT_TRUE(cluster.converge());
    cluster.world.run_for(5ms * seed);
    cluster.start(2);  // Its ticks are now out of step.
    ASSERT_TRUE(cluster.converge());
    cluster.machine(0).pause();
    cluster.world.run_for(1500ms);
    EXPECT_TRUE(cluster.group(1).leading()) << seed;
  }
}

}  // namespace
}  // namespace millrace::consensus
