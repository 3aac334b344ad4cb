// Queries that are too large for memory or for one node, also while nodes fail. `work_mem` makes small ones
// so.
#include <gmock/gmock.h>

#include <random>

#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

constexpr int kRows = 6000;

class LargeQueries : public SqlCluster {
 public:
  explicit LargeQueries(size_t size = 3, uint64_t seed = 1) : SqlCluster(size, seed), size_(size) {
    tuning.block_rows = 256;
    for (size_t node = 0; node < size; ++node) restart(node);
    for (const std::string_view table : {"t", "u"}) {
      sql(
          fmt::format("CREATE TABLE {} (id int, ts timestamptz, n int, note text, PRIMARY KEY (id, ts)) WITH "
                      "(event_time = ts, "
                      "partitions = 7)",
                      table));
    }
    for (int day = 0; day < 3; ++day) {
      sql(fmt::format(
          R"(INSERT INTO t SELECT i % 500, timestamptz '2025-12-01Z' + {0} * interval '1 day' + i * interval '1 ms',
                           nullif(i * 7 % 1500, 3), md5((i % 900)::text) FROM generate_series({0} * {1} + 1, {0} * {1} + {1}) i)",
          day, kRows / 3));
    }
    sql("INSERT INTO u SELECT * FROM t WHERE id % 3 > 0 AND n % 2 = 0");
    world.run_for(60s);
  }

  int64_t metric(std::string_view name) {
    int64_t sum = 0;
    for (size_t node = 0; node < size_; ++node) {
      if (machine(node).running()) sum += machine(node).runtime().metrics()[name];
    }
    return sum;
  }

  Lines sorted(const std::string& query) {
    Lines lines = sql(query);
    if (!query.contains("ORDER BY 1")) std::ranges::sort(lines);
    return lines;
  }

 private:
  size_t size_;
};

struct Case {
  std::string query;
  std::string path;  // The metric that shows that the query took the path that it is here for.
};

const std::string kSpilled = "query_spilled_bytes_total";
const std::string kShuffled = "query_shuffles_total";
const std::string kJoinedInPlace = "query_partition_joins_total";
const std::string kPieces = "query_pieces_total";

const std::vector<Case> kCases{
    {"SELECT * FROM t", kPieces},
    {"SELECT id, ts, lag(n) OVER (PARTITION BY id ORDER BY ts) FROM t", kPieces},
    {"SELECT n, note, count(*), sum(id) FROM t GROUP BY n, note HAVING sum(id) > 9", kShuffled},
    {"SELECT count(DISTINCT note || n) FROM t", kShuffled},
    {"SELECT id, ts, rank() OVER (PARTITION BY note ORDER BY n) FROM t", kShuffled},
    {"SELECT n, note, ts FROM t ORDER BY 1 DESC, 2, 3", kSpilled},
    {"SELECT DISTINCT ON (n) n, note, ts FROM t ORDER BY 1, 2 DESC, 3", kSpilled},
    {"SELECT t.id, u.ts, u.note FROM t JOIN u USING (id) WHERE t.n < 99", kJoinedInPlace},
    {"SELECT id, ts, n - most FROM t LEFT JOIN (SELECT id, max(n) most, max(note) FROM u GROUP BY id) m "
     "USING (id)",
     kJoinedInPlace},
    {"SELECT t.ts, u.ts FROM t FULL JOIN u ON t.n = u.id + 1000", kSpilled},
    {"SELECT ts, note || n IN (SELECT note || n FROM t WHERE id < 400), note || n IN (SELECT note || n FROM "
     "u) FROM t",
     kSpilled},
    {"SELECT (i % 3000 || CASE WHEN i > 9000 THEN '.0' ELSE '' END)::jsonb = '7', count(*) FROM "
     "generate_series(1, "
     "20000) i GROUP BY (i % 3000 || CASE WHEN i > 9000 THEN '.0' ELSE '' END)::jsonb",
     kSpilled},
};

