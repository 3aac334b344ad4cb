// Many views read old time at once, for subscribers on different nodes.
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kBegin = floor_to(sim::World::kStart - 48h, 1h);
constexpr Timestamp kEnd = kBegin + 2h;

class SharedReads : public ClusterTest {
 protected:
  // The mergers hold no pane of that time, since the views come long after it.
  void follow_old_time(size_t count, const std::vector<std::string>& keys,
                       size_t memory_bytes = size_t{256} << 20) {
    form(3, 1, {.allowed_lateness = std::nullopt}, memory_bytes);
    write(batch({kBegin, kEnd}, 4000), kEnd + 24h);
    const WindowSpec windows[] = {{1min, 1min},   {5min, 1min}, {7min, 7min},
                                  {15min, 15min}, {1h, 1h},     {1h, 10min}};
    for (size_t i = 0; i < count; ++i) {
      const auto least = static_cast<int64_t>(i);
      create({.window = windows[i % std::size(windows)],
              .terms = {{compare("meter", ">=", std::to_string(least)),
                         [least](const Record& record, TimeRange) { return record.meter >= least; }}},
              .keys = keys,
              .restate_within = 72h});
    }
    world->run_for(5s);
    scanned();
    for (size_t node = 0; node < nodes.size(); ++node) {
      SubscribeRequest request{.emit = Emit::kFinal, .from = kBegin};
      for (size_t i = node * count / nodes.size(); i < (node + 1) * count / nodes.size(); ++i)
        request.views.push_back(views[i].def);
      if (!request.views.empty()) subscribe(node, request);
    }
    world->run_for(1min);
  }

  std::vector<Record> batch(TimeRange time, int64_t count) {
    std::vector<Record> some;
    some.reserve(count);
    for (int64_t i = 0; i < count; ++i)
      some.push_back(
          {i % meters, time.begin + (time.end - time.begin) / count * i + ++written * 1us, 1, "day", i});
    return some;
  }

  // Since the last call.
  int64_t scanned() {
    return -std::exchange(last_scanned, metric("window_records_scanned_total")) + last_scanned;
  }

  void expect_all_right() {
    for (const TestView& view : views)
      ASSERT_EQ(told[view.def->id].closed(), view.model.results(records, {kBegin + 1us, kEnd + 2h}))
          << view.def->name;
  }

  int64_t meters = 100;
  int64_t written = 0;
  int64_t last_scanned = 0;
};

TEST_F(SharedReads, HistoryAndALateBatchEachTakeAboutOneScan) {
  follow_old_time(36, {"district"});
  expect_all_right();
  EXPECT_LT(scanned(), std::ssize(records) * 3 / 2);
  write(batch({kBegin, kEnd}, 4000), {});
  world->run_for(1min);
  expect_all_right();
  EXPECT_LT(scanned(), std::ssize(records) * 3 / 2);
}

TEST_F(SharedReads, ScatteredChangesAreOneReadThatSkipsTheTimeBetween) {
  follow_old_time(1, {"district"});
  scanned();
  const int64_t reads = metric("window_history_reads_total");
  std::vector<Record> late;
  for (Timestamp time = kBegin; time < kEnd; time += 10min) late.push_back({50, time + 1s, 2, "day", 1});
  write(late, {});
  world->run_for(1min);
  expect_all_right();
  EXPECT_EQ(metric("window_history_reads_total") - reads, 1);
  EXPECT_LT(scanned(), std::ssize(records) / 5);
}

TEST_F(SharedReads, ViewsThatDoNotFitTogetherTakeTurns) {
  meters = 4000;
  follow_old_time(36, {"meter"}, size_t{12} << 20);
  expect_all_right();
  EXPECT_GT(metric("window_readers_crowded_total"), 0);
}

TEST_F(SharedReads, ALeaderFailsAmidTheirSteps) {
  follow_old_time(12, {"district"});
  const int64_t steps = metric("window_read_steps_total");
  world->conditions = {.latency_max = 5ms, .job_delay_max = 20ms};
  write(batch({kBegin, kEnd}, 4000), {});
  ASSERT_TRUE(world->run_until([&] { return metric("window_read_steps_total") > steps + 2; }, 1min));
  nodes[0].machine->pause();
  world->run_for(10s);
  nodes[0].machine->resume();
  world->run_for(2min);
  expect_all_right();
}

TEST_F(SharedReads, AViewWithoutPanesSaysHowLateItsSubscribersAre) {
  form();
  const TestView& view = create(
      {.window = {10s, 100ms},
       .terms = {{expr::call(">", {col("ts"), col("window_start")}),
                  [](const Record& record, TimeRange window) { return record.time > window.begin; }}}});
  subscribe(1, {.views = {view.def}, .emit = Emit::kFinal});
  const auto status = [&] { return world->run(nodes[2].windows->status()).at(0); };
  feed_for(20s);
  EXPECT_LT(status().finals_behind.value(), 2s);
  world->conditions.job_delay_max = 100ms;
  feed_for(30s);
  const ViewStatus late = status();
  EXPECT_GT(late.finals_behind.value(), 2s);
  EXPECT_LT(late.final_through, watermark() - 2s);
}

}  // namespace
}  // namespace millrace::window
