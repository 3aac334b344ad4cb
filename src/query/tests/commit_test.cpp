// A reply tells what became of its commit, and a commit makes no half of anything.
#include "catalog/model/rollups.h"
#include "expr/types.h"
#include "query/tests/statement_test.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;

constexpr const char* kStream =
    "CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 2, "
    "retention = '30 days')";
constexpr const char* kQuery = " AS SELECT window_end, count(*) FROM TUMBLE(t, ts, '1 hour') GROUP BY 1";
constexpr const char* kWrite = "INSERT INTO t VALUES (1, now())";

class CommitTest : public StatementTest {
 protected:
  using StatementTest::StatementTest;

  std::optional<Duration> retention_of_table() {
    return cluster[1].catalog.state()->tables.at("t")->options.retention;
  }

  std::optional<Duration> retention_of_view(std::string_view name) {
    EXPECT_TRUE(cluster.world.run(cluster[1].catalog.sync()));
    const auto state = cluster[1].catalog.state();
    const partition::TablePtr saved = catalog::saved_windows_of(*state, state->id_of(name).value());
    return saved ? saved->rollup->retention : std::nullopt;
  }
};

TEST_F(CommitTest, AWriteToATableThatWasMadeTwiceIsRefusedBeforeAnythingIsSaved) {
  run({"BEGIN", kStream, "DROP TABLE t", kStream});
  EXPECT_EQ(code_of(kWrite), "0A000");
  run({"ROLLBACK"});
  EXPECT_EQ(code_of("TABLE t"), "42P01");
}

TEST_F(CommitTest, AWriteSavesANewTablesRollupsWhole) {
  run({"BEGIN", "CREATE TABLE other (a int)", kStream,
       std::string("CREATE MATERIALIZED VIEW a WITH (retention = '100 days')") + kQuery,
       std::string("CREATE MATERIALIZED VIEW b") + kQuery,
       "ALTER MATERIALIZED VIEW b SET (retention = '50 days')", "ALTER MATERIALIZED VIEW b RENAME TO c",
       "ALTER MATERIALIZED VIEW c SET (retention = '200 days')",
       "CREATE VIEW plain AS SELECT * FROM c, other", kWrite});
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM plain"), ElementsAre("0"));
  EXPECT_EQ(code_of("ROLLBACK"), "0A000");
  EXPECT_EQ(retention_of_view("a"), Duration(100 * 24h));
  EXPECT_EQ(retention_of_view("c"), Duration(200 * 24h));
  EXPECT_EQ(code_of("TABLE other"), "42P01");
}

TEST_F(CommitTest, AShorterRetentionWaitsForTheCommitThatMakesItSafe) {
  run({kStream, std::string("CREATE MATERIALIZED VIEW v") + kQuery, "BEGIN",
       "ALTER MATERIALIZED VIEW v SET (retention = '100 days')", "ALTER TABLE t SET (retention = '1 hour')",
       kWrite, "INSERT INTO t VALUES (2, now())", "ALTER TABLE t ADD COLUMN kw int",
       "INSERT INTO t VALUES (3, now(), 7)"});
  EXPECT_EQ(retention_of_view("v"), std::nullopt);
  EXPECT_EQ(retention_of_table(), Duration(30 * 24h));
  run({"COMMIT"});
  EXPECT_EQ(retention_of_view("v"), Duration(100 * 24h));
  EXPECT_EQ(retention_of_table(), Duration(1h));
  EXPECT_THAT(cluster.sql("SELECT count(*), sum(kw) FROM t"), ElementsAre("3 | 7"));
}

TEST_F(CommitTest, ATimeoutWaitsForACommitThatHasBegun) {
  run({"CREATE USER root PASSWORD 'a'", "CREATE USER ann PASSWORD 'b'", "CREATE TABLE n (n int)",
       "INSERT INTO n VALUES (0)", "SET statement_timeout = 100"});
  for (const char* change : {"UPDATE n SET n = 1", "CREATE TABLE m (n int)", "GRANT SELECT ON n TO ann",
                             "REVOKE SELECT ON n FROM ann"}) {
    run({"BEGIN", change});
    for (const size_t node : {1, 2}) cluster.machine(node).pause();
    cluster.world.schedule(400ms, [&] {
      for (const size_t node : {1, 2}) cluster.machine(node).resume();
    });
    EXPECT_EQ(code_of("COMMIT"), "ok") << change;
    cluster.world.run_for(5s);
  }
  EXPECT_THAT(cluster.sql("TABLE n"), ElementsAre("1"));
}

TEST_F(CommitTest, ATimeoutCoversACopy) {
  run({"CREATE TABLE n (n int)", "SET statement_timeout = 100"});
  const auto copy = cluster.world.run(cluster[0].session.execute(parse_one("COPY n FROM STDIN")));
  cluster.world.run(copy->write({{Column::all_null(expr::kInteger, 1)}, 1}));
  cluster.world.run_for(1s);
  EXPECT_THROW(cluster.world.run(copy->finish()), Error);
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM n"), ElementsAre("0"));
}

