// Statements that meet other sessions' changes to the catalog, or a catalog that is out of reach.
#include <gmock/gmock.h>

#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

auto fails_with(std::string_view code) { return ElementsAre(StartsWith(fmt::format("ERROR {}", code))); }

class CatalogTest : public testing::Test {
 protected:
  CatalogTest() {
    run(0,
        {"CREATE TABLE topo (meter int PRIMARY KEY, district text)", "INSERT INTO topo VALUES (1, 'north')",
         "CREATE TABLE t (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) WITH (event_time = ts, "
         "partitions = 3)",
         "CREATE MATERIALIZED VIEW v AS SELECT window_end, meter FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, "
         "2"});
  }

  void run(size_t node, const Lines& statements) {
    for (const std::string& sql : statements)
      ASSERT_THAT(cluster.sql(sql, node).front(), testing::Not(StartsWith("ERROR"))) << sql;
  }

  // Meters 1 and 2 report in the next window, which then closes.
  void close_window() {
    const std::string start = fmt::format("timestamptz '2025-12-31 20:{:02}Z'", windows_++);
    run(1, {fmt::format("INSERT INTO t VALUES (1, {0}), (2, {0})", start),
            fmt::format("CALL seal('t', {} + interval '1 minute')", start)});
  }

  // Adds to `followed` from now on.
  void follow(const std::string& query) {
    const auto gather = [](Session& session, std::string sql, Lines& lines) -> Task<> {
      try {
        const auto execution = co_await session.execute(parse_one(sql));
        while (const std::optional<Batch> batch = co_await execution->next()) print_rows(*batch, {}, lines);
        lines.emplace_back("ended");
      } catch (const Error& error) {
        lines.push_back("ERROR " + error.code());
      }
    };
    subscribers_.spawn(gather(cluster[2].session, query, followed_));
    cluster.world.run_for(1s);
  }

  // What the subscriber gets after these statements and one more window.
  Lines followed_after(const Lines& statements) {
    run(0, statements);
    close_window();
    cluster.world.run_for(5s);
    std::ranges::sort(followed_);
    return std::exchange(followed_, {});
  }

  SqlCluster cluster;

 private:
  int windows_ = 0;
  Lines followed_;
  TaskScope subscribers_;
};

TEST_F(CatalogTest, OthersSeeATransactionWholeOrNotAtAll) {
  run(0, {"BEGIN", "DELETE FROM topo", "DROP MATERIALIZED VIEW v", "INSERT INTO topo VALUES (2, 'south')"});
  EXPECT_THAT(cluster.sql("SELECT district, (SELECT count(*) FROM v) FROM topo", 1),
              ElementsAre("north | 0"));
  const uint64_t version = cluster[0].catalog.state()->version;
  run(0, {"COMMIT"});
  // The second version only clears the view's tombstone.
  EXPECT_EQ(cluster[0].catalog.state()->version, version + 2);
  EXPECT_TRUE(cluster[0].catalog.state()->tombstones.empty());
  EXPECT_THAT(cluster.sql("SELECT district FROM topo", 1), ElementsAre("south"));
  EXPECT_THAT(cluster.sql("TABLE v", 1), fails_with("42P01"));
}

TEST_F(CatalogTest, NoUpdateIsLost) {
  for (const char* other :
       {"UPDATE topo SET district = district || 'b'", "INSERT INTO topo VALUES (7, 'x')"}) {
    run(0, {"BEGIN", "UPDATE topo SET district = district || 'a'", "INSERT INTO topo VALUES (8, 'y')"});
    run(1, {other});
    EXPECT_THAT(cluster.sql("COMMIT"), fails_with("40001"));
  }
  EXPECT_THAT(cluster.sql("TABLE topo"), ElementsAre("1 | northb", "7 | x"));
}

