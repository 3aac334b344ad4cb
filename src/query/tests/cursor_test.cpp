// Neither a cursor of SQL's nor that of a subscription lets its client go on behind rows that it has not had.
#include <gmock/gmock.h>

#include "query/tests/statement_test.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::StartsWith;

class CursorTest : public testing::Test {
 protected:
  std::unique_ptr<Execution> start(std::string_view sql) {
    return cluster.world.run(session.execute(parse_one(sql)));
  }
  std::optional<Batch> next(Execution& execution) { return cluster.world.run(execution.next()); }

  // Meters 1 to 4 have one final window. Meter 1 has a tariff, and meter 4 has two.
  Lines subscribed(std::string_view from, size_t rows) {
    for (const char* sql : {"CREATE TABLE t (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) WITH "
                            "(event_time = ts, partitions = 1)",
                            "CREATE MATERIALIZED VIEW v AS SELECT window_end, meter FROM TUMBLE(t, ts, '1 "
                            "minute') GROUP BY 1, 2",
                            "INSERT INTO t SELECT g, '2025-12-31 20:00Z' FROM generate_series(1, 4) g",
                            "CALL seal('t', '2025-12-31 20:01Z')", "CREATE TABLE tariffs (id int, rate int)",
                            "INSERT INTO tariffs VALUES (1, 10), (4, 40), (4, 41)"})
      cluster.sql(sql);
    return cluster.sql(
        fmt::format("WITH s AS (SELECT * FROM subscribe('v', emit => 'final', since => '2025-12-31Z')) "
                    "SELECT meter, rate, cursor IS NOT NULL FROM {} LIMIT {}",
                    from, rows));
  }

  SqlCluster cluster;
  Session& session = cluster[0].session;
};

TEST_F(CursorTest, ACursorDoesNotGoOnAfterAFetchHasTimedOutBetweenBatches) {
  cluster.sql("DECLARE k CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 100000)");
  session.set("statement_timeout", "1s");
  const auto fetch = start("FETCH 50000 FROM k");
  ASSERT_LT(next(*fetch)->rows, 50000);
  cluster.world.run_for(2s);
  EXPECT_THROW(while (next(*fetch)){}, Error);
  session.note_failure();
  EXPECT_THAT(cluster.sql("FETCH 1 FROM k"), ElementsAre(StartsWith("ERROR 55000")));
}

TEST_F(CursorTest, NorAfterOneWasCancelledWhileItsRowsWereSent) {
  cluster.sql("DECLARE k CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 10)");
  ASSERT_EQ(next(*start("FETCH 5 FROM k"))->rows, 5);
  session.note_failure();
  EXPECT_THAT(cluster.sql("FETCH 1 FROM k"), ElementsAre(StartsWith("ERROR 55000")));
}

TEST_F(CursorTest, ACursorOutlastsAnotherStatementsFailure) {
  cluster.sql("DECLARE k CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 10)");
  ASSERT_EQ(next(*start("FETCH 1 FROM k"))->rows, 1);
  session.note_idle();
  cluster.sql("SELECT 1 / 0");
  EXPECT_THAT(cluster.sql("FETCH 1 FROM k"), ElementsAre("2"));
}

TEST_F(CursorTest, TheTimeoutLeavesOutAClientsPauses) {
  session.set("statement_timeout", "1s");
  cluster.sql("DECLARE k CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 30000)");
  for (const char* sql : {"SELECT * FROM generate_series(1, 30000)", "FETCH ALL FROM k"}) {
    const auto portal = start(sql);
    size_t rows = 0;
    while (const std::optional<Batch> batch = next(*portal)) {
      rows += batch->rows;
      cluster.world.run_for(2s);
      cluster.world.run(portal->resume());
    }
    EXPECT_EQ(rows, 30000);
  }
}

TEST_F(CursorTest, AJoinLeavesASubscriptionsCursorOnTheLastRowAlone) {
  EXPECT_THAT(subscribed("s LEFT JOIN tariffs ON id = meter AND rate > meter", 5),
              ElementsAre(EndsWith("f"), EndsWith("f"), EndsWith("f"), EndsWith("f"), EndsWith("t")));
}

TEST_F(CursorTest, AlsoWhenTheLastRowHasManyMatches) {
  const Lines rows = subscribed("s, generate_series(1, 9000) rate", 36000);
  ASSERT_EQ(rows.size(), 36000);
  EXPECT_THAT(rows, testing::Contains(EndsWith("t")).Times(1));
  EXPECT_THAT(rows.back(), EndsWith("t"));
}

TEST_F(CursorTest, AFilterSeesTheCursorAsTheJoinLeavesIt) {
  EXPECT_THAT(subscribed("s, generate_series(1, 3) rate WHERE rate < 0 OR cursor IS NOT NULL", 1),
              ElementsAre(EndsWith("| 3 | t")));
}

TEST_F(CursorTest, TheOtherTermsOfThatFilterStillJoin) {
  EXPECT_THAT(
      subscribed("s, generate_series(1, 9) rate WHERE (rate < 4 OR cursor IS NOT NULL) AND rate = meter", 4),
      ElementsAre(EndsWith("f"), EndsWith("f"), EndsWith("f"), EndsWith("t")));
}

