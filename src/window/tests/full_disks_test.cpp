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

}  // namespace
}  // namespace millrace::window
