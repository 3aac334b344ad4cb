// Tables that nobody uses rest, and wake when they are needed.
#include "node/tests/simulated_cluster.h"
#include "partition/clock/client.h"

namespace millrace::node {
namespace {

class IdleTables : public testing::Test {
 protected:
  void create(std::optional<Duration> retention = {}) {
    ASSERT_TRUE(cluster.found());
    catalog::CreateTable table = cluster.table("t", 6);
    table.table.options.retention = retention;
    ASSERT_TRUE(cluster.change(0, table));
    ASSERT_EQ(saved(0, 0), 100);
    ASSERT_TRUE(soon_rests({0, 1, 2}));
  }

  uint64_t saved(size_t via, int64_t first) {
    return cluster.write(via, "t", first, 100)[partition::Outcome::kSaved];
  }

  // The catalog's group never does.
  bool soon_rests(const std::vector<size_t>& nodes) {
    cluster.world.run_for(15s);
    return std::ranges::all_of(nodes,
                               [&](size_t node) { return cluster[node].groups.awake_groups().size() == 1; });
  }

  partition::ClockReading reading_at(size_t node) {
    return cluster[node]
        .partitions.clock(catalog::find(cluster[node].catalog.state()->tables, "t")->id)
        ->reading();
  }

  SimulatedCluster cluster{3};
};

TEST_F(IdleTables, LogOnlyTheTimeAndTakeAWriteAtOnce) {
  create(24h);
  cluster.world.run_for(5min);
  Metrics& metrics = cluster.machine(0).runtime().metrics();
  const int64_t syncs = metrics["log_syncs_total"];
  cluster.world.run_for(10min);
  // Its clock logs the time three times in ten minutes, so that a next leader can tell a rest from an outage.
  EXPECT_EQ(metrics["log_syncs_total"], syncs + 3);

  const Duration began = cluster.world.elapsed();
  EXPECT_EQ(saved(1, 100), 100);
  EXPECT_LT(cluster.world.elapsed() - began, 100ms);
  for (size_t node = 0; node < 3; ++node) EXPECT_FALSE(reading_at(node).rests);
}

TEST_F(IdleTables, WakeForRecordsThatExpire) {
  create(10min);
  cluster.world.run_for(10min + 15s - cluster.world.elapsed());
  EXPECT_GT(reading_at(1).marks.cutoff, sim::World::kStart);
  EXPECT_TRUE(soon_rests({0, 1, 2}));
}

TEST_F(IdleTables, RestWithoutANodeAndAfterItsReturn) {
  create();
  for (size_t node = 0; node < 3; ++node) {
    cluster.machine(node).kill();
    EXPECT_TRUE(soon_rests({(node + 1) % 3, (node + 2) % 3}));
    EXPECT_EQ(saved((node + 1) % 3, 100 + 100 * node), 100);
    cluster.restart(node);
    ASSERT_TRUE(cluster.settle());
    EXPECT_TRUE(soon_rests({0, 1, 2}));
  }
}

TEST_F(IdleTables, OneThatWouldNotFitIsRefused) {
  create();
  catalog::State state = *cluster[0].catalog.state();
  for (catalog::NodeDef& node : state.nodes) node.memory_bytes = 256 << 20;
  for (const uint32_t partitions : {1000, 10'000}) {
    catalog::Change change = catalog::Together{.steps = {cluster.table("wide", partitions)}};
    ASSERT_TRUE(catalog::place_new_tables(state.nodes, state.next_id, change));
    const Result<catalog::State> after = catalog::changed(state, change, kUnmarkedLayout);
    EXPECT_TRUE(partitions == 1000 ? after.has_value()
                                   : !after && after.error().is(sqlstate::kLimitExceeded));
  }
}

}  // namespace
}  // namespace millrace::node
