// After a slowdown, a cluster goes back to the work that it did before.
#include "window/merging/protocol.h"
#include "window/sharing/sharing.h"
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

  void form_with_slow_machine() {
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
    create({.window = {20s, kSlide}, .keys = {"meter"}});
    create({.window = {1min, 10s}, .keys = {"district"}});
    create({.window = {2min, 1min}, .keys = {"tariff"}});
    subscribe(0, all_views());
  }

  // How far the watermark has been past the end of a window that had no final yet.
  Duration latest_final_over(Duration duration) {
    Duration latest{};
    for (const Timestamp end = fed_through + duration; fed_through < end;) {
      feed_with_stragglers(500ms);
      const Timestamp through = std::max(told[views[0].def->id].final_through, sim::World::kStart);
      latest = std::max(latest, watermark() - through - kSlide);
    }
    return latest;
  }

  static constexpr Duration kSlide = 5s;
  Timestamp fed_through = sim::World::kStart;
  int64_t meters = 0;
  int64_t stragglers = 0;
};

TEST_P(SlowMachine, AddsNoScans) {
  form_with_slow_machine();
  feed_with_stragglers(2min);
  EXPECT_LT(metric("window_records_scanned_total"), std::ssize(records) * 11 / 10);
  // Once for the set that seals every 5 s, and once for the others. A shard that lags has its own.
  EXPECT_LT(metric("window_changes_scanned_total"), stragglers * (GetParam() == 1 ? 3 : 4));
  // No order of work keeps the slowest on time, but its debt must not grow faster than its work explains.
  EXPECT_LE(watermark() - told[views[0].def->id].final_through - kSlide, GetParam() < 4 ? 5s : 40s);
  // However far behind it is, the others have caught up 30 s after they take over its roles.
  nodes[1].machine->kill();
  feed_with_stragglers(30s);
  EXPECT_LE(latest_final_over(30s), 5s);
}

// These nodes have no balancer, which would take the roles of one that is over two thirds busy.
TEST_P(SlowMachine, LeavesFinalsOnTimeWhileItHasTimeToSpareOrOnceItHasLostItsRoles) {
  form_with_slow_machine();
  EXPECT_LE(latest_final_over(30s), 5s);
  if (GetParam() > 2) nodes[1].machine->kill();
  EXPECT_LE(latest_final_over(90s), 5s);
}

// At a quarter of the speed, it has a fifth more work than time.
INSTANTIATE_TEST_SUITE_P(Slowness, SlowMachine, testing::Values(1, 2, 3, 4));

// With 16 nodes, each of these sets lives on one shard.
class ScatteredSets : public SlowMachine {};

TEST_F(ScatteredSets, ShareTheScansOfTheirRestatements) {
  view_tuning.busy_slice_records /= 1000;
  form(16, 1, {.allowed_lateness = std::nullopt});
  for (const char* key : {"meter", "district", "tariff"}) {
    for (const Duration size : {10s, 60s}) create({.window = {size, 10s}, .keys = {key}});
  }
  subscribe(0, all_views());
  feed_with_stragglers(60s);
  const int64_t scanned = metric("window_changes_scanned_total");
  const int64_t straggled = stragglers;
  int64_t late = 0;
  for (int second = 0; second < 40; ++second) {
    std::vector<Record> some;
    for (; some.size() < 50; ++late)
      some.emplace_back(random_record(world->random(), fed_through - 45s)).meter = 2000 + late;
    write(some, std::nullopt);
    feed_with_stragglers(1s);
  }
  EXPECT_LT(metric("window_changes_scanned_total") - scanned, (late + stragglers - straggled) * 3 / 2);
  world->run_for(40s);
  for (const TestView& view : views) expect_finals(view);
}