TEST_F(CommitTest, WhatAQueryShowsOfACommitInDoubtStaysSo) {
  run({"CREATE TABLE ledger (turn int)"});
  // Each node takes its turn, since one of them leads the catalog.
  for (size_t turn = 0; turn < 6; ++turn) {
    const size_t node = turn % 3;
    const bool is_cut = turn < 3;
    const auto slow_down_others = [&](Duration latency) {
      for (const size_t other : {node + 1, node + 2})
        cluster.machine(other % 3).disk_faults.latency = latency;
    };
    run(cluster[node].session, {"BEGIN", fmt::format("INSERT INTO ledger VALUES ({})", turn)});
    if (is_cut) cluster.world.isolate(SqlCluster::address(node));
    if (!is_cut) slow_down_others(12s);
    EXPECT_EQ(code_of(cluster[node].session, "COMMIT"), "57P03") << turn;
    const std::string query = fmt::format("SELECT count(*) FROM ledger WHERE turn = {}", turn);
    const Lines first = cluster.sql(query, is_cut ? (node + 1) % 3 : node);
    cluster.world.heal();
    slow_down_others(0s);
    cluster.world.run_for(90s);
    if (code_in(first) != "57P03") EXPECT_EQ(cluster.sql(query), first) << turn;
  }
}

TEST_F(CommitTest, ARollbackOwnsUpToWritesThatWereCutShort) {
  run({kStream, "BEGIN"});
  EXPECT_EQ(code_of("INSERT INTO t SELECT i + 0 / (20000 - i), now() FROM generate_series(1, 30000) i"),
            "22012");
  EXPECT_EQ(code_of("ROLLBACK"), "0A000");
}

TEST_F(CommitTest, LoneStatementsOutlastAnyNumberOfConflicts) {
  constexpr size_t kSessions = 120;
  run({"CREATE TABLE n (n int)", "INSERT INTO n VALUES (0)"});
  std::deque<Session> sessions;
  std::vector<Lines> outcomes(kSessions);
  for (size_t i = 0; i < kSessions; ++i)
    begin(sessions.emplace_back(cluster[i % 3].queries, "tester"), "UPDATE n SET n = n + 1", outcomes[i]);
  cluster.world.run_until([&] { return running.size() == 0; });
  EXPECT_THAT(outcomes, testing::Each(ElementsAre("UPDATE 1")));
  EXPECT_THAT(cluster.sql("TABLE n"), ElementsAre("120"));
}

TEST_F(CommitTest, ARollbackClosesTheCursorsThatWereDeclaredSince) {
  run({"CREATE TABLE n (n int)", "BEGIN", "DECLARE early CURSOR WITH HOLD FOR SELECT 1", "SAVEPOINT s",
       "INSERT INTO n VALUES (1)", "DECLARE late CURSOR FOR TABLE n", "ROLLBACK TO s", "FETCH early"});
  EXPECT_EQ(code_of("FETCH late"), "34000");
  run({"ROLLBACK"});
  EXPECT_EQ(code_of("FETCH early"), "34000");
}

class FenceTest : public CommitTest {
 protected:
  FenceTest() : CommitTest(6) {}
};

TEST_F(FenceTest, ATableThatIsDroppedLeavesTheOtherFencesRunning) {
  const std::string a = create_stream_elsewhere("a");
  const std::string b = create_stream_elsewhere("b");
  run({"BEGIN", "ALTER TABLE " + a + " ADD COLUMN y int", "ALTER TABLE " + b + " ADD COLUMN y int"});
  for (const size_t node : {4, 5}) cluster.machine(node).pause();
  Lines commit;
  begin(cluster[0].session, "COMMIT", commit);
  cluster.world.run_for(2s);
  cluster.sql("DROP TABLE " + a, 1);
  cluster.world.run_until([&] { return !commit.empty(); });
  EXPECT_EQ(code_in(commit), "57P03");
}

class TemporaryCommitTest : public CommitTest {
 protected:
  TemporaryCommitTest() : CommitTest(6) {
    run({"CREATE TABLE bills (a int)", "CREATE TEMPORARY TABLE todo AS SELECT 1 AS a"});
  }

  void move_row() { run({"BEGIN", "INSERT INTO bills TABLE todo", "DELETE FROM todo"}); }
};

TEST_F(TemporaryCommitTest, OneThatIsMadeThoughItFailsKeepsItsChangesToTemporaryTables) {
  const std::string far = create_stream_elsewhere("t");
  cluster.world.run_for(5s);
  move_row();
  run({"ALTER TABLE " + far + " ADD COLUMN c int"});
  for (const Address& node : cluster[0].catalog.state()->tables.at(far)->partitions[0])
    cluster.world.isolate(node);
  EXPECT_THAT(cluster.sql("COMMIT").front(), testing::HasSubstr("57P03: the change is made"));
  EXPECT_THAT(cluster.sql("SELECT (SELECT count(*) FROM bills), (SELECT count(*) FROM todo)"),
              ElementsAre("1 | 0"));
}

TEST_F(TemporaryCommitTest, OneThatIsInDoubtEndsTheSession) {
  move_row();
  cluster.world.isolate(SqlCluster::address(0));
  EXPECT_EQ(code_of("COMMIT"), "57P03");
  cluster.world.heal();
  cluster.world.run_for(10s);
  EXPECT_EQ(code_of("TABLE todo"), "57P01");
}

}  // namespace
}  // namespace millrace::query
