// A shard is younger than its table, and so may be younger than a table that was dropped.
#include "node/tests/simulated_cluster.h"
#include "partition/table/placement.h"

namespace millrace::node {
namespace {

TEST(NewShardsTest, ANodeThatRestartsAsItLearnsOfOneStillCountsAsItsFounder) {
  SimulatedCluster cluster(3);
  ASSERT_TRUE(cluster.found());
  const auto create = [&](const std::string& name) {
    EXPECT_TRUE(cluster.change(0, SimulatedCluster::table(name, 3)));
    return catalog::find(cluster[0].catalog.state()->tables, name)->id;
  };
  const partition::TableId kept = create("kept");
  create("scratch");
  ASSERT_TRUE(cluster.settle());
  ASSERT_TRUE(cluster.change(0, catalog::DropTable{"scratch"}));
  ASSERT_TRUE(cluster.settle());
  cluster.machine(1).kill();
  ASSERT_TRUE(cluster.change(0, catalog::AddShards{kept, 1}));
  cluster.machine(2).kill();

  cluster.restart(1);
  const auto has_saved_shard = [&] {
    const std::optional<catalog::State> saved = catalog::Copy::read(cluster.machine(1).runtime().disk());
    return saved && !catalog::find(saved->tables, "kept")->shards.empty();
  };
  ASSERT_TRUE(cluster.world.run_until(has_saved_shard, 30s));
  cluster.restart(1);

  const auto leads = [&](size_t node) {
    const auto* group = cluster[node].groups.find(partition::group_id(kept, partition::shard_group(0)));
    return group != nullptr && group->leading();
  };
  EXPECT_TRUE(cluster.world.run_until([&] { return leads(0) || leads(1); }, 30s));
}

}  // namespace
}  // namespace millrace::node