TEST_F(CatalogTest, InsertsConflictOnlyOverAKey) {
  run(0, {"BEGIN", "INSERT INTO topo VALUES (2, 'mine')", "INSERT INTO topo VALUES (3, 'mine')"});
  run(1, {"UPDATE topo SET district = 'theirs'", "ALTER TABLE topo ADD COLUMN phase int"});
  run(0, {"INSERT INTO topo VALUES (4, 'mine', 1)"});
  run(1, {"INSERT INTO topo VALUES (5, 'theirs', 2)"});
  run(0, {"COMMIT"});
  EXPECT_THAT(cluster.sql("SELECT district, sum(meter), sum(phase) FROM topo GROUP BY 1 ORDER BY 1"),
              ElementsAre("mine | 9 | 1", "theirs | 6 | 2"));

  run(0, {"BEGIN", "INSERT INTO topo VALUES (6, 'mine')"});
  run(1, {"INSERT INTO topo VALUES (6, 'theirs')"});
  EXPECT_THAT(cluster.sql("COMMIT"), fails_with("23505"));
}

TEST_F(CatalogTest, ATransactionFindsItsOwnRelationsAfterOthersHaveMadeSome) {
  run(0,
      {"BEGIN", "CREATE TABLE mine (a int)", "INSERT INTO mine VALUES (1)",
       "CREATE TABLE u (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)",
       "CREATE MATERIALIZED VIEW uv AS SELECT window_end, count(*) FROM TUMBLE(u, ts, '1 hour') GROUP BY 1"});
  run(1, {"CREATE TABLE theirs (a int)", "INSERT INTO theirs VALUES (2)"});
  run(0, {"COMMIT", "INSERT INTO u VALUES ('2025-12-31 20:00Z')", "CALL seal('u', '2025-12-31 21:00Z')"});
  EXPECT_THAT(cluster.sql("SELECT mine.a, theirs.a, count, window_status FROM mine, theirs, uv", 2),
              ElementsAre("1 | 2 | 1 | final"));
}

TEST_F(CatalogTest, ADropDoesNotTakeAnotherTableOfThatName) {
  run(0, {"BEGIN", "DROP TABLE topo"});
  run(1, {"DROP TABLE topo", "CREATE TABLE topo (precious text)"});
  EXPECT_THAT(cluster.sql("COMMIT"), fails_with("40001"));
  EXPECT_THAT(cluster.sql("SELECT count(precious) FROM topo"), ElementsAre("0"));
}

TEST_F(CatalogTest, ListsOfUsersAndGrantsChangeAllOrNone) {
  run(0, {"CREATE USER root PASSWORD 'a'", "CREATE USER ann PASSWORD 'b'"});
  Session ann(cluster[1].queries, cluster.login("ann"));
  EXPECT_THAT(cluster.sql("GRANT SELECT ON t, topo TO ann, nobody"), fails_with("42704"));
  EXPECT_THAT(cluster.sql(ann, "TABLE topo"), fails_with("42501"));
  EXPECT_THAT(cluster.sql("DROP USER ann, nobody"), fails_with("42704"));
  EXPECT_THAT(cluster.sql("DROP USER root, ann"), ElementsAre("DROP ROLE"));
}

TEST_F(CatalogTest, AnInsertDoesNotReadItsOwnRows) {
  run(0, {"SET work_mem = '256kB'",
          "INSERT INTO t SELECT g, '2025-12-31 20:00Z' FROM generate_series(1, 100000) g"});
  EXPECT_THAT(cluster.sql("INSERT INTO t SELECT meter + 1000000, ts FROM t UNION ALL "
                          "SELECT meter + 2000000, ts FROM t"),
              ElementsAre("INSERT 0 200000"));
  EXPECT_THAT(cluster.sql("INSERT INTO t SELECT -g, timestamptz '2025-12-31 20:01Z' FROM generate_series(1, "
                          "100000) g UNION ALL "
                          "SELECT meter, window_end FROM v WHERE meter < 0"),
              ElementsAre("INSERT 0 100000"));
  run(0,
      {"ALTER TABLE t SET (allowed_lateness = '0')", "CALL seal('t', '2025-12-31 21:00Z')",
       "SET millrace.on_error = aside",
       "INSERT INTO t SELECT g, timestamptz '2025-12-31 19:00Z' FROM generate_series(1, 100000) g UNION ALL "
       "SELECT -meter, ts FROM t_aside"});
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t_aside"), ElementsAre("100000"));
}