TEST_F(CursorTest, AFilterOnTheViewAloneLeavesItOnTheLastRowThatPasses) {
  EXPECT_THAT(subscribed("s LEFT JOIN tariffs ON id = meter WHERE meter < 3 OR cursor IS NOT NULL", 2),
              ElementsAre("1 | 10 | f", "2 | NULL | t"));
}

TEST_F(CursorTest, OrOnARowOfNulls) {
  EXPECT_THAT(subscribed("s LEFT JOIN tariffs ON id = meter WHERE meter < 0 OR cursor IS NOT NULL", 1),
              ElementsAre("NULL | NULL | t"));
}

TEST_F(CursorTest, ACursorThatAJoinCouldNotFindIsRefused) {
  EXPECT_THAT(subscribed("(SELECT meter, cursor || '' AS cursor FROM s) s JOIN tariffs ON id = meter", 1),
              ElementsAre(StartsWith("ERROR 0A000")));
}

class FollowingTest : public StatementTest {
 protected:
  static constexpr const char* kFinals = "subscribe('v', emit => 'final', since => '2025-12-31Z')";

  FollowingTest() {
    run({"CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)",
         "CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(t, ts, '1 minute') GROUP BY 1",
         "CREATE TABLE tariff (price int)", "INSERT INTO tariff VALUES (0)"});
  }

  void publish(int minute) {
    run(other, {fmt::format("INSERT INTO t VALUES ('2025-12-31 20:0{}Z')", minute),
                fmt::format("CALL seal('t', '2025-12-31 20:0{}Z')", minute + 1)});
    cluster.world.run_for(2s);
  }

  Session& other = cluster[1].session;
};

TEST_F(FollowingTest, AnInsertThatWaitsForAWindowKeepsWhatOthersCommitMeanwhile) {
  run({"CREATE TABLE log (entry text)", "BEGIN", "INSERT INTO log VALUES ('first')"});
  Lines outcome;
  begin(cluster[0].session, fmt::format("INSERT INTO log SELECT 'last' FROM {}, tariff LIMIT 1", kFinals),
        outcome);
  cluster.world.run_for(1s);
  run(other, {"INSERT INTO log VALUES ('other')"});
  publish(1);
  ASSERT_THAT(outcome, ElementsAre("INSERT 0 1"));
  run({"COMMIT"});
  EXPECT_THAT(cluster.sql("TABLE log ORDER BY 1"), ElementsAre("first", "last", "other"));
}

TEST_F(FollowingTest, AllOfALargeWindowIsJoinedWithTheSameRows) {
  run({"CREATE TABLE m (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 1)",
       "DROP VIEW v",
       "CREATE MATERIALIZED VIEW v AS SELECT window_end, id FROM TUMBLE(m, ts, '1 minute') GROUP BY 1, 2",
       "INSERT INTO m SELECT g, '2025-12-31 20:00Z' FROM generate_series(1, 20000) g",
       "INSERT INTO m VALUES (1, '2025-12-31 20:01Z')", "CALL seal('m', '2025-12-31 20:02Z')",
       fmt::format("DECLARE c CURSOR WITH HOLD FOR SELECT price FROM {}, tariff", kFinals),
       "FETCH 1 FROM c"});
  run(other, {"UPDATE tariff SET price = 1"});
  EXPECT_EQ(cluster.sql("FETCH 19999 FROM c"), Lines(19999, "0"));
  EXPECT_THAT(cluster.sql("FETCH 1 FROM c"), ElementsAre("1"));
}

TEST_F(FollowingTest, AJoinBehindALimitOrOffsetHasTheRowsOfEachWindowsMoment) {
  std::array<Lines, 4> outcomes;
  std::deque<Session> sessions;
  for (const char* query : {"SELECT price FROM (SELECT * FROM {} OFFSET 1) s, tariff LIMIT 2",
                            "SELECT (SELECT price FROM tariff) FROM (SELECT * FROM {} LIMIT 3) s",
                            "SELECT sum(price) FROM (SELECT * FROM {} LIMIT 3) s, tariff",
                            "SELECT count(*) FROM (SELECT * FROM {} LIMIT 3) s RIGHT JOIN tariff ON false"}) {
    Lines& outcome = outcomes[sessions.size()];
    begin(sessions.emplace_back(cluster[0].queries, "tester"), fmt::format(fmt::runtime(query), kFinals),
          outcome);
  }
  cluster.world.run_for(1s);
  for (const int minute : {1, 2, 3}) {
    run(other, {fmt::format("UPDATE tariff SET price = {}", minute)});
    publish(minute);
  }
  EXPECT_THAT(outcomes, ElementsAre(Lines{"2", "3"}, Lines{"1", "2", "3"}, Lines{"6"}, Lines{"1"}));
  EXPECT_EQ(code_of(fmt::format("SELECT count(*) FROM (SELECT * FROM {} OFFSET 0) s", kFinals)), "0A000");
}

}  // namespace
}  // namespace millrace::query
