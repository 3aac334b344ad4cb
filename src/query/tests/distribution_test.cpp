// Queries while nodes fail, and their limits.
#include <gmock/gmock.h>

#include "query/exec/core/admission.h"
#include "query/plan/scan_bounds.h"
#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

void load(SqlCluster& cluster, int rows) {
  cluster.sql(
      "CREATE TABLE t (id bigint, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = "
      "10)");
  ASSERT_THAT(cluster.sql(fmt::format("INSERT INTO t SELECT i, now() FROM generate_series(1, {}) i", rows)),
              ElementsAre(fmt::format("INSERT 0 {}", rows)));
}

// 0.1.0 took such a key.
TEST(Distribution, AJsonbKeyIsSoughtInEveryPartition) {
  partition::TableDef table{.schema = {{"key", expr::kJsonb}}, .hash_key = {0}};
  table.partitions.resize(8);
  const expr::Bound is_one{.column = 0,
                           .relation = expr::Bound::Relation::kEqual,
                           .values = {expr::cast(expr::text("1"), expr::kJsonb)}};
  EXPECT_EQ(partitions_with(table, {&is_one, 1}).size(), 8);
}

TEST(Distribution, EachPartitionCountsOnceWheneverANodeDies) {
  int64_t attempts_failed = 0;
  for (int seed = 1; seed <= 24; ++seed) {
    SqlCluster cluster(3, seed);
    load(cluster, 1000);
    Lines outcome;
    TaskScope scope;
    scope.spawn(store_outcome(cluster[0].session, "SELECT count(*), sum(id) FROM t", outcome));
    cluster.world.run_for(seed * 500us);
    if (seed % 2 == 0) {
      cluster.machine(1).kill();
    } else {
      cluster.world.isolate(SqlCluster::address(2));
    }
    cluster.world.run_until([&] { return !outcome.empty(); });
    EXPECT_THAT(outcome, ElementsAre("1000 | 500500")) << "seed " << seed;
    attempts_failed += cluster.machine(0).runtime().metrics()["query_attempts_failed_total"];
  }
  EXPECT_GT(attempts_failed, 0);
}

TEST(Distribution, AReadWithoutAMajorityFailsInTenSecondsOrWarns) {
  SqlCluster cluster;
  load(cluster, 100);
  cluster.machine(1).kill();
  cluster.machine(2).pause();
  const Duration started = cluster.world.elapsed();
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t"),
              ElementsAre(AllOf(StartsWith("ERROR 57P03"), HasSubstr("partition 3"))));
  EXPECT_LE(cluster.world.elapsed() - started, 10s);

  cluster.sql("SET millrace.allow_incomplete = on");
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t"), ElementsAre("0", HasSubstr("incomplete")));
  EXPECT_THAT(cluster.sql("INSERT INTO t VALUES (0, now())"), ElementsAre(StartsWith("ERROR 57P03")));
  EXPECT_THAT(cluster.sql("SELECT state FROM millrace.nodes ORDER BY node"),
              ElementsAre("up", "down", "down"));
}

TEST(Distribution, ANodeThatIsCutOffShowsNoOldWatermarkOrCutoff) {
  SqlCluster cluster;
  cluster.sql("CREATE TABLE t (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)");
  cluster.sql("CALL seal('t', '2020-01-01Z')");
  const std::string known = "SELECT count(watermark) || ' ' || count(retention_held_by) FROM millrace.tables";
  cluster.world.run_for(2s);
  EXPECT_THAT(cluster.sql(known), ElementsAre("1 0"));
  for (const size_t other : {1, 2}) cluster.world.cut(SqlCluster::address(other), SqlCluster::address(0));
  cluster.world.run_for(5s);
  EXPECT_THAT(cluster.sql(known), ElementsAre("0 1"));
}

