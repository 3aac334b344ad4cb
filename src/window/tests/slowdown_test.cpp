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

// A quiet table's records are read for a tail, and again for their slice.
class QuietTable : public ClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  double scans_of_each_record_over(Duration duration) {
    const auto scanned = [this] {
      return metric("window_records_scanned_total") + metric("window_changes_scanned_total");
    };
    const int64_t before = scanned();
    const size_t saved = records.size();
    feed_for(duration);
    return static_cast<double>(scanned() - before) / static_cast<double>(records.size() - saved);
  }
};

TEST_P(QuietTable, HasEachRecordScannedAtMostThreeTimes) {
  form(5, GetParam());
  const TestView& view = create({.window = {20s, 1s * GetParam()}, .keys = {"district"}});
  create({.window = {1min, 20s}, .keys = {"meter"}});
  subscribe(0, all_views());
  feed_for(20s);
  EXPECT_LT(scans_of_each_record_over(1min), 3);

  const size_t victim = std::max<size_t>(merger_of(view.def), 1);
  nodes[victim].machine->kill();
  feed_for(10s);
  start(victim);
  feed_for(20s);
  EXPECT_LT(scans_of_each_record_over(1min), 3);
  expect_finals(view);
}

INSTANTIATE_TEST_SUITE_P(Slides, QuietTable, testing::Values(1, 5, 10));

// Every round waits for the slowest leader, so the shards drift apart. That must not add to its work.
class SlowMachine : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  // One record in 20 straggles.
  void feed_with_stragglers(Duration duration) {
    for (const Timestamp end = fed_through + duration; fed_through < end; world->run_for(500ms)) {
      std::vector<Record> some;
      for (; fed_through < world->wall_time(); fed_through += 8ms) {
        const bool straggles = world->random().below(20) == 0;
        stragglers += straggles ? 1 : 0;
        const Duration delay = straggles ? 8s + 1ms * world->random().below(10'000) : 0s;
        some.emplace_back(random_record(world->random(), fed_through - delay)).meter = ++meters % 2000;
      }
      write(some, fed_through - 30s);
    }
  }

  Timestamp fed_through = sim::World::kStart;
  int64_t meters = 0;
  int64_t stragglers = 0;
};

TEST_P(SlowMachine, AddsNoScans) {
  const auto costs_at = [](int slowness) {
    return sim::Costs{.cores = 2,
                      .counted = {{"window_records_scanned_total", 20ms * slowness},
                                  {"window_changes_scanned_total", 20ms * slowness},
                                  {"window_cells_merged_total", 2ms * slowness}}};
  };
  costs = costs_at(1);
  costs_of[1] = costs_at(GetParam());
  view_tuning.busy_slice_records /= 1000;
  form(12);
  create({.window = {20s, 5s}, .keys = {"meter"}});
  create({.window = {1min, 10s}, .keys = {"district"}});
  create({.window = {2min, 1min}, .keys = {"tariff"}});
  subscribe(0, all_views());
  feed_with_stragglers(2min);
  EXPECT_LT(metric("window_records_scanned_total"), std::ssize(records) * 11 / 10);
  // Once for the set that seals every 5 s, and once for the others. A shard that lags has its own.
  EXPECT_LT(metric("window_changes_scanned_total"), stragglers * (GetParam() == 1 ? 3 : 4));
  EXPECT_LE(watermark() - told[views[0].def->id].final_through, GetParam() < 4 ? 10s : 45s);
}

// At a quarter of the speed, it has no time to spare.
INSTANTIATE_TEST_SUITE_P(Slowness, SlowMachine, testing::Values(1, 3, 4));

// Every slice has a leader that takes ten times as long as the others, and each has time to spare on average.
class UnevenLeaders : public ClusterTest {
 protected:
  static constexpr Duration kLateness = 30s;
  static constexpr Duration kSlide = 5s;

  void SetUp() override {
    costs = {.cores = 2, .counted = {{"window_records_scanned_total", 70ms}, {"stolen_seconds", 1s}}};
    view_tuning.busy_slice_records /= 1000;
    form(16, 1, {.lateness = kLateness});
    create({.window = {20s, kSlide}, .keys = {"meter"}});
    create({.window = {1min, 10s}, .keys = {"district"}});
    subscribe(0, all_views());
    tasks.emplace().spawn(feed());
    world->run_for(40s);
  }

  void TearDown() override {
    tasks.reset();
    ClusterTest::TearDown();
  }

  Task<> feed() {
    for (TaskScope requests;; co_await sleep(router->runtime(), 500ms)) requests.spawn(send());
  }

  Task<> send() {
    const Timestamp now = world->wall_time();
    std::vector<Record> some;
    for (Duration ago = 500ms; ago > 0s; ago -= 12500us)
      some.emplace_back(random_record(world->random(), now - ago)).meter = ++meters % 2000;
    records.insert(records.end(), some.begin(), some.end());
    feed::Request request = client->begin(table, "north");
    co_await request.write(batch_of(some), feed::Request::kForever);
    try {
      co_await request.finish({feed::Progress::Kind::kStated, now - kLateness});
    } catch (const Error& error) {
      EXPECT_TRUE(error.is(sqlstate::kUnavailable)) << error.message();
    }
  }

  // Simulated workers have no priorities, so on a merger or the subscriber's node this would hold up the
  // finals themselves.
  void slow_one_leader() {
    while (true) {
      const size_t node = 1 + world->random().below(nodes.size() - 1);
      if (!nodes[node].machine->running() || world->elapsed() < spared_until[node]) continue;
      Metrics& metrics = nodes[node].machine->runtime().metrics();
      if (metrics["window_cells_merged_total"] > 0) continue;
      metrics["stolen_seconds"] += 16;
      spared_until[node] = world->elapsed() + 35s;
      return;
    }
  }

  // Returns how late the latest final was.
  Duration run_unevenly_for(Duration duration) {
    Duration latest{};
    for (int second = 0; second < duration / 1s; ++second, world->run_for(1s)) {
      if (second % 5 == 0) slow_one_leader();
      const Timestamp due = told[views[0].def->id].final_through + kSlide + kLateness;
      latest = std::max(latest, world->wall_time() - due);
    }
    return latest;
  }

  std::optional<TaskScope> tasks;
  std::map<size_t, Duration> spared_until;
  int64_t meters = 0;
};

TEST_F(UnevenLeaders, LeaveFinalsOnTime) {
  EXPECT_LE(run_unevenly_for(2min), 2s);
  EXPECT_LT(metric("window_records_scanned_total"), std::ssize(records) * 21 / 20);
  tasks.reset();
  for (const TestView& view : views) expect_finals(view);
}

TEST_F(UnevenLeaders, LetAMovedMergerCatchUpFromWhatTheyHaveScanned) {
  run_unevenly_for(40s);
  nodes[std::max<size_t>(merger_of(views[0].def), 1)].machine->kill();
  // The successor may be among the slow, and the heirs of its partitions have to read their slices again.
  EXPECT_LE(run_unevenly_for(1min), 30s);
  EXPECT_LE(run_unevenly_for(40s), 2s);
  EXPECT_LT(metric("window_records_scanned_total"), std::ssize(records) * 11 / 10);
  tasks.reset();
  for (const TestView& view : views) expect_finals(view);
}

}  // namespace
}  // namespace millrace::window
