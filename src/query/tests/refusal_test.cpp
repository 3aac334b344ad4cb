// How long statements take to be refused without a majority, in simulated time, which no busy machine
// stretches.
#include "query/tests/statement_test.h"

namespace millrace::query {
namespace {

enum class Fault : uint8_t { kKill, kPause, kCut };

class Refusal : public StatementTest,
                public testing::WithParamInterface<std::tuple<Fault, Duration, bool, bool>> {
 protected:
  Refusal() : StatementTest(6) {
    run({"CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM TUMBLE(" + table +
             ", ts, '1 minute') GROUP BY window_end",
         "INSERT INTO " + table + " VALUES (now())", "SELECT * FROM v"});
    if (logs_in) run({"CREATE USER boss PASSWORD 'hers'"});
    const std::vector<Address> replicas = cluster[0].catalog.state()->tables.at(table)->partitions[0];
    for (const size_t other : {1, 2}) {
      strike(replicas[other]);
      if (catalog_too) strike(SqlCluster::address(other));
    }
    cluster.world.run_for(head_start);
  }

  void strike(const Address& node) {
    if (fault == Fault::kKill) cluster.world.machine(node).kill();
    if (fault == Fault::kPause) cluster.world.machine(node).pause();
    if (fault == Fault::kCut) cluster.world.isolate(node);
  }

  void expect_refusal(std::string sql, Duration within) {
    Session session(cluster[0].queries, logs_in ? cluster.login("boss") : catalog::Login{"tester"});
    const Duration began = cluster.world.elapsed();
    EXPECT_EQ(code_of(session, std::move(sql)), "57P03");
    EXPECT_LE((cluster.world.elapsed() - began) / 1ms, within / 1ms);
  }

  const Fault fault = std::get<0>(GetParam());
  const Duration head_start = std::get<1>(GetParam());
  const bool catalog_too = std::get<2>(GetParam());
  const bool logs_in = std::get<3>(GetParam());
  const std::string table = create_stream_elsewhere("u");
};

TEST_P(Refusal, OfAWriteComesInTime) {
  expect_refusal("INSERT INTO " + table + " VALUES (now())", (catalog_too ? 10s : 8s) + 100ms);
}

TEST_P(Refusal, OfAReadComesInTime) { expect_refusal("SELECT count(*) FROM " + table, 10s); }

TEST_P(Refusal, OfAViewsReadComesInTime) { expect_refusal("SELECT * FROM v", 10s); }

INSTANTIATE_TEST_SUITE_P(Faults, Refusal,
                         testing::Combine(testing::Values(Fault::kKill, Fault::kPause, Fault::kCut),
                                          testing::Values<Duration>(0s, 3s, 30s), testing::Bool(),
                                          testing::Bool()));

}  // namespace
}  // namespace millrace::query
