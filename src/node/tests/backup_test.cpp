// Backups and restores of a simulated cluster.
#include <gmock/gmock.h>

#include "backup/command/commands.h"
#include "backup/node/protocol.h"
#include "backup/store/memory_store.h"
#include "query/tests/sql_cluster.h"

namespace millrace::node {
namespace {

using query::SqlCluster;

struct BackupTest : testing::Test {
  BackupTest() {
    cluster.sql(
        "CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1, retention = '1 "
        "hour')");
  }

  Rpc& client(Credentials credentials = {}) {
    sim::Machine& laptop = cluster.world.add_client(std::move(credentials));
    return laptop.emplace<Rpc>(laptop.runtime());
  }
  partition::TablePtr table() { return catalog::find(cluster[0].catalog.state()->tables, "t"); }

  SqlCluster cluster;
};

TEST_F(BackupTest, ARestoreKeepsTheRecordsOfAViewThatAnEarlyReleaseDropped) {
  const backup::Session session{client(), {SqlCluster::address(0)}, [](const std::string& /*line*/) {}};
  backup::MemoryStore::Objects objects{[&] { return cluster.world.wall_time(); }};
  backup::MemoryStore store(session.runtime(), objects);
  const std::string name = cluster.world.run(backup::save(session, {{}, store}));

  const backup::Archive archive(session.runtime(), store);
  backup::Contents contents =
      cluster.world.run(archive.read_contents(cluster.world.run(archive.read_manifest(name))));
  contents.tables.at(table()->id).kept_for_dropped_view = 24h;
  cluster.world.run(archive.write_manifest(name, cluster.world.run(archive.write_contents({}, contents))));
  cluster.sql("DROP TABLE t");
  cluster.world.run(backup::restore(session, {{}, store}, {}));
  cluster.world.run_for(5s);
  EXPECT_EQ(table()->options.retention, 25h + table()->options.lateness);
}

TEST_F(BackupTest, NodesServeOnlyAnAdministratorOfTheCluster) {
  cluster.sql("CREATE USER tester PASSWORD 'his'");
  query::Session root(cluster[0].queries, cluster.login("tester"));
  cluster.sql(root, "CREATE USER eve PASSWORD 'hers'");
  ASSERT_THAT(cluster.sql(root, "GRANT admin ON t TO eve"), testing::ElementsAre("GRANT"));
  Rpc& eve = client({"eve", "hers"});
  const auto refusal = [&](Rpc& rpc, const auto& request) {
    const auto reply = cluster.world.run(rpc.call(SqlCluster::address(0), request, 10s));
    return reply ? "" : reply.error().code();
  };
  const partition::TableId id = table()->id;
  EXPECT_THAT((std::array{refusal(eve, backup::SavePartition{.table = id}),
                          refusal(eve, backup::RestorePartition{id}), refusal(eve, backup::CheckRestored{id}),
                          refusal(eve, backup::NextStoreCall{})}),
              testing::Each(std::string(sqlstate::kNotAllowed)));
  // Nor can anybody replace the records of a table that is in use.
  EXPECT_EQ(
      refusal(client({"tester", "his"}), backup::RestorePartition{.table = id, .access = backup::Relayed{}}),
      sqlstate::kInvalidParameter);
}

}  // namespace
}  // namespace millrace::node
