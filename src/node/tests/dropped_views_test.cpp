// The records that 0.2.0 kept for a view which has been dropped since.
#include <gmock/gmock.h>

#include "backup/archive.h"
#include "backup/backup.h"
#include "base/disk.h"
#include "query/tests/sql_cluster.h"

namespace millrace::node {
namespace {

using query::SqlCluster;

TEST(DroppedViews, ARestoreKeepsTheirRecordsByALongerRetention) {
  SqlCluster cluster;
  sim::Machine& laptop = cluster.world.add_client();
  Rpc& rpc = laptop.emplace<Rpc>(laptop.runtime());
  const auto table = [&] { return catalog::find(cluster[0].catalog.state()->tables, "t"); };
  const auto ignore = [](const std::string& /*line*/) {};
  cluster.sql(
      "CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1, retention = '1 "
      "hour')");
  cluster.world.run(backup::save(rpc, {SqlCluster::address(0)}, ignore));

  Disk& disk = laptop.runtime().disk();
  auto manifest =
      from_stored<backup::Manifest>(*read_document(disk, backup::kManifestPath, backup::kFormatVersion));
  manifest.dropped_views.window_sizes[table()->id] = 24h;
  write_document(disk, backup::kManifestPath, backup::kFormatVersion, to_stored(manifest).view());
  cluster.sql("DROP TABLE t");
  cluster.world.run(backup::restore(rpc, {SqlCluster::address(0)}, ignore, true));
  cluster.world.run_for(5s);
  EXPECT_EQ(table()->options.retention, 25h + table()->options.lateness);
}

}  // namespace
}  // namespace millrace::node
