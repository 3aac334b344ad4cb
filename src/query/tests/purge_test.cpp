// `purged` means that no reader and no table has the key.
#include "query/tests/statement_test.h"
#include "window/definition/cursor.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;

class PurgeTest : public StatementTest {
 protected:
  PurgeTest() {
    for (const std::string table : {"t", "other"}) {
      run({"CREATE TABLE " + table +
               " (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 2)",
           "INSERT INTO " + table + " SELECT g, '2025-12-31Z' FROM generate_series(1, 3) g"});
    }
  }

  void declare(const std::string& cursor, const std::string& table = "t") {
    run(reader, {fmt::format("DECLARE {} CURSOR WITH HOLD FOR SELECT id FROM {} ORDER BY 1", cursor, table),
                 "MOVE 1 FROM " + cursor});
  }

  static std::string roll_up(const std::string& name) {
    return "CREATE MATERIALIZED VIEW " + name +
           " WITH (retention = '10 years') AS SELECT window_start, id, count(*) FROM TUMBLE(t, ts, '1 hour') "
           "GROUP BY 1, 2";
  }

  // Drops the relation at ever later moments of the statement, until that has ended first.
  void drop_amid(const Lines& before, const std::function<std::string()>& statement,
                 const std::string& drop) {
    for (Duration delay = 0s;; delay += delay / 2 + 1ms) {
      run(before);
      Lines outcome;
      begin(reader, statement(), outcome);
      cluster.world.run_for(delay);
      const bool has_ended = !outcome.empty();
      run({drop});
      cluster.world.run_until([&] { return !outcome.empty(); });
      ASSERT_EQ(code_in(outcome), "ok") << outcome.front();
      if (has_ended) return;
    }
  }

  static constexpr const char* kErase = R"(CALL erase('t', '{"id": 3}'))";
  Session& reader = cluster[1].session;
};

TEST_F(PurgeTest, AVacuumEndsOnlyTheCursorsThatAreOlderThanTheErasure) {
  declare("older");
  declare("unrelated", "other");
  run({kErase});
  declare("newer");
  EXPECT_THAT(cluster.sql(reader, "FETCH 1 FROM older"), ElementsAre("2"));
  run(reader, {"VACUUM"});
  EXPECT_EQ(code_of(reader, "FETCH ALL FROM older"), "72000");
  EXPECT_THAT(cluster.sql(reader, "FETCH ALL FROM newer"), ElementsAre("2"));
  EXPECT_THAT(cluster.sql(reader, "FETCH ALL FROM unrelated"), ElementsAre("2", "3"));
}

TEST_F(PurgeTest, SoItDoesOnANodeThatHasNotHeardOfTheErasure) {
  declare("older");
  cluster.machine(1).pause();
  cluster.world.run_for(20s);
  run({kErase});
  cluster.world.run_for(20s);
  cluster.machine(1).resume();
  cluster.world.run_for(20s);
  run({"VACUUM t"});
  EXPECT_EQ(code_of(reader, "FETCH ALL FROM older"), "72000");
}

TEST_F(PurgeTest, AVacuumWaitsForAStatementThatIsOlderThanTheErasure) {
  std::unique_ptr<Execution> rows =
      cluster.world.run(reader.execute(parse_one("SELECT id FROM t ORDER BY 1")));
  ASSERT_TRUE(cluster.world.run(rows->next()));
  run({kErase});
  Lines vacuumed;
  begin(cluster[0].session, "VACUUM t", vacuumed);
  cluster.world.run_for(1min);
  EXPECT_THAT(cluster.sql("SELECT state, waiting_for FROM millrace.erasures", 2),
              ElementsAre("purging | n1:1"));
  while (cluster.world.run(rows->next())) continue;
  cluster.world.run_until([&] { return !vacuumed.empty(); });
  EXPECT_THAT(vacuumed, ElementsAre("VACUUM"));
}

class PurgedSubscribers : public PurgeTest {
 protected:
  PurgedSubscribers() {
    run({"CREATE MATERIALIZED VIEW v AS SELECT window_start, id FROM TUMBLE(t, ts, '1 hour') GROUP BY 1, 2",
         "CALL seal('t', now())"});
  }

