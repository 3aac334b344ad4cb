// The records that 0.2.0 kept for a view which has been dropped since.
#include <gmock/gmock.h>

#include "backup/backup.h"
#include "partition/clock/client.h"
#include "query/tests/sql_cluster.h"

namespace millrace::node {
namespace {

using query::Lines;
using query::SqlCluster;

class DroppedViews : public testing::Test {
 protected:
  DroppedViews() {
    run("CREATE TABLE t (ts timestamptz PRIMARY KEY, note text) WITH (event_time = ts, partitions = 1, "
        "retention = '20 seconds')");
    cluster.world.run(partition::keep_for_dropped_view(router, table()->id, 24h));
    run("INSERT INTO t VALUES (now())");
  }

  partition::TablePtr table() { return catalog::find(cluster[0].catalog.state()->tables, "t"); }
  void run(const std::string& sql) {
    ASSERT_THAT(cluster.sql(sql).front(), testing::Not(testing::StartsWith("ERROR"))) << sql;
  }
  Lines count_later() {
    cluster.world.run_for(1min);
    run(fmt::format("CALL seal('t', '{}')", cluster.sql("SELECT now()").front()));
    cluster.world.run_for(1min);
    return cluster.sql("SELECT count(*) FROM t");
  }

  SqlCluster cluster;
  sim::Machine& laptop = cluster.world.add_client();
  Rpc& rpc = laptop.emplace<Rpc>(laptop.runtime());
  partition::Router& router = laptop.emplace<partition::Router>(rpc, [this](auto) { return table(); });
};

TEST_F(DroppedViews, OnlyAnotherRetentionLetsTheirRecordsGo) {
  for (const std::string change : {"ADD COLUMN IF NOT EXISTS note text", "RESET (idle_advance)"})
    run("ALTER TABLE t " + change);
  EXPECT_EQ(count_later(), Lines{"1"});
  run("ALTER TABLE t SET (retention = '21 seconds')");
  EXPECT_EQ(count_later(), Lines{"0"});
}

TEST_F(DroppedViews, ARestoreKeepsTheirRecordsUntilTheRetentionIsChanged) {
  ASSERT_EQ(count_later(), Lines{"1"});
  const auto ignore = [](const std::string& /*line*/) {};
  cluster.world.run(backup::save(rpc, {SqlCluster::address(0)}, ignore));
  run("DROP TABLE t");
  cluster.world.run(backup::restore(rpc, {SqlCluster::address(0)}, ignore, true));
  EXPECT_EQ(count_later(), Lines{"1"});
  run("ALTER TABLE t SET (retention = '21 seconds')");
  EXPECT_EQ(count_later(), Lines{"0"});
}

}  // namespace
}  // namespace millrace::node
