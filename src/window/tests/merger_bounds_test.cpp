// What a merger with little memory refuses to take on.
#include "feed/edit.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kHour = sim::World::kStart - 3h;
constexpr size_t kSmallNodeBytes = size_t{32} << 20;

using MergerBounds = ClusterTest;

// Such a node allows a filter of 1,024 values.
TEST_F(MergerBounds, MoreLostCellsThanAFilterCanListAreReadWithTheirStretch) {
  form(3, 1, {.allowed_lateness = std::nullopt}, kSmallNodeBytes);
  const TestView& view = create({.window = {1min, 10s}, .keys = {"meter"}});
  write({}, kHour);
  std::vector<Record> peaks(9000);
  for (int64_t meter = 0; Record& record : peaks) record = {meter++, kHour + 1s, 0, "day", 9};
  std::vector<Record> others = peaks;
  for (Record& record : others) record = {record.meter, kHour + 2s, 0, "day", 1};
  write(others, {});
  write(peaks, kHour + 10s);
  world->run_for(15s);
  const auto cells_read_to_delete = [&](size_t count) {
    const int64_t before = metric("window_cells_read_again_total");
    const feed::Edits edits{batch_of(std::span(records).last(count))};
    world->run(feed::edit(*router, table, edits, router->runtime().now() + 50s));
    records.resize(records.size() - count);
    world->run_for(15s);
    const TimeRange ends{kHour + 10s, kHour + 11s};
    EXPECT_TRUE(lines_of(read(0, {view.def, ends}).at(0).rows) ==
                view.model.results(records, ends)[ends.begin]);
    return metric("window_cells_read_again_total") - before;
  };
  EXPECT_EQ(cells_read_to_delete(900), 900);
  EXPECT_EQ(cells_read_to_delete(8000), 0);
}

// A search for each of the stretches would be more than such a node can compile.
TEST_F(MergerBounds, CellsThatAFaultyMeterTakesFromManyStretchesShareSearches) {
  form(3, 1, {.allowed_lateness = std::nullopt}, kSmallNodeBytes);
  constexpr int kStretches = 1500;
  const TestView& view = create({.window = {1s * 2 * kStretches, 1s}, .keys = {"district"}});
  write({}, kHour);
  std::vector<Record> others;
  std::vector<Record> peaks;
  // Every third is left out, so that the stretches do not all touch.
  for (int second = 0; peaks.size() < kStretches; second += second % 3 == 0 ? 1 : 2) {
    others.push_back({1, kHour + 1s * second, 0, "day", 1});
    peaks.push_back({2, kHour + 1s * second, 0, "day", 9});
  }
  const Timestamp end = peaks.back().time + 1s;
  write(others, {});
  write(peaks, end);
  world->run_for(60s);
  world->run(feed::edit(*router, table, {batch_of(peaks)}, router->runtime().now() + 50s));
  records = others;
  world->run_for(30s);
  EXPECT_EQ(metric("window_cells_read_again_total"), kStretches);
  EXPECT_EQ(metric("window_stale_rereads_total"), 0);
  const TimeRange ends{end, end + 1s};
  EXPECT_EQ(lines_of(read(0, {view.def, ends}).at(0).rows), view.model.results(records, ends)[ends.begin]);
}

TEST_F(MergerBounds, ASmallSuccessorKeepsTheSealedPanesPacked) {
  memory_of = {{0, kSmallNodeBytes}, {2, kSmallNodeBytes}};
  form();
  for (const auto& [size, tariff] : {std::pair(10s, "day"), {120s, "night"}})
    create({.window = {size, 10s}, .terms = {{compare("tariff", "=", tariff)}}, .keys = {"district"}});
  for (Timestamp time = kHour; time < kHour + 150s; time += 10s, world->run_for(1s)) {
    std::vector<Record> some(10'000);
    for (int32_t meter = 0; meter < 10'000; ++meter) some[meter] = {meter, time, meter, "day", 1};
    write(some, time + 10s);
  }
  world->run_for(20s);
  ASSERT_EQ(merger_of(views[0].def), 1);
  nodes[1].machine->kill();
  world->run_for(30s);
  EXPECT_EQ(metric("window_pane_sets_suspended_total"), 0);
  const std::vector<ViewStatus> statuses = world->run(nodes[0].windows->status());
  EXPECT_EQ(statuses.at(0).pane_set, statuses.at(1).pane_set);
  EXPECT_GT(statuses[0].memory_bytes, 0);
  EXPECT_LT(statuses[0].memory_bytes + statuses[1].memory_bytes, 12 * 15 * 10'000);
}

// Otherwise each late record would have its windows recomputed, which takes such memory again.
TEST_F(MergerBounds, HistoryOutlastsWorkThatTakesHalfOfTheMemory) {
  form(3, 1, {}, kSmallNodeBytes);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  const ModelView::Term by_window{compare("window_start", ">", "2000-01-01"), [](auto...) { return true; }};
  const TestView& recomputed = create({.window = {10s, 10s}, .terms = {by_window}, .keys = {"meter"}});
  write({}, kHour);
  world->run_for(5s);
  subscribe(merger_of(view.def), all_views());
  world->conditions.job_delay_max = 300ms;
  for (Timestamp time = kHour; time < kHour + 120s; time += 10s, world->run_for(1s)) {
    std::vector<Record> some(time >= kHour + 60s && time <= kHour + 70s ? 90'000 : 1);
    for (int64_t meter = 0; Record& record : some) record = {meter++, time, 0, "day", 1};
    write(some, time + 10s);
  }
  world->run_for(60s);
  expect_finals(recomputed);

  const int64_t recomputations = metric("window_recomputations_total");
  EXPECT_EQ(read(0, {view.def, {kHour + 10s, kHour + 11s}}).size(), 1);
  EXPECT_EQ(metric("window_recomputations_total"), recomputations);
}

}  // namespace
}  // namespace millrace::window