TEST_F(CatalogTest, AnOldCopyGivesNeitherReferenceRowsNorRefusals) {
  cluster.world.run_for(2s);
  cluster.machine(2).kill();
  run(0, {"UPDATE topo SET district = 'south'", "CREATE TABLE fresh (a int)",
          "ALTER TABLE t ADD COLUMN kw int"});
  cluster.machine(0).kill();
  cluster.machine(1).kill();
  cluster.restart(2);
  for (const char* sql :
       {"TABLE topo", "SELECT 1 WHERE EXISTS (TABLE topo)", "DELETE FROM topo WHERE district = 'south'",
        "TABLE fresh", "SELECT kw FROM t", "CALL seal('fresh', now())", "DROP TABLE IF EXISTS fresh"}) {
    EXPECT_THAT(cluster.sql(sql, 2), fails_with("57P03")) << sql;
  }
  EXPECT_THAT(cluster.sql("SELECT 1", 2), ElementsAre("1"));
  cluster.restart(0);
  cluster.restart(1);
  cluster.world.run_for(5s);
  EXPECT_THAT(cluster.sql("SELECT district FROM topo", 2), ElementsAre("south"));
}

TEST_F(CatalogTest, ASubscriptionIsJoinedWithTheRowsOfTheMoment) {
  run(0, {"TRUNCATE topo"});
  follow("SELECT meter, district FROM topo LEFT JOIN subscribe('v', emit => 'final') USING (meter)");
  EXPECT_THAT(followed_after({}), ElementsAre());
  EXPECT_THAT(followed_after({"INSERT INTO topo VALUES (1, 'north'), (3, 'idle')"}),
              ElementsAre("1 | north"));
  EXPECT_THAT(followed_after({}), ElementsAre("1 | north"));
  EXPECT_THAT(followed_after({"UPDATE topo SET district = 'south'", "INSERT INTO topo VALUES (2, 'east')"}),
              ElementsAre("1 | south", "2 | east"));
  EXPECT_THAT(followed_after({"DELETE FROM topo"}), ElementsAre());
  EXPECT_THAT(
      followed_after({"BEGIN", "DROP TABLE topo", "CREATE TABLE topo (meter int, district text, phase int)",
                      "INSERT INTO topo VALUES (2, 'west')", "COMMIT"}),
      ElementsAre("2 | west"));
  EXPECT_THAT(followed_after({"DROP TABLE topo"}), ElementsAre("ERROR 42P01"));
}

TEST_F(CatalogTest, ASubscriptionEndsRatherThanJoinADroppedColumn) {
  run(0, {"ALTER TABLE topo ADD COLUMN spare int", "CREATE VIEW meters AS SELECT meter FROM topo",
          "ALTER TABLE topo DROP COLUMN spare"});
  follow(
      "SELECT meter, district FROM subscribe('v', emit => 'final') JOIN meters USING (meter) JOIN topo USING "
      "(meter)");
  EXPECT_THAT(followed_after({"UPDATE topo SET district = 'south'"}), ElementsAre("1 | south"));
  EXPECT_THAT(followed_after({"ALTER TABLE topo DROP COLUMN district"}), ElementsAre("ERROR 40001"));
}

