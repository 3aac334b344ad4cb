#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using FullDisks = ClusterTest;

TEST_F(FullDisks, CachedPanesGiveWayBeforeWritesDo) {
  form();
  const TestView& view = create({.window = {3min, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  sim::Machine& machine = *nodes[0].machine;
  const auto has_panes = [&] {
    return std::ranges::any_of(std::views::keys(machine.volume().files()),
                               [](const std::string& path) { return path.starts_with("panes/"); });
  };
  machine.disk_faults.capacity_bytes = 800 << 20;
  feed_for(100s);
  EXPECT_FALSE(has_panes());
  machine.disk_faults = {};
  feed_for(100s);
  EXPECT_TRUE(has_panes());
  machine.disk_faults.capacity_bytes = 400 << 20;
  feed_for(10s);
  EXPECT_FALSE(has_panes());
  expect_finals(view);
}

// The clock's nodes have room, so the watermark goes on.
TEST_F(FullDisks, NoWindowExpiresBeforeTheFullPartitionsHaveSealedIt) {
  partition::TableOptions options{.retention = 30s};
  options.lateness = options.idle_advance.emplace(10s);
  form(6, 1, options);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(20s);
  for (const Node& node : nodes) {
    if (std::ranges::count(table->clock, node.machine->runtime().network().self()) == 0)
      node.machine->disk_faults.capacity_bytes = node.machine->volume().used_bytes() + (1 << 20);
  }
  world->run_for(3min);
  ASSERT_GT(watermark(), world->wall_time() - 1min);
  ASSERT_LT(told[view.def->id].final_through, world->wall_time() - 2min);

  for (const Node& node : nodes) node.machine->disk_faults = {};
  expect_finals(view);
}

}  // namespace
}  // namespace millrace::window