TEST_F(ScatteredSets, ShareTheirScansAlsoAfterAMergerIsLostAndWritesHaveWaited) {
  view_tuning.busy_slice_records /= 1000;
  form(16);
  for (const char* key : {"meter", "district", "tariff"}) {
    for (const Duration size : {10s, 60s}) create({.window = {size, 10s}, .keys = {key}});
  }
  subscribe(0, all_views());
  feed_with_stragglers(50s);
  const auto scanned = [this] {
    return std::array{metric("window_records_scanned_total"), std::ssize(records),
                      metric("window_changes_scanned_total"), stragglers};
  };
  const auto before = scanned();
  nodes[std::max<size_t>(merger_of(views[0].def), 1)].machine->kill();
  // One meter's backlog, which makes one entry.
  std::vector<Record> waited;
  for (Duration ago = 20s; ago > 10s; ago -= 2ms, ++stragglers)
    waited.emplace_back(random_record(world->random(), fed_through - ago)).meter = 2000;
  write(waited, std::nullopt);
  feed_with_stragglers(40s);
  const auto after = scanned();
  EXPECT_LT(after[0] - before[0], (after[1] - before[1] - std::ssize(waited)) * 11 / 10);
  EXPECT_LT(after[2] - before[2], (after[3] - before[3]) * 5 / 2);
  for (const TestView& view : views) expect_finals(view);
}

TEST_F(ScatteredSets, KeepTheirOpenPanesWhileSuspended) {
  view_tuning.busy_slice_records /= 1000;
  costs = {.cores = 2, .counted = {{"window_records_scanned_total", 20ms}}};
  change_logs.kept_for = 20s;
  form(16);
  for (const char* key : {"meter", "district", "tariff"}) create({.window = {20s, 10s}, .keys = {key}});
  for (const char* key : {"meter", "district"}) create({.window = {20s, 10s}, .keys = {key, "tariff"}});
  create({.window = {20s, 10s}, .keys = {"meter", "district"}});
  create({.window = {20s, 10s}});
  subscribe(0, all_views());
  feed_with_stragglers(50s);
  std::set<PaneSetId> sets;
  for (const TestView& view : views | std::views::drop(1))
    sets.insert(unshared(compile(view.def, *table))->id);
  const auto count = static_cast<uint32_t>(router->table(table->id)->shards.size());
  const auto suspend = [&](uint32_t shard) -> Task<> {
    for (;; co_await sleep(router->runtime(), 1s)) {
      std::ignore = co_await partition::ask_role(
          *router, table->id, partition::shard_group(shard), 1s, 2s,
          [&] { return ShedLoad{{table->id, Shard{shard, count}}, true, sets}; });
    }
  };
  const auto before = std::pair(metric("window_records_scanned_total"), std::ssize(records));
  {
    TaskScope tasks;
    for (uint32_t shard = 0; shard < count; ++shard) tasks.spawn(suspend(shard));
    feed_with_stragglers(20s);
  }
  feed_with_stragglers(50s);
  EXPECT_LT(metric("window_records_scanned_total") - before.first,
            (std::ssize(records) - before.second) * 3 / 2);
  for (const TestView& view : views) expect_finals(view);
}

// The leaders that take over in the same failure would have to scan each slice that it lacks.
class Successor : public SlowMachine {};