TEST(Distribution, SystemViewsAnswerInTenSecondsWithoutAMajority) {
  SqlCluster cluster;
  for (int i = 0; i < 8; ++i) {
    cluster.sql(fmt::format(
        "CREATE TABLE t{} (ts timestamptz PRIMARY KEY) WITH (event_time = ts, partitions = 1)", i));
  }
  cluster.machine(1).pause();
  cluster.machine(2).pause();
  for (const std::string rows : {"millrace.tables", "millrace.feeds WHERE state = 'unavailable'"}) {
    const Duration started = cluster.world.elapsed();
    EXPECT_THAT(cluster.sql("SELECT count(*) FROM " + rows), ElementsAre("8"));
    EXPECT_LE(cluster.world.elapsed() - started, 10s);
  }
}

TEST(Distribution, AReadOnAnotherNodeSeesWhatWasAcknowledged) {
  SqlCluster cluster(5);
  load(cluster, 1);
  cluster.sql("CREATE TABLE names (id int)");
  for (int i = 2; i < 30; ++i) {
    cluster.sql(fmt::format("INSERT INTO t VALUES ({}, now())", i), i % 5);
    cluster.sql(fmt::format("INSERT INTO names VALUES ({})", i), i % 5);
    EXPECT_THAT(cluster.sql("SELECT count(*) FROM t JOIN names USING (id)", (i + 1) % 5),
                ElementsAre(std::to_string(i - 1)));
  }
}

TEST(Distribution, FieldsOfJsonbReadTheSameFromMemoryAndFromDisk) {
  SqlCluster cluster;
  cluster.tuning.block_rows = 256;
  for (size_t node = 0; node < 3; ++node) cluster.restart(node);
  cluster.sql(
      "CREATE TABLE t (id int, ts timestamptz, extra jsonb, PRIMARY KEY (id, ts)) WITH (event_time = ts, "
      "partitions = 1)");
  cluster.sql(
      R"(INSERT INTO t SELECT i, '2025-12-01Z', ('{"n": ' || i || ', "k": {"é": ' || i % 3 || '}, "r' || i || '": 1}')::jsonb
                 FROM generate_series(1, 900) i)");
  const std::string query =
      R"(SELECT extra -> 'k' ->> 'é', sum((extra ->> 'n')::int), count(extra -> 'r8'), max(extra::text), count(step)
                               FROM t, generate_series(1, 1) step WHERE extra ->> 'n' <> '1' GROUP BY 1 ORDER BY 1 DESC LIMIT 1)";
  const auto answer = ElementsAre(R"(2 | 135150 | 1 | {"k": {"é": 2}, "n": 98, "r98": 1} | 300)");
  EXPECT_THAT(cluster.sql(query), answer);
  cluster.world.run_for(60s);
  ASSERT_THAT(cluster.sql("SELECT components > 0 FROM millrace.tables"), ElementsAre("t"));
  EXPECT_THAT(cluster.sql(query), answer);
}

TEST(Distribution, TheKeysOfASmallJoinChooseThePartitions) {
  SqlCluster cluster;
  load(cluster, 100);
  cluster.sql("CREATE TABLE wanted (id bigint)");
  cluster.sql("INSERT INTO wanted VALUES (7), (NULL)");
  for (const std::string rows : {"t JOIN wanted USING (id)", "t WHERE id IN (TABLE wanted)"}) {
    EXPECT_THAT(cluster.sql("SELECT id FROM " + rows), ElementsAre("7"));
    EXPECT_THAT(cluster.sql("EXPLAIN ANALYZE SELECT id FROM " + rows),
                testing::Contains(HasSubstr("rows in 1 partitions")));
  }
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t WHERE NOT EXISTS (SELECT FROM wanted w WHERE w.id = t.id)"),
              ElementsAre("99"));
}