TEST(LargeQuery, GivesTheSameAnswerInLittleMemory) {
  LargeQueries cluster;
  for (const auto& [query, path] : kCases) {
    cluster.sql("RESET work_mem");
    const Lines expected = cluster.sorted(query);
    ASSERT_THAT(expected.front(), testing::Not(StartsWith("ERROR"))) << query;
    for (const std::string_view memory : {"8kB", "64kB"}) {
      const int64_t before = cluster.metric(path);
      cluster.sql(fmt::format("SET work_mem = '{}'", memory));
      EXPECT_TRUE(cluster.sorted(query) == expected) << query << " in " << memory;
      if (memory == "8kB") EXPECT_GT(cluster.metric(path), before) << query;
    }
  }
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.metric("query_spill_bytes"), 0);
}

TEST(LargeQuery, PercentilesOfAGroupThatDoesNotFitSpill) {
  LargeQueries cluster;
  const auto query = [](std::string_view keys) {
    return fmt::format(
        R"(SELECT percentile_cont(0.37) WITHIN GROUP (ORDER BY v), percentile_disc(0.9) WITHIN GROUP (ORDER BY v DESC),
                                 mode() WITHIN GROUP (ORDER BY v / 3), avg(v::float8), count(*)
                          FROM (SELECT id, n * 100 + i AS v FROM t, generate_series(1, 30) i) s {})",
        keys);
  };
  for (const std::string_view keys : {"", "GROUP BY id < 490"}) {
    cluster.sql("RESET ALL");
    const Lines expected = cluster.sorted(query(keys));
    ASSERT_THAT(expected.front(), testing::Not(StartsWith("ERROR")));
    cluster.sql("SET millrace.query_memory = '4MB'");
    EXPECT_EQ(cluster.sorted(query(keys)), expected);
  }
}

// A lone percentile has a state of its own, and many share one.
TEST(LargeQuery, ManyPercentilesOfTheSameValuesSpillAndAreThoseOfEachAlone) {
  LargeQueries cluster;
  const auto query = [](std::string_view call, int from, int to, std::string_view keys) {
    std::vector<std::string> calls;
    for (int hundredth = from; hundredth <= to; ++hundredth)
      calls.push_back(fmt::format(fmt::runtime(call), hundredth * 37 % 101 / 100.0));
    return fmt::format(
        "SELECT {} FROM (SELECT id, note, n * 100 + i AS v FROM t, generate_series(1, 10) i) s {}",
        fmt::join(calls, ", "), keys);
  };
  for (const std::string_view call :
       {"percentile_cont({}) WITHIN GROUP (ORDER BY v)", "percentile_disc({}) WITHIN GROUP (ORDER BY v DESC)",
        "percentile_disc({}) WITHIN GROUP (ORDER BY note || v) FILTER (WHERE id > 0)",
        "percentile_cont({}) WITHIN GROUP (ORDER BY v % 3 DESC) FILTER (WHERE id = 1 AND v < 50000)"}) {
    for (const std::string_view keys : {"", "GROUP BY least(id, 2) ORDER BY least(id, 2)"}) {
      cluster.sql("RESET ALL");
      Lines expected = cluster.sql(query(call, 0, 3, keys));
      ASSERT_THAT(expected.front(), testing::Not(StartsWith("ERROR")));
      for (int from = 4; from < 40; from += 4) {
        for (size_t row = 0; const std::string& more : cluster.sql(query(call, from, from + 3, keys)))
          expected.at(row++) += " | " + more;
      }
      EXPECT_EQ(cluster.sql(query(call, 0, 39, keys)), expected);
      cluster.sql("SET millrace.query_memory = '4MB'");
      EXPECT_EQ(cluster.sql(query(call, 0, 39, keys)), expected);
    }
  }
}

// The keys of a part of the table fall on both sides of each choice that a partial aggregate makes.
TEST(LargeQuery, GroupsAreRightWhetherOrNotTheyRepeat) {
  LargeQueries cluster;
  cluster.sql("SET work_mem = '1MB'");
  for (const int groups : {300, 3000, 60'000}) {
    EXPECT_THAT(cluster.sql(fmt::format(R"(SELECT count(*), min(c), max(c) FROM (SELECT count(*) c FROM
        (SELECT ((extract(epoch FROM ts) * 1000)::bigint % 86400000 * 10 + i) * 7 % {} AS k FROM t, generate_series(0, 9) i) s
        GROUP BY nullif(k % 3, 0), 'key ' || nullif(k / 3, 5)) g)",
                                        groups)),
                ElementsAre(fmt::format("{0} | {1} | {1}", groups, kRows * 10 / groups)));
  }
}

