// A first final waits only for its own set, and that work goes before all history.
#include "feed/edit.h"
#include "window/merging/protocol.h"
#include "window/merging/suspensions.h"
#include "window/sharing/sharing.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

class FirstFinals : public ClusterTest {
 protected:
  FirstFinals() { costs = {.cores = 2, .job = 1ms}; }

  void TearDown() override {
    crowds.cancel();
    ClusterTest::TearDown();
  }

  // Until `crowds` is cancelled, the workers always have such a job waiting, and so start none that is less
  // urgent.
  void crowd_workers(Priority priority) {
    const auto crowd = [](Runtime& runtime, Priority priority) -> Task<> {
      while (true) co_await offload(runtime, priority, [] {});
    };
    for (const Node& node : nodes) {
      for (int job = 0; job < 32; ++job) crowds.spawn(crowd(node.machine->runtime(), priority));
    }
  }

  void follow_finals() {
    SubscribeRequest request = all_views();
    request.emit = Emit::kFinal;
    subscribe(0, request);
  }

  // How far the watermark has been past the end of a window that had no final yet.
  Duration latest_final_over(Duration duration, const TestView& view) {
    Duration latest{};
    for (const Duration end = world->elapsed() + duration; world->elapsed() < end;) {
      feed_for(500ms, 100);
      const Timestamp due =
          Windows(view.model.window).first_ending_after(told[view.def->id].final_through).end;
      latest = std::max(latest, watermark() - due);
    }
    return latest;
  }

  TaskScope crowds;
};

TEST_F(FirstFinals, OfASmallSetWaitForNoLargeOne) {
  view_tuning.large_cells = 400;
  form();
  const TestView& small = create({.window = {1s, 1s}});
  const TestView& large = create({.window = {10min, 10s}, .keys = {"meter"}});
  follow_finals();
  // No one answer is large.
  for (int64_t meter = 1000; meter < 3000; feed_for(1s)) {
    std::vector<Record> some(50);
    for (Record& record : some) record = {meter++, world->wall_time(), 0, "day", 1};
    write(some, {});
  }
  feed_for(20s);
  crowd_workers(Priority::kRevision);
  EXPECT_LE(latest_final_over(40s, small), 1s);
  EXPECT_GT(watermark() - told[large.def->id].final_through, 20s);
  crowds.cancel();
  feed_for(5s);
  for (const TestView& view : views) expect_finals(view);
}

TEST_F(FirstFinals, OfALargeSetGoBeforeHistory) {
  view_tuning.large_cells = 1;
  form();
  const TestView& large = create({.window = {1min, 5s}, .keys = {"meter"}});
  follow_finals();
  feed_for(30s);
  crowd_workers(Priority::kOverdueMerge);
  EXPECT_LE(latest_final_over(30s, large), 2s);
  expect_finals(large);
}

TEST_F(FirstFinals, OfASetThatReadsAgainGoBeforeHistoryAndNewViews) {
  change_logs.kept_for = 0s;
  form(3, 1, {.allowed_lateness = std::nullopt});
  const TestView& view = create({.window = {1min, 1s}, .keys = {"district"}});
  follow_finals();
  feed_for(90s);
  crowd_workers(Priority::kOverdueMerge);
  create({.window = {1h, 1min}, .keys = {"meter"}});
  feed_for(2s);
  const int64_t rereads = metric("window_stale_rereads_total");
  std::vector<Record> late(20'000, {0, watermark() - 20s, 1, "day", 1});
  for (int64_t meter = 0; Record& record : late) record.meter = meter++;
  write(late, {});
  EXPECT_LE(latest_final_over(20s, view), 2s);
  EXPECT_GT(metric("window_stale_rereads_total"), rereads);
}

TEST_F(FirstFinals, OfASetThatHasLostNoExtremeWaitForNoSearch) {
  form(3, 1, {.allowed_lateness = std::nullopt});
  const ModelView::Term is_ordinary{compare("district", "<", "1000"),
                                    [](const Record& record, TimeRange) { return record.district < 1000; }};
  const TestView& spared = create({.window = {1s, 1s}, .terms = {is_ordinary}});
  const TestView& searching = create({.window = {5min, 1s}, .keys = {"tariff"}});
  follow_finals();
  feed_for(30s);
  const std::array peak{Record{1, watermark() - 5s, 1000, "day", 1'000'000}};
  write(peak, {});
  records.pop_back();
  feed_for(5s);
  crowd_workers(Priority::kPane);
  const Timestamp deleted_at = watermark();
  world->run(feed::edit(*router, table, {batch_of(peak)}, router->runtime().now() + 50s));
  EXPECT_LE(latest_final_over(20s, spared), 2s);
  EXPECT_LE(told[searching.def->id].final_through, deleted_at);
  crowds.cancel();
  feed_for(5s);
  EXPECT_EQ(metric("window_cells_read_again_total"), 1);
  EXPECT_EQ(metric("window_stale_rereads_total"), 0);
  std::erase_if(told[searching.def->id].windows,
                [&](const auto& window) { return window.first <= deleted_at; });
  expect_finals(searching, deleted_at);
  expect_finals(spared);
}

TEST_F(FirstFinals, OfAResumedSetGoBeforeHistoryAndNewViews) {
  form();
  const TestView& view = create({.window = {10s, 5s}, .keys = {"district"}});
  follow_finals();
  feed_for(30s);
  const PaneSetId set = unshared(compile(view.def, *table))->id;
  const auto count = static_cast<uint32_t>(router->table(table->id)->shards.size());
  for (int second = 0; second < 40; ++second, feed_for(1s)) {
    for (uint32_t shard = 0; shard < count; ++shard) {
      world->run(partition::ask_role(*router, table->id, partition::shard_group(shard), 1s, 2s, [&] {
        return ShedLoad{{table->id, Shard{shard, count}}, true, {set}};
      }));
    }
  }
  ASSERT_GT(watermark() - told[view.def->id].final_through, 30s);
  crowd_workers(Priority::kOverdueMerge);
  create({.window = {1h, 1min}, .keys = {"meter"}});
  feed_for(Suspensions::kLease + 2s);
  EXPECT_LE(latest_final_over(10s, view), 2s);
  expect_finals(view);
}

}  // namespace
}  // namespace millrace::window
