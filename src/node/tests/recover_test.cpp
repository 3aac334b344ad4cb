#include "node/tests/simulated_cluster.h"

namespace millrace::node {
namespace {

TEST(Recover, NeedsOneCallThoughTheSurvivorWithTheBestLogLacksItsFiles) {
  SimulatedCluster cluster(3);
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.change(0, cluster.table("t", 1)));
  cluster.write(0, "t", 0, 200'000);
  cluster.world.run_for(2min);
  cluster.machine(1).lose_power();
  ASSERT_EQ(cluster.write(0, "t", 200'000, 1).stored(), 1);

  cluster.machine(0).lose_power();
  cluster.machine(2).lose_power();
  ASSERT_TRUE(cluster.machine(2).cut_file_short(".component"));
  cluster.restart(1);
  cluster.restart(2);
  cluster.world.run_for(20s);
  EXPECT_EQ(cluster.recover_without({0}), "");
  cluster.world.run_for(20s);
  EXPECT_EQ(cluster[1].partitions.status().at(0).records, 200'001);
}

}  // namespace
}  // namespace millrace::node
