// Scans that a leader divides among its cores and its followers.
#include <gmock/gmock.h>

#include <random>

#include "query/tests/sql_cluster.h"

namespace millrace::query {
namespace {

// `t` has one partition, with records in components and in memory. The reference table `plain` has the same
// rows, and is never divided.
class OnePartition : public SqlCluster {
 public:
  explicit OnePartition(uint64_t seed = 1, std::string_view key_type = "int") : SqlCluster(3, seed) {
    const std::string columns = fmt::format("id {}, ts timestamptz, n int", key_type);
    sql("CREATE TABLE t (" + columns + ", PRIMARY KEY (id, ts)) WITH (event_time = ts, partitions = 1)");
    sql("CREATE TABLE plain (" + columns + ")");
    for (int day = 0; day < 4; ++day) insert(day, 1000);
    world.run_for(60s);
    insert(4, 7);
    const Lines leaders = sql("SELECT node FROM millrace.replicas WHERE role = 'leader'");
    while (address(leader) != leaders.front()) ++leader;
  }

  int64_t metric(std::string_view name) { return machine(leader).runtime().metrics()[name]; }

  Lines answer(std::string_view query, std::string_view table) {
    return sql(fmt::format(fmt::runtime(query), table), leader);
  }

  size_t leader = 0;

 private:
  void insert(int day, int rows) {
    for (const std::string_view table : {"t", "plain"}) {
      sql(fmt::format(R"(INSERT INTO {} SELECT i * 37 % 200, timestamptz '2025-12-0{}Z' + i * interval '1 ms',
                         nullif((i + {}) * 7 % 900, 3) FROM generate_series(1, {}) i)",
                      table, day + 1, day, rows));
    }
  }
};

constexpr std::array<std::string_view, 9> kQueries{
    "SELECT count(*), sum(n) FROM {}",
    "SELECT n, count(*), max(id) FROM {} WHERE ts > '2025-12-01 00:00:00.3Z' GROUP BY 1 ORDER BY 1",
    "SELECT * FROM {} WHERE n % 97 = 5 ORDER BY 1, 2",
    "SELECT * FROM {} WHERE n IS NOT NULL ORDER BY n DESC, id, ts LIMIT 9",
    "SELECT k, sum(n) FROM {} JOIN generate_series(1, 5) k ON k = n % 7 GROUP BY 1 ORDER BY 1",
    "SELECT id, count(*), sum(n) FROM {} GROUP BY 1 ORDER BY 1",
    "SELECT id, sum(n) FROM {} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
    "SELECT DISTINCT ON (id) * FROM {} ORDER BY id, ts DESC",
    "SELECT count(step), sum(step) FROM (SELECT n - lag(n) OVER (PARTITION BY id ORDER BY ts) step FROM {}) "
    "s",
};

TEST(Delegation, FollowersHelpWithEveryKindOfScan) {
  for (const std::string_view key_type : {"int", "text"}) {
    OnePartition cluster(1, key_type);
    cluster.world.conditions.job_delay_max = 20ms;  // Work takes no simulated time.
    for (const std::string_view query : kQueries) {
      const int64_t before = cluster.metric("query_portions_delegated_total");
      EXPECT_EQ(cluster.answer(query, "t"), cluster.answer(query, "plain")) << query;
      EXPECT_GT(cluster.metric("query_portions_delegated_total"), before) << query;
    }
    EXPECT_EQ(cluster.metric("query_portions_taken_back_total"), 0);
  }
}

TEST(Delegation, CorrectionsCountAtOnce) {
  OnePartition cluster;
  cluster.world.conditions.job_delay_max = 20ms;
  for (const std::string_view change : {"UPDATE {} SET n = n + 900 WHERE id % 50 = 1 AND ts < '2025-12-02Z'",
                                        "DELETE FROM {} WHERE id % 50 = 2 AND ts < '2025-12-02Z'"})
    ASSERT_EQ(cluster.answer(change, "t"), cluster.answer(change, "plain"));
  for (const std::string_view query : kQueries)
    EXPECT_EQ(cluster.answer(query, "t"), cluster.answer(query, "plain")) << query;
  EXPECT_GT(cluster.metric("query_portions_delegated_total"), 0);
}

TEST(Delegation, ASmallScanStaysOnTheLeader) {
  OnePartition cluster;
  cluster.world.conditions.job_delay_max = 20ms;
  EXPECT_EQ(cluster.answer("SELECT count(*) FROM {} WHERE ts >= '2025-12-05Z'", "t"), Lines{"7"});
  EXPECT_EQ(cluster.answer("SELECT * FROM {} WHERE n > 5 LIMIT 3", "t").size(), 3);
  EXPECT_EQ(cluster.metric("query_portions_delegated_total"), 0);
}

TEST(Delegation, AScanWidensOnlyOnceItProvesDear) {
  OnePartition cluster;
  const auto lanes = [&](Duration job_time) {
    cluster.world.conditions.job_delay_max = job_time;
    const int64_t before = cluster.metric("query_lanes_total");
    EXPECT_EQ(cluster.answer(kQueries[1], "t"), cluster.answer(kQueries[1], "plain"));
    return cluster.metric("query_lanes_total") - before;
  };
  EXPECT_EQ(lanes(2us), 1);
  EXPECT_EQ(cluster.metric("query_portions_delegated_total"), 0);
  EXPECT_GT(lanes(20ms), 1);
  EXPECT_GT(cluster.metric("query_portions_delegated_total"), 0);
}

class DelegationFailure : public testing::TestWithParam<int> {};

TEST_P(DelegationFailure, TheLeaderReadsWhatAHelperDoesNotFinish) {
  OnePartition cluster(GetParam());
  std::mt19937_64 random(GetParam());
  cluster.world.conditions.job_delay_max = 20ms;
  cluster.sql("SET work_mem = '32kB'", cluster.leader);  // So that helpers return some results early.
  for (const std::string_view query : kQueries) {
    const Duration started = cluster.world.elapsed();
    cluster.answer(query, "t");
    const Duration length = cluster.world.elapsed() - started;

    Lines outcome;
    TaskScope scope;
    scope.spawn(
        store_outcome(cluster[cluster.leader].session, fmt::format(fmt::runtime(query), "t"), outcome));
    cluster.world.run_for(length * (random() % 100) / 100);
    const size_t victim = (cluster.leader + 1 + random() % 2) % 3;
    random() % 2 == 0 ? cluster.machine(victim).kill() : cluster.world.isolate(SqlCluster::address(victim));
    ASSERT_TRUE(cluster.world.run_until([&] { return !outcome.empty(); }, 60s));
    EXPECT_EQ(outcome, cluster.answer(query, "plain")) << query;

    cluster.world.heal();
    cluster.restart(victim);
    cluster.world.run_for(10s);
  }
  EXPECT_GT(cluster.metric("query_portions_taken_back_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DelegationFailure, testing::Range(1, 4));

}  // namespace
}  // namespace millrace::query
