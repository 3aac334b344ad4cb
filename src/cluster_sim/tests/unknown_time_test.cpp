// Requests that reach a table's clock while too few nodes are up to tell the time.
#include "cluster_sim/tests/script.h"
#include "partition/clock/client.h"

namespace millrace::simulation {
namespace {

Scenario five_nodes() {
  Scenario scenario;
  scenario.nodes = 5;
  return scenario;
}

class UnknownTime : public Script {
 protected:
  UnknownTime() : Script(five_nodes()) {}

  // The clock's answers then have a commit to wait for.
  Task<> keep_clock_busy(size_t node) {
    for (int feed = 0;; ++feed)
      co_await partition::open_feed(router_of(node), Scenario::kTable, fmt::format("f{}", feed));
  }

  Task<> keep_reading_clock(size_t node) {
    for (;;) readings.push_back(co_await partition::read_clock(router_of(node), Scenario::kTable));
  }

  partition::Router& router_of(size_t node) { return nodes.node(node)->router; }

  std::vector<partition::ClockReading> readings;
};

// An erasure is dated by the confirmed time, and one that is dated at the beginning of time covers nothing.
TEST_F(UnknownTime, AnAnswerThatKnowsTheTimeAtLastHasItConfirmedToo) {
  sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  await_health();
  const partition::Replicas clock = nodes.table()->clock;
  const size_t first = nodes.index_of(clock[0]).value();
  for (size_t node = 0; node < nodes.size(); ++node) nodes.machine(node).kill();
  nodes.start(first);
  nodes.start(nodes.index_of(clock[1]).value());
  world.run_for(5s);
  nodes.spawn(first, [&] { return keep_clock_busy(first); });
  nodes.spawn(first, [&] { return keep_reading_clock(first); });
  ASSERT_TRUE(world.run_until([&] { return readings.size() > 10; }));
  ASSERT_FALSE(readings.back().time.is_known());

  nodes.start(nodes.index_of(clock[2]).value());
  ASSERT_TRUE(world.run_until([&] { return readings.back().time.is_sure(); }));
  EXPECT_EQ(readings.back().confirmed_time, readings.back().time.earliest);
}

}  // namespace
}  // namespace millrace::simulation