TEST_P(Successor, GoesOnFromTheLastSliceThatItsMergerHad) {
  view_tuning.busy_slice_records /= 1000;
  form(5, 1, {.lateness = 30s});
  const TestView& view = create({.window = {20s, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_with_stragglers(50s + 1s * GetParam());
  const auto slices_merged_in = [this](Duration duration) {
    const int64_t before = metric("window_slices_merged_total");
    feed_with_stragglers(duration);
    return metric("window_slices_merged_total") - before;
  };
  const int64_t usual = slices_merged_in(20s);
  const auto is_merger = [](const Node& node) {
    return node.machine->runtime().metrics()["window_slices_merged_total"] > 0;
  };
  const auto victim = std::ranges::find_if(nodes.begin() + 1, nodes.end(), is_merger);
  ASSERT_NE(victim, nodes.end());
  victim->machine->kill();
  // Followers ask for copies every few seconds.
  EXPECT_LE(slices_merged_in(20s), usual + 1);
  expect_finals(view);
}

INSTANTIATE_TEST_SUITE_P(Seconds, Successor, testing::Values(0, 3, 5, 8));

// Two feeds work off a backlog of minutes, at unlike speeds and faster than the leaders can scan.
class Backlog : public ClusterTest {
 protected:
  static constexpr Duration kLateness = 30s;
  static constexpr Timestamp kBegin = sim::World::kStart - 4min;

  struct Feed {
    std::string name;
    Duration step;  // Of event time, twice a second.
    Timestamp through;
  };

  Task<> feed() {
    for (TaskScope requests;; co_await sleep(router->runtime(), 500ms)) {
      for (Feed& one : feeds) requests.spawn(send(one));
    }
  }

  Task<> send(Feed& one) {
    const Timestamp end = std::min(one.through + one.step, world->wall_time());
    std::vector<Record> some;
    for (; one.through < end; one.through += 25ms)
      some.emplace_back(random_record(world->random(), one.through)).meter = ++meters % 2000;
    records.insert(records.end(), some.begin(), some.end());
    feed::Request request = client->begin(table, one.name);
    co_await request.write(batch_of(some), feed::Request::kForever);
    co_await request.finish({feed::Progress::Kind::kStated, end - kLateness});
  }

  std::array<Feed, 2> feeds{{{"north", 4s, kBegin}, {"south", 2500ms, kBegin + 1ms}}};
  int64_t meters = 0;
};

TEST_F(Backlog, IsScannedLittleMoreThanOnce) {
  costs = {.cores = 2, .counted = {{"window_records_scanned_total", 30ms}}};
  costs_of[1] = {.cores = 2, .counted = {{"window_records_scanned_total", 60ms}}};
  view_tuning.busy_slice_records /= 1000;
  change_logs.open_rows_max = 2;
  form(12, 1, {.lateness = kLateness});
  create({.window = {20s, 5s}, .keys = {"meter"}});
  create({.window = {1min, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  {
    TaskScope tasks;
    tasks.spawn(feed());
    // The slowest leader needs 160 s if it scans each record once, and this long if it scans a quarter more.
    world->run_for(4min);
    EXPECT_LE(watermark() - told[views[0].def->id].final_through, 10s);
  }
  EXPECT_LT(metric("window_records_scanned_total"), std::ssize(records) * 5 / 4);
  for (const TestView& view : views) expect_finals(view);
}

// Every slice has a leader that takes ten times as long as the others, and each has time to spare on average.
class UnevenLeaders : public ClusterTest {
 protected:
  static constexpr Duration kLateness = 30s;
  static constexpr Duration kSlide = 5s;
  static constexpr Duration kStall = 16s;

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
      metrics["stolen_seconds"] += kStall / 1s;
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
  const size_t victim = std::max<size_t>(merger_of(views[0].def), 1);
  // Its successor is spared as the other mergers are.
  for (const partition::ShardDef& shard : table->shards) {
    if (std::ranges::count(shard.replicas, nodes[victim].machine->address()) == 0) continue;
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (std::ranges::count(shard.replicas, nodes[node].machine->address()) > 0) spared_until[node] = 1h;
    }
  }
  run_unevenly_for(40s);
  nodes[victim].machine->kill();
  EXPECT_LE(run_unevenly_for(1min), 5s);
  EXPECT_LE(run_unevenly_for(40s), 2s);
  EXPECT_LT(metric("window_records_scanned_total"), std::ssize(records) * 101 / 100);
  tasks.reset();
  for (const TestView& view : views) expect_finals(view);
}

TEST_F(UnevenLeaders, LetAMovedMergerCatchUpEvenIfItIsAmongTheSlow) {
  run_unevenly_for(40s);
  nodes[std::max<size_t>(merger_of(views[0].def), 1)].machine->kill();
  // While the successor's own workers stand still, it can merge nothing.
  EXPECT_LE(run_unevenly_for(1min), kStall + 5s);
  EXPECT_LE(run_unevenly_for(40s), 2s);
  EXPECT_LT(metric("window_records_scanned_total"), std::ssize(records) * 11 / 10);
  tasks.reset();
  for (const TestView& view : views) expect_finals(view);
}

}  // namespace
}  // namespace millrace::window
