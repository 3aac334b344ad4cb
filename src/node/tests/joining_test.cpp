// An empty node that can reach two incarnations of its cluster.
#include "node/tests/simulated_cluster.h"

namespace millrace::node {
namespace {

TEST(JoiningTest, AnEmptyNodeJoinsTheRecoveredClusterAndNotThoseThatWereGivenUp) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SimulatedCluster cluster(3, seed);
    ASSERT_TRUE(cluster.found());
    ASSERT_TRUE(cluster.settle());
    for (const size_t node : {1, 2}) cluster.machine(node).kill();
    ASSERT_EQ(cluster.recover_without({1, 2}), "");
    for (const size_t node : {1, 2}) {
      cluster.world.cut(SimulatedCluster::address(0), SimulatedCluster::address(node));
      cluster.world.cut(SimulatedCluster::address(node), SimulatedCluster::address(0));
      cluster.restart(node);
    }
    cluster.world.run_for(5s);
    cluster.add_node();
    cluster.world.run_for(20s);
    EXPECT_EQ(cluster[3].catalog.state()->incarnations.size(), 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace millrace::node