TEST(LargeQuery, ACorrelatedSubqueryScansItsTableAFewTimesForAllOuterRows) {
  LargeQueries cluster;
  const Lines expected = cluster.sql(
      R"(SELECT count(*) FROM t LEFT JOIN u ON u.id = t.id AND u.ts BETWEEN t.ts AND t.ts + interval '0.6 s'
                                        WHERE u.id IS NULL)");
  for (const std::string_view memory : {"0", "64kB"}) {
    cluster.sql(fmt::format("SET work_mem = '{}'", memory));
    const int64_t lanes = cluster.metric("query_lanes_total");
    EXPECT_EQ(cluster.sql(R"(SELECT count(*) FROM t WHERE NOT EXISTS
                             (SELECT FROM u WHERE u.id = t.id AND u.ts BETWEEN t.ts AND t.ts + interval '0.6 s'))"),
              expected);
    EXPECT_LT(cluster.metric("query_lanes_total") - lanes, kRows / 10);
  }
}

TEST(LargeQuery, TheLatestRowsOfSomeKeysNeedNoOlderFiles) {
  LargeQueries cluster;
  cluster.sql("INSERT INTO t VALUES (777, '2025-12-01 00:00:00Z', 5)");
  const auto scanned_by = [&](std::string_view ids, const Lines& expected) {
    const int64_t before = cluster.metric("query_rows_scanned_total");
    EXPECT_EQ(cluster.sql(fmt::format(R"(SELECT count(*), sum(n) FROM (VALUES {}) k (id),
        LATERAL (SELECT n FROM t WHERE t.id = k.id AND ts::text <> '' ORDER BY ts DESC LIMIT 1) latest)",
                                      ids)),
              expected);
    return cluster.metric("query_rows_scanned_total") - before;
  };
  // The last of id 1 is the 5,501st record, and a third of its twelve are of the last day.
  EXPECT_LE(scanned_by("(1), (2), (3), (4)", {"4 | 4070"}), 4 * 4);
  scanned_by("(1), (2), (3), (4), (777), (778)", {"5 | 4075"});
}

class LargeQueryFailover : public testing::TestWithParam<int> {};

