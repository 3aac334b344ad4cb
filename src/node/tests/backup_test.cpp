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
  const std::string name = cluster.world.run(backup::save(session, {{}, store})).name;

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

TEST_F(BackupTest, ARestoreOutlastsItsNodeAtEachChangeOfTheCatalog) {
  cluster.sql("INSERT INTO t VALUES ('2026-01-01Z')");
  cluster.sql(
      "CREATE MATERIALIZED VIEW v WITH (retention = '1 year') AS SELECT window_end, count(*) AS n FROM "
      "TUMBLE(t, ts, '1 minute') GROUP BY 1");
  cluster.sql("CREATE TABLE r (name text PRIMARY KEY)");
  cluster.sql("INSERT INTO r VALUES ('a')");
  cluster.sql("CREATE VIEW p AS SELECT name || n AS both_of_them FROM r, v");
  const backup::Session session{
      client(), {SqlCluster::address(1), SqlCluster::address(2)}, [](const std::string& /*line*/) {}};
  backup::MemoryStore::Objects objects{[&] { return cluster.world.wall_time(); }};
  backup::MemoryStore store(session.runtime(), objects);
  cluster.world.run(backup::save(session, {{}, store}));

  for (uint64_t changes = 1;; ++changes) {
    cluster.sql("DROP TABLE t CASCADE");
    cluster.sql("DROP TABLE r CASCADE");
    std::optional<std::string> outcome;
    const auto restore = [&]() -> Task<> {
      try {
        co_await backup::restore(session, {{}, store}, {});
        outcome = "restored";
      } catch (const Error& error) {
        outcome = error.message();
      }
    };
    const uint64_t fatal = cluster[0].catalog.state()->version + changes;
    TaskScope restoring;
    restoring.spawn(restore());
    cluster.world.run_until([&] { return outcome || cluster[0].catalog.state()->version >= fatal; });
    if (outcome == "restored" && changes > 7) break;
    cluster.machine(1).kill();
    cluster.world.run_until([&] { return outcome.has_value(); });
    ASSERT_EQ(outcome, "restored") << "at change " << changes;
    EXPECT_THAT(cluster.sql("TABLE p"), testing::ElementsAre("a1"));
    cluster.restart(1);
    cluster.world.run_for(10s);
  }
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
