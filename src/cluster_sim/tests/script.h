// Three simulated nodes without clients or faults, for tests that say each step.
#pragma once

#include <gmock/gmock.h>

#include "cluster_sim/statements.h"

namespace millrace::simulation {

class Script : public testing::Test {
 protected:
  using Numbers = std::vector<int64_t>;

  explicit Script(Scenario given = {}) : scenario(std::move(given)) {
    operators.found_cluster();
    await_health();
  }

  // The processes hold tasks that refer to this.
  ~Script() override {
    for (size_t index = 0; index < nodes.size(); ++index) nodes.machine(index).kill();
  }

  // An event time, as SQL.
  static std::string at(int second) { return literal(Scenario::kFirstEventTime + 1s * second); }

  void await_health() { ASSERT_EQ(world.run(operators.await_health(50s)), ""); }

  // Returns the first column, which must be a bigint.
  template <class... Args>
  Numbers sql(fmt::format_string<Args...> format, Args&&... args) {
    Numbers numbers;
    const Answer answer =
        world.run(run_sql(*nodes.node(0), fmt::format(format, std::forward<Args>(args)...)));
    for (const Batch& batch : answer.batches)
      std::ranges::copy(batch.columns[0].as<int64_t>(), std::back_inserter(numbers));
    return numbers;
  }

  // Runs the statements that `next` gives one after another, until the test ends.
  void keep_running(std::function<std::string()> next) {
    nodes.spawn(1, [this, next = std::move(next)] { return repeat(next); });
  }

  // It fills in `events`.
  void subscribe(const std::string& view, window::Emit emit, size_t node = 0) {
    nodes.spawn(node, [this, view, emit, node] {
      return listen(node, {.views = {catalog::find(nodes.newest_catalog()->views, view)},
                           .emit = emit,
                           .from = Scenario::kBeforeAllWindows});
    });
  }

  sim::World world;
  const Scenario scenario;
  Deployment nodes{world, scenario};
  Operator operators{world, nodes};
  std::vector<window::EventPtr> events;

 private:
  Task<> repeat(std::function<std::string()> next) {
    for (;;) co_await run_sql(*nodes.node(1), next());
  }

  Task<> listen(size_t node, window::SubscribeRequest request) {
    for (const auto subscription = nodes.node(node)->windows.subscribe(std::move(request));;)
      std::ranges::copy(co_await subscription->next(), std::back_inserter(events));
  }
};

}  // namespace millrace::simulation
