#include "node/tests/simulated_cluster.h"

namespace millrace::node {
namespace {

// Per node and second.
double message_rate(SimulatedCluster& cluster, Duration period) {
  const uint64_t before = cluster.world.messages_sent();
  cluster.world.run_for(period);
  return static_cast<double>(cluster.world.messages_sent() - before) / (period / 1s) / cluster.size();
}

// Set MILLRACE_NODES for a larger cluster than the tests have time for.
TEST(ScaleTest, ANodeSendsNoMoreInALargeClusterThanInASmallOne) {
  const char* asked = std::getenv("MILLRACE_NODES");
  std::vector<double> rates;
  for (const size_t size : {9, asked ? std::stoi(asked) : 90}) {
    SimulatedCluster cluster(size);
    ASSERT_TRUE(cluster.found());
    const Duration formed = cluster.world.elapsed();
    cluster.world.run_for(5s);
    const double without_table = message_rate(cluster, 20s);

    ASSERT_TRUE(cluster.change(0, cluster.table("t", 0)));
    ASSERT_TRUE(cluster.settle());
    rates.push_back(message_rate(cluster, 5s));
    fmt::print(
        "{} nodes: formed in {} ms; an idle node sends {:.1f} messages a second, and {:.1f} with a table\n",
        size, formed / 1ms, without_table, rates.back());
  }
  EXPECT_LT(rates[1], 1.5 * rates[0]);
}

}  // namespace
}  // namespace millrace::node
