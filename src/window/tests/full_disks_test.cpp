#include <gtest/gtest-spi.h>

#include "partition/clock/client.h"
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
  // With a reserve, they would go on sealing.
  for (size_t node = 0; node < nodes.size(); ++node) {
    nodes[node].machine->kill();
    nodes[node].machine->volume().remove("reserve");
    nodes[node].machine->disk_faults.unwritable_prefix = "reserve";
    start(node);
  }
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

TEST_F(FullDisks, ARestatementEndsThoughDisksFillOnceItIsTaken) {
  form(6);
  create({.window = {10s, 10s}});
  feed_for(60s);
  const Timestamp time = watermark() - 15s;
  std::vector<Record> late;
  for (int64_t meter = 1000; meter < 1100; ++meter) late.push_back({meter, time});
  write(late, {});
  std::vector<size_t> others;
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (std::ranges::count(table->clock, nodes[node].machine->address()) == 0) others.push_back(node);
  }
  for (const size_t node : others) nodes[node].machine->kill();
  world->run_for(10s);
  EXPECT_THROW(world->run(partition::restate(*router, table->id, {time, time + 1s})), Error);
  for (const Node& node : nodes)
    node.machine->disk_faults.capacity_bytes = node.machine->volume().used_bytes() + (200 << 20);
  world->run_for(5s);
  for (const size_t node : others) start(node);
  world->run_for(2min);
  const partition::ClockState marks = world->run(partition::read_clock(*router, table->id)).marks;
  EXPECT_EQ(marks.restatements_done(), marks.restatements_issued());
}

}  // namespace
}  // namespace millrace::window
