// `status --wait` tells an operator when the next disk may be replaced.
#include "node/tests/simulated_cluster.h"

namespace millrace::node {
namespace {

class HealthTest : public testing::TestWithParam<Duration> {};

TEST_P(HealthTest, WaitsUntilAnEmptyDiskHasEverythingAndItsOldAnswersHaveExpired) {
  SimulatedCluster cluster(3);
  ASSERT_TRUE(cluster.found());
  ASSERT_TRUE(cluster.change(0, cluster.table("t", 1)));
  cluster.write(0, "t", 0, 200'000);
  cluster.world.run_for(2min);

  cluster.machine(2).wipe_disk();
  cluster.machine(2).disk_faults.latency = GetParam();
  cluster.restart(2);
  const Duration wiped_at = cluster.world.elapsed();
  ASSERT_TRUE(cluster.world.run(await_health(cluster.client, cluster.addresses(), 50s)).is_settled());

  EXPECT_GE(cluster.world.elapsed() - wiped_at, consensus::kAnswerLifetime);
  for (const consensus::GroupId id : cluster[0].groups.groups()) {
    const consensus::GroupStatus status = cluster[2].groups.find(id)->status();
    EXPECT_EQ(status.standing, consensus::GroupStatus::Standing::kRecognised);
  }
  EXPECT_EQ(cluster[2].partitions.status().at(0).records, 200'000);
}

INSTANTIATE_TEST_SUITE_P(DiskLatencies, HealthTest, testing::Values(Duration(0ms), Duration(300ms)));

}  // namespace
}  // namespace millrace::node
