#include "node/tests/simulated_cluster.h"

namespace millrace::node {
namespace {

// Messages sent a second.
struct Rates {
  double median;
  double busiest;
};

Rates measure(SimulatedCluster& cluster, Duration period) {
  const auto sent = [&](size_t node) -> auto& {
    return cluster.machine(node).runtime().metrics()["network_sent_messages_total"];
  };
  for (size_t node = 0; node < cluster.size(); ++node) sent(node) = 0;
  cluster.world.run_for(period);
  std::vector<double> rates(cluster.size());
  for (size_t node = 0; node < cluster.size(); ++node)
    rates[node] = static_cast<double>(sent(node)) / (period / 1.0s);
  std::ranges::sort(rates);
  return {rates[rates.size() / 2], rates.back()};
}

// Set MILLRACE_NODES for a larger cluster than the tests have time for.
TEST(ScaleTest, ANodeSendsNoMoreInALargeClusterThanInASmallOne) {
  const char* asked = std::getenv("MILLRACE_NODES");
  std::vector<Rates> rates;
  for (const size_t size : {9, asked ? std::stoi(asked) : 90}) {
    SimulatedCluster cluster(size);
    ASSERT_TRUE(cluster.found());
    cluster.world.run_for(5s);
    const Rates bare = measure(cluster, 20s);

    ASSERT_TRUE(cluster.change(0, cluster.table("t", 0)));
    ASSERT_TRUE(cluster.settle());
    rates.push_back(measure(cluster, 5s));
    fmt::print(
        "{} idle nodes, median and most messages a second: {:.1f} and {:.0f}; with a table {:.1f} and "
        "{:.0f}\n",
        size, bare.median, bare.busiest, rates.back().median, rates.back().busiest);
    EXPECT_LT(bare.busiest, 400);
  }
  EXPECT_LT(rates[1].median, 1.5 * rates[0].median);
}

}  // namespace
}  // namespace millrace::node
