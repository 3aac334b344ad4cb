// Backups and restores of a simulated cluster.
#include <gmock/gmock.h>

#include "backup/command/commands.h"
#include "backup/node/protocol.h"
#include "backup/store/memory_store.h"
#include "partition/host/hosted_table.h"
#include "query/tests/sql_cluster.h"

namespace millrace::node {
namespace {

using query::SqlCluster;

struct BackupTest : testing::Test {
  explicit BackupTest(size_t nodes = 3) : cluster(nodes) {
    cluster.sql(
        "CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1, retention = '1 "
        "hour')");
  }

  Rpc& client(Credentials credentials = {}) {
    sim::Machine& laptop = cluster.world.add_client(std::move(credentials));
    return laptop.emplace<Rpc>(laptop.runtime());
  }
  partition::TablePtr table() { return catalog::find(cluster[0].catalog.state()->tables, "t"); }

  void save() { cluster.world.run(backup::save(session, {{}, store})); }
  void start_restore() {
    outcome.reset();
    restoring.spawn(restore());
  }
  Task<> restore() {
    try {
      co_await backup::restore(session, {{}, store}, options);
      outcome = "restored";
    } catch (const Error& error) {
      outcome = error.message();
    }
  }
  std::string await_outcome() {
    for (int seconds = 0; !outcome && seconds < 300; ++seconds) cluster.world.run_for(1s);
    return outcome.value_or("still running");
  }

  SqlCluster cluster;
  query::Lines reported;
  const backup::Session session{client(),
                                {SqlCluster::address(1), SqlCluster::address(2)},
                                [this](const std::string& line) { reported.push_back(line); }};
  backup::MemoryStore::Objects objects{[this] { return cluster.world.wall_time(); }};
  backup::MemoryStore store{session.runtime(), objects};
  backup::RestoreOptions options;
  std::optional<std::string> outcome;
  TaskScope restoring;
};

TEST_F(BackupTest, ARestoreKeepsTheRecordsOfAViewThatAnEarlyReleaseDropped) {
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
  save();

  for (uint64_t changes = 1;; ++changes) {
    cluster.sql("DROP TABLE t CASCADE");
    cluster.sql("DROP TABLE r CASCADE");
    const uint64_t fatal = cluster[0].catalog.state()->version + changes;
    start_restore();
    cluster.world.run_until([&] { return outcome || cluster[0].catalog.state()->version >= fatal; });
    if (outcome == "restored" && changes > 7) break;
    cluster.machine(1).kill();
    ASSERT_EQ(await_outcome(), "restored") << "at change " << changes;
    EXPECT_THAT(cluster.sql("TABLE p"), testing::ElementsAre("a1"));
    cluster.restart(1);
    cluster.world.run_for(10s);
  }
}

struct BackupOnManyNodes : BackupTest {
  static constexpr size_t kNodes = 9;
  BackupOnManyNodes() : BackupTest(kNodes) {}

  std::shared_ptr<partition::Replica> restored_replica(size_t node) {
    const partition::TablePtr made = catalog::find(cluster[node].catalog.state()->tables, "t");
    if (!made || !made->is_restoring) return nullptr;
    const auto& replicas = cluster[node].partitions.find(made->id)->replicas();
    return replicas.empty() ? nullptr : replicas.at(0);
  }
};

TEST_F(BackupOnManyNodes, ARestoreStartsOverIfLostDisksLeaveAPartitionUnableToGoOn) {
  cluster.sql("INSERT INTO t VALUES ('2026-01-01Z')");
  save();
  cluster.sql("DROP TABLE t");
  start_restore();
  const auto has_image = [&](size_t node) {
    return restored_replica(node) && restored_replica(node)->is_restored();
  };
  cluster.world.run_until(
      [&] { return std::ranges::any_of(std::views::iota(size_t{0}, kNodes), has_image); });
  for (size_t node = 0; node < kNodes; ++node) {
    if (!restored_replica(node)) continue;
    cluster.machine(node).wipe_disk();
    cluster.restart(node);
  }

  ASSERT_EQ(await_outcome(), "restored");
  EXPECT_THAT(reported, testing::Contains(testing::HasSubstr("starts over")));
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t"), testing::ElementsAre("1"));
}

// A key is erased after the backup, and then its partition loses its majority while the catalog keeps its
// own.
struct UnansweredReceipts : BackupOnManyNodes {
  UnansweredReceipts() {
    for (size_t tries = 0; paused.empty(); ++tries) {
      options = {.table = fmt::format("r{}", tries), .new_name = "copy"};
      cluster.sql("CREATE TABLE " + options.table +
                  " (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 1)");
      for (const Address& node : cluster[0].catalog.state()->tables.at(options.table)->partitions[0]) {
        if (!cluster[0].catalog.state()->is_keeper(node) && node > SqlCluster::address(2))
          paused.push_back(node);
      }
      paused.resize(paused.size() < 2 ? 0 : 2);
    }
    cluster.sql("INSERT INTO " + options.table + " VALUES (1, '2026-01-01Z'), (2, '2026-01-01Z')");
    save();
    cluster.sql("CALL erase('" + options.table + R"(', '{"id": 1}'))");
    for (const Address& node : paused) cluster.world.machine(node).pause();
    cluster.world.run_for(5s);
  }

