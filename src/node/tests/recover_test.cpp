#include "node/tests/simulated_cluster.h"

namespace millrace::node {
namespace {

// The survivor with the best log lacks its files, and so commits nothing before it stops leading.
TEST(Recover, NeedsOneCallThoughTheFirstLeaderCannotCarryOn) {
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
  const auto restart_winner = [&]() -> Task<> {
    const consensus::GroupId id{cluster[2].catalog.state()->tables.at("t")->id, 0};
    while (cluster[2].groups.find(id)->members().last_loss == 0)
      co_await sleep(cluster.laptop.runtime(), 100us);
    cluster.restart(2);
  };
  TaskScope faults;
  faults.spawn(restart_winner());
  EXPECT_EQ(cluster.recover_without({0}), "");
  EXPECT_EQ(faults.size(), 0);
  EXPECT_EQ(cluster.write(1, "t", 0, 200'000)[partition::Outcome::kDuplicate], 200'000);
}

}  // namespace
}  // namespace millrace::node