  void subscribe(const std::string& cursor, const std::string& from = "since => '2025-01-01Z'") {
    run(reader, {fmt::format("DECLARE {} CURSOR FOR SELECT id, window_status FROM subscribe('v', emit => "
                             "'final', {})",
                             cursor, from)});
  }
};

TEST_F(PurgedSubscribers, AVacuumEndsOneThatHasStalledBeforeTheErasure) {
  subscribe("older");
  run(reader, {"FETCH 1 FROM older"});
  run({kErase});
  subscribe("newer");
  run(reader, {"FETCH 1 FROM newer"});
  run({"VACUUM t"});
  EXPECT_THAT(cluster.sql(reader, "FETCH 2 FROM older"),
              ElementsAre(testing::StartsWith("ERROR 57P03: VACUUM")));
  EXPECT_EQ(code_of(reader, "FETCH 1 FROM newer"), "ok");
}

TEST_F(PurgedSubscribers, AVacuumSparesOneThatKeepsReading) {
  subscribe("c");
  Lines rows;
  begin(reader, "FETCH 8 FROM c", rows);
  cluster.world.run_for(1s);
  run({kErase, "VACUUM t", "INSERT INTO t SELECT g, '2025-12-31 01:00Z' FROM generate_series(4, 6) g"});
  cluster.world.run_until([&] { return !rows.empty(); });
  EXPECT_THAT(rows, testing::AllOf(testing::SizeIs(8), testing::Contains("3 | final"),
                                   testing::Contains("2 | restated"), testing::Contains("6 | restated")));
}

TEST_F(PurgedSubscribers, OneThatResumesAmidAnOlderRestatementGetsNoErasedRow) {
  run({"DELETE FROM t WHERE id = 1"});
  cluster.world.run_for(5s);
  // This one keeps the node's copy of the newest final.
  Session watcher(cluster[1].queries, "tester");
  run(watcher, {"DECLARE c CURSOR FOR SELECT cursor FROM subscribe('v', emit => 'final')"});
  window::Cursor cursor = window::Cursor::parse(cluster.sql(watcher, "FETCH 2 FROM c").back());
  ASSERT_GT(cursor.restated, 0);
  cursor.restating = std::exchange(cursor.restated, 0);
  Lines watched;
  begin(watcher, "FETCH 100 FROM c", watched);
  run({"INSERT INTO t VALUES (3, '2026-01-01 00:00:01Z'), (4, '2026-01-01 00:00:01Z')"});
  cluster.world.run_for(1h);
  run({"CALL seal('t', now())"});
  cluster.world.run_for(1s);
  run({kErase, "VACUUM t"});

  subscribe("resumed", fmt::format("after => '{}'", cursor.to_string()));
  Lines rows;
  while (!std::ranges::any_of(rows, [](const std::string& row) { return row.starts_with("4 "); })) {
    rows.push_back(cluster.sql(reader, "FETCH 1 FROM resumed").front());
    ASSERT_EQ(code_in({rows.back()}), "ok");
  }
  EXPECT_THAT(rows, testing::Not(testing::Contains(testing::StartsWith("3 "))));
  running.cancel();
}

TEST_F(PurgeTest, AnErasureOutlastsTheDropOfARollUp) {
  run({roll_up("kept"), "INSERT INTO t SELECT g, '2025-12-31Z' FROM generate_series(4, 40) g",
       "CALL seal('t', now())", "ALTER TABLE t SET (retention = '1 minute')"});
  cluster.world.run_for(2min);
  ASSERT_THAT(cluster.sql("SELECT count(*) FROM t"), ElementsAre("0"));
  int id = 0;
  drop_amid(
      {roll_up("scratch")}, [&] { return fmt::format(R"(CALL erase('t', '{{"id": {}}}'))", ++id); },
      "DROP MATERIALIZED VIEW scratch");
  EXPECT_THAT(cluster.sql("SELECT min(id) FROM kept"), ElementsAre(std::to_string(id + 1)));
}

TEST_F(PurgeTest, AVacuumOutlastsTheDropOfATable) {
  drop_amid(
      {"CREATE TABLE scratch (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)", kErase},
      [] { return "VACUUM"; }, "DROP TABLE scratch");
  EXPECT_THAT(cluster.sql("SELECT DISTINCT state FROM millrace.erasures"), ElementsAre("purged"));
}

}  // namespace
}  // namespace millrace::query