TEST(Distribution, ListsOfKeysAreSought) {
  SqlCluster cluster;
  cluster.sql(
      "CREATE TABLE t (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 5)");
  cluster.sql(
      "INSERT INTO t SELECT i % 2000, to_timestamp(i / 2000 * 86400) FROM generate_series(0, 7999) i");
  cluster.world.run_for(60s);
  // More rows than a join makes bounds of. Ten of them match.
  cluster.sql("CREATE TABLE wanted (id int, ts timestamptz)");
  cluster.sql(
      "INSERT INTO wanted SELECT nullif(i, 99) * 200, to_timestamp(i % 4 * 86400) FROM generate_series(0, "
      "1500) i");
  Lines ids;
  Lines pairs;
  for (int i = 0; i < 10; ++i) {
    ids.push_back(std::to_string(i * 200));
    pairs.push_back(fmt::format("({}, '1970-01-0{}Z')", i * 200, 1 + i % 4));
  }
  const auto rows_scanned = [&] {
    int64_t rows = 0;
    for (size_t node = 0; node < 3; ++node)
      rows += cluster.machine(node).runtime().metrics()["query_rows_scanned_total"];
    return rows;
  };
  for (const auto& [rest, count] : std::vector<std::pair<std::string, size_t>>{
           {fmt::format("WHERE id IN ({})", fmt::join(ids, ", ")), 40},
           {fmt::format("WHERE (id, ts) IN ({})", fmt::join(pairs, ", ")), 10},
           {"WHERE id = 7 OR (id = 1900 AND ts = '1970-01-01Z')", 5},
           {"WHERE id IN (SELECT id FROM wanted)", 40},
           {"WHERE (id, ts) IN (TABLE wanted)", 10},
           {"JOIN wanted USING (ts, id)", 10},
           {"JOIN (SELECT * FROM wanted WHERE id < 0) w USING (id, ts)", 0}}) {
    const int64_t before = rows_scanned();
    EXPECT_THAT(cluster.sql("SELECT count(*) FROM t " + rest), ElementsAre(std::to_string(count))) << rest;
    EXPECT_LE(rows_scanned() - before, 2 * count * cluster.tuning.block_rows) << rest;
  }
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t WHERE id = 7 OR ts = '1970-01-01Z'"), ElementsAre("2003"));
  EXPECT_THAT(cluster.sql("SELECT count(*) FROM t LEFT JOIN wanted USING (id, ts)"), ElementsAre("8000"));
}

TEST(Distribution, ALargeResultStreamsWithinALittleMemory) {
  SqlCluster cluster;
  load(cluster, 1000);
  cluster.sql("SET millrace.query_memory = '16MB'");
  EXPECT_THAT(
      cluster.sql("SELECT count(*), count(DISTINCT id) FROM (SELECT id, md5((id * 1000 + n)::text) AS digest "
                  "FROM t, generate_series(1, 800) n OFFSET 0) rows WHERE digest <> ''"),
      ElementsAre("800000 | 1000"));
}

