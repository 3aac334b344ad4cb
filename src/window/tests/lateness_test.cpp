// What operators are shown of late finals is what subscribers get.
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using Lateness = ClusterTest;

TEST_F(Lateness, ShowsThoughOnlyTheSubscribersNodeIsBehind) {
  partition_count = 1;
  form(4);
  const TestView& view = create({.window = {1s, 1s}, .keys = {"meter"}});
  const auto apart = std::ranges::find_if(
      nodes, [&](const Node& node) { return !table->is_held_by(node.machine->address(), 0); });
  ASSERT_NE(apart, nodes.end());
  subscribe(apart - nodes.begin(), {.views = {view.def}, .emit = Emit::kFinal});
  Service& merger = *nodes[merger_of(view.def)].windows;
  const auto shown = [&] {
    return std::vector<Duration>{world->run(merger.status()).at(0).finals_behind.value(),
                                 world->run(merger.shards()).at(0).finals_behind.value(),
                                 world->run(health_of_views(*router, table)).finals_behind,
                                 1s * apart->machine->runtime().metrics()["finals_behind_seconds"].load()};
  };
  feed_for(20s);
  EXPECT_THAT(shown(), testing::Each(testing::Lt(1s)));

  apart->machine->slowness = 10s / world->conditions.job_delay_max;
  feed_for(30s);
  EXPECT_EQ(nodes[merger_of(view.def)].machine->runtime().metrics()["finals_behind_seconds"], 0);
  EXPECT_THAT(shown(), testing::Each(testing::Gt(10s)));

  apart->machine->slowness = 1;
  feed_for(30s);
  EXPECT_THAT(shown(), testing::Each(testing::Lt(1s)));
  expect_finals(view);
}

}  // namespace
}  // namespace millrace::window