  void resume() {
    for (const Address& node : paused) cluster.world.machine(node).resume();
  }

  std::vector<Address> paused;
};

TEST_F(UnansweredReceipts, ARestoreWaitsForThem) {
  start_restore();
  cluster.world.run_for(20s);
  resume();
  ASSERT_EQ(await_outcome(), "restored");
  EXPECT_THAT(cluster.sql("SELECT id FROM copy"), testing::ElementsAre("2"));
}

TEST_F(UnansweredReceipts, ARestoreFailsWithoutThemUnlessThatIsAccepted) {
  start_restore();
  EXPECT_THAT(await_outcome(), testing::HasSubstr("--accept-missing-erasures"));
  EXPECT_FALSE(cluster[0].catalog.state()->has_relation("copy"));

  options.accepts_missing_erasures = true;
  start_restore();
  cluster.world.run_for(20s);
  resume();
  ASSERT_EQ(await_outcome(), "restored");
  EXPECT_THAT(reported, testing::Contains(testing::HasSubstr("may have to be repeated")));
}

TEST_F(UnansweredReceipts, SoItDoesIfTheTableWasDroppedMeanwhile) {
  ASSERT_THAT(cluster.sql("DROP TABLE " + options.table), testing::SizeIs(1));
  resume();
  cluster.world.run_for(20s);
  start_restore();
  EXPECT_THAT(await_outcome(), testing::HasSubstr("when it was dropped"));
}

// The other table of the statement holds the drop up, after it has collected this one's receipts.
TEST_F(UnansweredReceipts, AnErasureFailsIfADropMayHaveMissedIt) {
  std::string table = "u";
  const auto is_paused = [&](const Address& node) { return std::ranges::count(paused, node) > 0; };
  for (;; table += "u") {
    cluster.sql("CREATE TABLE " + table +
                " (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 1)");
    if (std::ranges::none_of(cluster[0].catalog.state()->tables.at(table)->partitions[0], is_paused)) break;
  }
  const auto erase = [&](int id) {
    return cluster.sql(fmt::format(R"(CALL erase('{}', '{{"id": {}}}'))", table, id));
  };
  ASSERT_THAT(erase(1), testing::ElementsAre("CALL"));
  query::Lines dropped;
  TaskScope dropping;
  dropping.spawn(
      query::store_outcome(cluster[1].session, "DROP TABLE " + table + ", " + options.table, dropped));
  cluster.world.run_for(2s);
  ASSERT_THAT(dropped, testing::IsEmpty());
  EXPECT_THAT(erase(2), testing::ElementsAre(testing::StartsWith("ERROR 42P01: the table was dropped")));
  cluster.world.run_until([&] { return !dropped.empty(); });
  size_t receipts = 0;
  for (const auto& kept : cluster[1].catalog.state()->dropped_receipts)
    receipts += kept->name == table ? kept->by_partition.at(0).rows : 0;
  EXPECT_EQ(receipts, 1);
}

TEST_F(BackupTest, ARestoreGivesUpATableThatKeepsChanging) {
  save();
  cluster.sql("DROP TABLE t");
  for (const size_t node : {1, 2}) {
    cluster[node].catalog.wrap_commands([](Caller, catalog::Administer request, Task<> change) -> Task<> {
      if (std::holds_alternative<catalog::AlterTable>(request.change))
        throw Error(sqlstate::kChangedMeanwhile, "it was changed meanwhile");
      co_await change;
    });
  }
  start_restore();
  EXPECT_THAT(await_outcome(), testing::HasSubstr("table t keeps changing"));
  EXPECT_THAT(cluster.sql("TABLE t"), testing::ElementsAre(testing::HasSubstr("does not exist")));
}

TEST_F(BackupTest, ARestoreThatIsRunAgainPassesOverABackupWithoutItsTables) {
  cluster.sql("INSERT INTO t VALUES ('2026-01-01Z')");
  save();
  cluster.sql("DROP TABLE t");
  start_restore();
  cluster.world.run_until([&] { return table() != nullptr; });
  restoring.cancel();
  save();

  start_restore();
  ASSERT_EQ(await_outcome(), "restored");
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t"), testing::ElementsAre("1"));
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