TEST(Distribution, ATimeoutStopsTheWorkOnEveryNode) {
  SqlCluster cluster;
  load(cluster, 1000);
  const size_t idle_bytes = cluster.machine(1).runtime().memory().used_bytes();
  cluster.world.conditions.job_delay_max = 20ms;  // Work takes no simulated time.
  cluster.sql("SET statement_timeout = '150ms'");
  EXPECT_THAT(
      cluster.sql("SELECT sum(a + b) FROM t, generate_series(1, 50000) a, generate_series(1, 50000) b"),
      ElementsAre(StartsWith("ERROR 57014")));
  cluster.world.run_for(100ms);
  EXPECT_LE(cluster.machine(1).runtime().memory().used_bytes(),
            idle_bytes + 100'000);  // A join's rows take more.
}

TEST(Distribution, MoreQueriesThanMayRunAllEnd) {
  SqlCluster cluster;
  load(cluster, 100);
  std::list<Session> sessions;
  std::vector<Lines> outcomes(3 * Admission::kRunningMax);
  TaskScope scope;
  for (Lines& outcome : outcomes) {
    scope.spawn(
        store_outcome(sessions.emplace_back(cluster[0].queries, "tester"), "SELECT sum(id) FROM t", outcome));
  }
  EXPECT_TRUE(
      cluster.world.run_until([&] { return cluster.machine(0).runtime().metrics()["queries_waiting"] > 0; }));
  cluster.world.run_until([&] { return scope.size() == 0; });
  EXPECT_THAT(outcomes, testing::Each(ElementsAre("5050")));
}

// More queries of one user than may run, none of which ends.
class Analysts {
 public:
  explicit Analysts(SqlCluster& cluster) {
    cluster.world.conditions.job_delay_max = 5ms;  // Work takes no simulated time.
    while (sessions_.size() < Admission::kRunningMax + 4) {
      Session& session = sessions_.emplace_back(cluster[0].queries, "tester");
      scope_.spawn(store_outcome(session, slow_query(2000), outcome_));
    }
    cluster.world.run_for(1s);
  }

  // It scans the table once for each step.
  static std::string slow_query(int steps) {
    return fmt::format("SELECT count((SELECT max(id) FROM t WHERE id > -i)) FROM generate_series(1, {}) i",
                       steps);
  }

  const Lines& outcome() const { return outcome_; }

 private:
  std::list<Session> sessions_;
  Lines outcome_;
  TaskScope scope_;
};

TEST(Distribution, ACheapQueryDoesNotWaitForDearOnes) {
  SqlCluster cluster;
  load(cluster, 100);
  const Analysts analysts(cluster);
  cluster.sql("SET statement_timeout = '200ms'");
  EXPECT_THAT(cluster.sql("SELECT id FROM t WHERE id = 7"), ElementsAre("7"));
  EXPECT_THAT(cluster.sql("SELECT id FROM t WHERE id = 0"), ElementsAre("SELECT 0"));
  EXPECT_THAT(cluster.sql("SELECT 1 / (id - 7) FROM t"), ElementsAre(StartsWith("ERROR 22012")));
  EXPECT_THAT(analysts.outcome(), ElementsAre());
}

TEST(Distribution, AQueryThatOutlastsItsTrialStartsAgainInItsTurn) {
  SqlCluster cluster;
  load(cluster, 100);
  Lines outcome;
  TaskScope scope;
  {
    const Analysts analysts(cluster);
    scope.spawn(store_outcome(cluster[0].session, Analysts::slow_query(200), outcome));
    cluster.world.run_for(1s);
    EXPECT_EQ(cluster.machine(0).runtime().metrics()["queries_waiting"], 5);
  }
  cluster.world.run_until([&] { return !outcome.empty(); });
  EXPECT_THAT(outcome, ElementsAre("200"));
}

TEST(Distribution, UsersTakeTurns) {
  sim::World world(1);
  Runtime& runtime = world.add_client().runtime();
  FairQueue queue(runtime, 1, 0, runtime.metrics()["waiting"]);
  std::string order;
  const auto work = [&](std::string user) -> Task<> {
    const FairQueue::Turn turn = co_await queue.enter(user);
    order += user;
    co_await sleep(runtime, 1ms);
  };
  TaskScope scope;
  for (const char user : std::string_view("aaaaabbc")) scope.spawn(work({user}));
  world.run_for(1s);
  EXPECT_EQ(order, "aabcabaa");
}

TEST(Distribution, ConcurrentChangesToAReferenceTableAllCount) {
  SqlCluster cluster;
  cluster.sql("CREATE TABLE counter (n int)");
  cluster.sql("INSERT INTO counter VALUES (0)");
  std::vector<Lines> outcomes(3);
  TaskScope scope;
  for (size_t node = 0; node < 3; ++node) {
    scope.spawn(store_outcome(cluster[node].session, "UPDATE counter SET n = n + 1", outcomes[node]));
  }
  cluster.world.run_until([&] { return scope.size() == 0; });
  EXPECT_THAT(cluster.sql("TABLE counter"), ElementsAre("3"));
}

}  // namespace
}  // namespace millrace::query