// A node is lost at a random point of each query, and comes back afterwards.
TEST_P(LargeQueryFailover, CountsEveryRowOnce) {
  LargeQueries cluster(GetParam() % 2 == 0 ? 3 : 5, GetParam());
  std::mt19937_64 random(GetParam());
  cluster.sql("SET work_mem = '32kB'");
  int64_t interrupted = 0;
  for (const auto& [query, path] : kCases) {
    const Duration started = cluster.world.elapsed();
    const Lines expected = cluster.sorted(query);
    const Duration length = cluster.world.elapsed() - started;

    Lines outcome;
    TaskScope scope;
    scope.spawn(store_outcome(cluster[0].session, query, outcome));
    cluster.world.run_for(length * (random() % 100) / 100);
    const size_t victim = 1 + random() % 2;
    random() % 2 == 0 ? cluster.machine(victim).kill() : cluster.world.isolate(SqlCluster::address(victim));
    const Duration failed = cluster.world.elapsed();
    ASSERT_TRUE(cluster.world.run_until([&] { return !outcome.empty(); }, 600s));
    interrupted += cluster.world.elapsed() - failed > length;
    if (!query.contains("ORDER BY 1")) std::ranges::sort(outcome);
    EXPECT_TRUE(outcome == expected) << query << '\n' << outcome.front();

    cluster.world.heal();
    cluster.restart(victim);
    cluster.world.run_for(30s);
  }
  EXPECT_GT(interrupted, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeQueryFailover, testing::Range(1, 7));

TEST(LargeQuery, AShuffleGetsRoundACutBetweenTwoOtherNodes) {
  LargeQueries cluster;
  const std::string& query = kCases[2].query;
  const Lines expected = cluster.sorted(query);
  cluster.sql("SET work_mem = '32kB'");
  cluster.world.cut(SqlCluster::address(1), SqlCluster::address(2));
  EXPECT_TRUE(cluster.sorted(query) == expected);
}

TEST(LargeQuery, RowsFlowBeforeTheScanEndsAndAClosedCursorLeavesNothing) {
  LargeQueries cluster;
  cluster.sql("SET work_mem = '8kB'");
  const int64_t scanned = cluster.metric("query_rows_scanned_total");
  cluster.sql("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t");
  EXPECT_EQ(cluster.sql("FETCH 1 FROM c").size(), 1);
  cluster.world.run_for(20s);
  EXPECT_EQ(cluster.metric("query_rows_scanned_total"), scanned) << "no leader has finished";
  cluster.machine(2).kill();
  EXPECT_THAT(cluster.sql("MOVE ALL c"), ElementsAre(fmt::format("MOVE {}", kRows - 1)));

  // A node's first scan of a partition leaves some memory in use, once, with or without a cursor.
  cluster.sql("SELECT * FROM t");
  cluster.world.run_for(3s);
  const size_t idle_bytes = cluster.machine(1).runtime().memory().used_bytes();
  cluster.sql("DECLARE d CURSOR WITH HOLD FOR " + kCases[4].query);
  cluster.sql("FETCH 1 FROM d");
  EXPECT_GT(cluster.metric("query_spill_bytes"), 0);
  cluster.sql("CLOSE d");
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.metric("query_spill_bytes"), 0);
  EXPECT_LE(cluster.machine(1).runtime().memory().used_bytes(), idle_bytes + 10'000);
}

TEST(LargeQuery, ACursorWhoseClientIsBusyOutlastsRollingRestarts) {
  for (const std::string query : {"SELECT * FROM t", "SELECT DISTINCT ts, note FROM t"}) {
    LargeQueries cluster(5);
    cluster.sql("SET work_mem = '8kB'");
    cluster.sql("DECLARE c CURSOR WITH HOLD FOR " + query);
    cluster.sql("FETCH 1 FROM c");
    for (size_t turn = 0; turn < 24; ++turn) {
      cluster.world.run_for(10s);
      cluster.machine(1 + turn % 4).kill();
      cluster.world.run_for(3s);
      cluster.restart(1 + turn % 4);
    }
    EXPECT_THAT(cluster.sql("MOVE ALL c"), ElementsAre(fmt::format("MOVE {}", kRows - 1))) << query;
  }
}

TEST(LargeQuery, WhatCannotSpillFailsAloneAndGivesItsMemoryBack) {
  LargeQueries cluster;
  cluster.sql("SET millrace.query_memory = '8MB'");
  const std::string rows = " FROM generate_series(1, 1500000) i";
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM (SELECT i" + rows + " GROUP BY 1) g"),
              ElementsAre("1500000"));
  const std::string joined = "SELECT length(string_agg('abcdefgh', '')) FROM generate_series(1, 400000)";
  for (int i = 0; i < 3; ++i) EXPECT_THAT(cluster.sql(joined), ElementsAre(StartsWith("ERROR 53200")));
  EXPECT_THAT(cluster.sql(joined, 1), ElementsAre("3200000"));
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t"), ElementsAre("6000"));
}

TEST(LargeQuery, WithoutDiskSpaceASortFailsAndAScanStillStreams) {
  LargeQueries cluster;
  cluster.sql("SET work_mem = '8kB'");
  cluster.machine(0).disk_faults.capacity_bytes = 900 << 20;
  EXPECT_THAT(cluster.sql("SELECT * FROM t ORDER BY n"), ElementsAre(StartsWith("ERROR 53100")));
  EXPECT_EQ(cluster.sql("SELECT * FROM t").size(), kRows);
}

TEST(LargeQuery, AWithQueryThatIsMentionedTwiceRunsOnce) {
  LargeQueries cluster;
  const auto rows_scanned = [&](std::string_view how) {
    const int64_t before = cluster.metric("query_rows_scanned_total");
    EXPECT_THAT(cluster.sql(fmt::format("WITH w AS {} (SELECT note, count(*) c FROM t GROUP BY note) SELECT "
                                        "count(*) FROM w WHERE c = (SELECT max(c) FROM w)",
                                        how)),
                ElementsAre("600"));
    return cluster.metric("query_rows_scanned_total") - before;
  };
  EXPECT_EQ(rows_scanned(""), kRows);
  EXPECT_EQ(rows_scanned("NOT MATERIALIZED"), 2 * kRows);
}

}  // namespace
}  // namespace millrace::query