TEST_F(CatalogTest, NorOneOfADimension) {
  run(0, {"CREATE TABLE d (meter int, since timestamptz, spare int, name text, PRIMARY KEY (meter, since)) "
          "WITH (valid_from = since)",
          "INSERT INTO d VALUES (1, '2020-01-01Z', 0, 'one')"});
  follow("SELECT name FROM subscribe('v', emit => 'final') JOIN AS_OF(d, window_end) USING (meter)");
  EXPECT_THAT(followed_after({"ALTER TABLE d DROP COLUMN spare"}), ElementsAre("one"));
  EXPECT_THAT(followed_after({"ALTER TABLE d DROP COLUMN name"}), ElementsAre("ERROR 40001"));
}

TEST_F(CatalogTest, SoAreItsSubqueriesWhileItsDistinctAndLimitGoOn) {
  follow(
      "WITH m AS MATERIALIZED (TABLE topo) SELECT DISTINCT meter, (SELECT max(district) FROM m) "
      "FROM subscribe('v', emit => 'final') WHERE meter IN (SELECT meter FROM m) LIMIT 3");
  EXPECT_THAT(followed_after({}), ElementsAre("1 | north"));
  EXPECT_THAT(followed_after({"INSERT INTO topo VALUES (2, 'east')"}), ElementsAre("2 | north"));
  EXPECT_THAT(followed_after({"UPDATE topo SET district = 'west'"}),
              ElementsAre(testing::EndsWith("west"), "ended"));
}

TEST_F(CatalogTest, ARenamedViewKeepsItsSubscribers) {
  run(0, {"CREATE VIEW districts AS TABLE topo"});
  follow("SELECT meter, district FROM subscribe('v', emit => 'final') JOIN districts USING (meter)");
  EXPECT_THAT(followed_after({}), ElementsAre("1 | north"));
  EXPECT_THAT(followed_after(
                  {"ALTER MATERIALIZED VIEW v RENAME TO w", "UPDATE topo SET district = 'south'",
                   "CREATE MATERIALIZED VIEW v AS SELECT window_end FROM TUMBLE(t, ts, '1 s') GROUP BY 1"}),
              ElementsAre("1 | south"));
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM w"), ElementsAre("4"));
}

TEST_F(CatalogTest, ASubscriptionGoesOnWhileItsTablesAreRenamed) {
  follow("SELECT meter, district FROM subscribe('v', emit => 'final') JOIN topo USING (meter)");
  EXPECT_THAT(followed_after({}), ElementsAre("1 | north"));
  EXPECT_THAT(followed_after({"ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t",
                              "ALTER TABLE topo RENAME TO grid", "ALTER TABLE grid RENAME district TO area",
                              "UPDATE grid SET area = 'south'"}),
              ElementsAre("1 | south"));
}

TEST_F(CatalogTest, ViewsCannotNestWithoutEnd) {
  const std::string deep = "SELECT " + std::string(100, '(') + "SELECT meter FROM {}" + std::string(100, ')');
  for (const std::string& query : Lines{"TABLE {}", "TABLE {0} UNION ALL TABLE {0}", deep}) {
    std::string outcome;
    std::string below = "topo";
    for (int level = 0; level < 200 && !outcome.starts_with("ERROR"); ++level) {
      const std::string name = fmt::format("level_{}_{}", query.size(), level);
      outcome = cluster.sql(fmt::format("CREATE VIEW {} AS ", name) + fmt::format(fmt::runtime(query), below))
                    .front();
      if (outcome == "CREATE VIEW") below = name;
    }
    EXPECT_THAT(outcome, StartsWith("ERROR 54001")) << query;
    EXPECT_THAT(cluster.sql(fmt::format("SELECT max(meter) FROM {}", below)), ElementsAre("1")) << query;
  }
}

TEST_F(CatalogTest, ASubscriptionIsNotJoinedWithRecordsThatItWouldReadOnce) {
  EXPECT_THAT(cluster.sql("SELECT 1 FROM subscribe('v') JOIN t USING (meter)"), fails_with("0A000"));
}

}  // namespace
}  // namespace millrace::query
