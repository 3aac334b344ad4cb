// After a slowdown, a cluster goes back to the work that it did before.
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

// Whether any node is slowed. False is the control.
class Slowdown : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  // However long a write takes, the next makes up for it.
  double scans_of_each_record_over(Duration duration) {
    const int64_t scanned = metric("window_records_scanned_total");
    const size_t saved = records.size();
    for (const Timestamp end = fed_through + duration; fed_through < end; world->run_for(500ms)) {
      std::vector<Record> some;
      for (; fed_through < world->wall_time(); fed_through += 8ms)
        some.emplace_back(random_record(world->random(), fed_through)).meter = ++meters % 2000;
      write(some, fed_through - 30s);
    }
    return static_cast<double>(metric("window_records_scanned_total") - scanned) /
           static_cast<double>(records.size() - saved);
  }

  Timestamp fed_through = sim::World::kStart;
  int64_t meters = 0;
};

TEST_P(Slowdown, LeavesNoWorkBehind) {
  // A record stands for thousands, so that the nodes have little time to spare.
  costs = {.cores = 2,
           .counted = {{"window_records_scanned_total", 12ms},
                       {"window_cells_merged_total", 5ms},
                       {"stolen_seconds", 1s}}};
  view_tuning.busy_slice_records /= 1000;
  form(12);
  const TestView& view = create({.window = {20s, 5s}, .keys = {"meter"}});
  subscribe(0, all_views());
  scans_of_each_record_over(50s);
  const auto any_machine = [&]() -> sim::Machine& { return *nodes[1 + world->random().below(11)].machine; };
  for (int step = 0; GetParam() && step < 4; ++step, scans_of_each_record_over(10s)) {
    for (int slowed = 0; slowed < 4; ++slowed) any_machine().runtime().metrics()["stolen_seconds"] += 8;
    sim::Machine& deposed = any_machine();
    deposed.pause();
    world->schedule(3s, [&deposed] { deposed.resume(); });
  }
  EXPECT_LT(scans_of_each_record_over(100s), 1.75);
  EXPECT_LT(scans_of_each_record_over(30s), 1.15);
  expect_finals(view);
}

INSTANTIATE_TEST_SUITE_P(Slowed, Slowdown, testing::Bool());

}  // namespace
}  // namespace millrace::window
