// What it takes for a roll-up to follow late records, and for a reader to get a few of its groups.
#include "feed/edit.h"
#include "partition/clock/client.h"
#include "window/definition/demands.h"
#include "window/read/records.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kHour = sim::World::kStart - 3h;

class RollupChanges : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  // In each of three windows of ten seconds.
  void form_with_meters(int64_t meters) {
    form(3, 1, {.allowed_lateness = std::nullopt});
    for (const Duration time : {1s, 11s, 21s}) {
      std::vector<Record> all;
      all.reserve(meters);
      for (int64_t meter = 0; meter < meters; ++meter)
        all.push_back({2 * meter, kHour + time, static_cast<int32_t>(meter % 5), "day", meter});
      write(all, {});
    }
    write({}, kHour + 1h);
  }

  const TestView& create_rollup(ModelView model) {
    const TestView& view = create(std::move(model));
    or_throw(world->run(
        catalog->change(catalog::CreateTable{define_saved_windows(*table, *view.def, {view.def->id}, 0)})));
    world->run(announce_views(*router, *catalog->state(), table->id));
    return view;
  }

  void await_saving() {
    world->run(partition::await_restatement(*router, table->id));
    for (int second = 0;; ++second, world->run_for(1s)) {
      ASSERT_LT(second, 300);
      const partition::ClockState marks = world->run(partition::read_clock(*router, table->id)).marks;
      const auto is_behind = [&](const partition::RollupMark& rollup) {
        return rollup.needs_records &&
               (rollup.saved.restated < marks.restatements_done() || rollup.saved.through < marks.seal());
      };
      if (std::ranges::none_of(marks.rollups.all(), is_behind)) return;
    }
  }

  void expect_right(const TestView& view) {
    std::map<Timestamp, Lines> found;
    for (const WindowResult& result : read(0, {.view = view.def, .finals_only = true})) {
      found[result.window.end] = lines_of(result.rows);
      EXPECT_TRUE(view.model.top || std::ranges::is_sorted(order_of(result.keys)));
    }
    EXPECT_TRUE(found == view.model.results(records, {.end = watermark() + 1us})) << view.def->name;
  }

  // Deletes it without a replacement.
  void correct(size_t index, std::optional<Record> replacement) {
    feed::Edits edits{batch_of({&records[index], 1})};
    if (replacement) edits.replacements = batch_of({&*replacement, 1});
    using enum feed::EditOutcome;
    for (auto outcome = kUnknown; outcome != kApplied && outcome != kStale;)
      outcome = world->run(feed::edit(*router, table, edits, router->runtime().now() + 20s)).outcomes.at(0);
    records.erase(records.begin() + static_cast<std::ptrdiff_t>(index));
    if (replacement) records.push_back(*replacement);
  }

  struct Cost {
    int64_t rows_saved;
    int64_t records_scanned;
  };

  Cost cost_of(const std::vector<Record>& late) {
    const Cost before{metric("window_rows_saved_total"), metric("window_records_scanned_total")};
    write(late, {});
    await_saving();
    return {metric("window_rows_saved_total") - before.rows_saved,
            metric("window_records_scanned_total") - before.records_scanned};
  }
};

TEST_F(RollupChanges, ALateRecordCostsOneRowAndNoScan) {
  form_with_meters(40'000);
  const TestView& view = create_rollup({.window = {10s, 10s}, .keys = {"meter"}});
  await_saving();
  // Odd meters are new groups.
  for (Duration time = 12s; const int64_t meter : {40'000, -1, 40'000, 32'767, 90'001, 2, 32'768, -1}) {
    const Cost cost = cost_of({{meter, kHour + (time += 1ms), 0, "day", 7}});
    EXPECT_LE(cost.rows_saved, 7);
    EXPECT_EQ(cost.records_scanned, 0);
  }
  EXPECT_EQ(cost_of({{4, kHour + 2s}}).rows_saved, 1);
  const int64_t scanned = metric("window_records_scanned_total");
  expect_right(view);
  EXPECT_EQ(metric("window_records_scanned_total"), scanned);
}

// The nodes' memory allows a filter of 1,024 values.
TEST_F(RollupChanges, MoreGroupsThanAFilterCanListAreNotPatched) {
  for (const size_t node : {0, 1, 2}) memory_of[node] = size_t{32} << 20;
  form_with_meters(40'000);
  const TestView& view = create_rollup({.window = {10s, 10s}, .keys = {"meter"}});
  await_saving();
  const auto rows_saved_for = [&](int64_t groups, Timestamp time) {
    std::vector<Record> late(groups);
    for (int64_t meter = 0; Record& record : late) record = {2 * meter++, time};
    return cost_of(late).rows_saved;
  };
  EXPECT_LT(rows_saved_for(1000, kHour + 2s), 40'000);
  EXPECT_GE(rows_saved_for(1100, kHour + 12s), 40'000);
  expect_right(view);
}

TEST_F(RollupChanges, AWindowThatChangesWhileItIsFirstSavedComesFromTheMergersAgain) {
  form(3, 1, {.allowed_lateness = std::nullopt});
  const TestView& view = create_rollup({.window = {10s, 10s}, .keys = {"district"}});
  write({}, kHour);
  world->run_for(5s);
  for (int64_t step = 0; step < 600; ++step, world->run_for(10ms)) {
    const Timestamp start = kHour + step / 200 * 10s;
    write(std::vector<Record>{{step, start + 1s, static_cast<int32_t>(step % 2), "day", step}},
          step % 200 < 20 ? start : start + 10s);
  }
  await_saving();
  expect_right(view);
  EXPECT_EQ(metric("window_groups_read_again_total"), 0);
}

TEST_F(RollupChanges, OnlyAGroupThatHavingLeftOutIsReadAgain) {
  form_with_meters(40'000);
  const TestView& view = create_rollup({.window = {10s, 10s}, .keys = {"meter"}, .skipped = 1});
  await_saving();
  const Cost cost = cost_of({{500, kHour + 12s}});
  EXPECT_EQ(cost.rows_saved, 1);
  EXPECT_LT(cost.records_scanned, 100);
  expect_right(view);
}

TEST_F(RollupChanges, ACorrectionNeedsAScanOnlyIfItTakesAGroupsExtreme) {
  form_with_meters(100);
  const TestView& view = create_rollup({.window = {10s, 10s}, .keys = {"district"}});
  await_saving();
  const int64_t scanned = metric("window_records_scanned_total");
  Record moved = records[0];
  moved.district = 3;
  correct(0, moved);
  await_saving();
  expect_right(view);
  EXPECT_EQ(metric("window_records_scanned_total"), scanned);

  ASSERT_EQ(records[98].load, 99);
  correct(98, {});
  await_saving();
  expect_right(view);
  EXPECT_EQ(metric("window_groups_read_again_total"), 1);
}

TEST_F(RollupChanges, DeletionsCanEmptyAWindowAndARecordFillItAgain) {
  form_with_meters(2);
  create_rollup({.window = {10s, 10s}});
  create_rollup({.window = {10s, 10s}, .keys = {"meter"}, .top = ModelView::Best{1, Top::Ties::kByKeys}});
  await_saving();
  correct(0, {});
  correct(0, {});
  await_saving();
  for (const TestView& view : views) expect_right(view);
  cost_of({{7, kHour + 2s}});
  for (const TestView& view : views) expect_right(view);
}

TEST_F(RollupChanges, AGroupThatNeverRestsIsNotReadAgainForEver) {
  form_with_meters(100);
  const TestView& view = create_rollup({.window = {10s, 10s}, .keys = {"district"}});
  Timestamp time = kHour + 2s;
  const auto keep_writing = [&] {
    for (int i = 0; i < 2000; ++i, world->run_for(5ms))
      write(std::vector<Record>{{1, time += 1us, 0, "day", 1}}, {});
  };
  keep_writing();
  const int64_t scanned = metric("window_records_scanned_total");
  EXPECT_GT(metric("window_groups_read_again_total"), 0);
  keep_writing();
  await_saving();
  EXPECT_EQ(metric("window_records_scanned_total"), scanned);
  expect_right(view);
}

TEST_F(RollupChanges, AReaderOfSomeGroupsNeitherScansNorGetsTheOthers) {
  form_with_meters(40'000);
  create({.window = {10s, 10s}, .keys = {"meter"}});
  create_rollup({.window = {10s, 10s}, .keys = {"meter"}});
  await_saving();
  cost_of({{70'000, kHour + 12s, 0, "day", 5}});
  const expr::Expr term = expr::call("=", {expr::column(0, expr::kBigint), expr::literal("70000")});
  for (const TestView& view : views) {
    const int64_t scanned = metric("window_records_scanned_total");
    Lines found;
    for (const WindowResult& result : read(1, {.view = view.def, .terms = {term}}))
      std::ranges::copy(lines_of(result.rows), std::back_inserter(found));
    EXPECT_EQ(found, (Lines{"70000|1|35000|35000|", "70000|2|35005|35000|", "70000|1|35000|35000|"}));
    EXPECT_LT(metric("window_records_scanned_total") - scanned, 100);
  }
}

TEST_P(RollupChanges, EachChangeCountsOnceThoughNodesKeepDying) {
  form(3, GetParam(), {.allowed_lateness = std::nullopt});
  sim::Random& random = world->random();
  const auto write_some = [&](size_t count) {
    std::vector<Record> some;
    while (some.size() < count)
      some.push_back(random_record(random, kHour + Duration(random.below(40'000'000))));
    write(some, kHour + 1h);
  };
  write_some(300);
  create_rollup({.window = {20s, 10s}, .keys = {"meter", "tariff"}});
  create_rollup({.window = {10s, 10s}});
  for (int i = 0; i < 3; ++i) create_rollup(random_view(random));
  for (int round = 0; round < 8; ++round) {
    const size_t victim = random.below(nodes.size());
    const uint64_t dies_at = random.below(40);
    for (uint64_t step = 0; step < 40; ++step) {
      write_some(1);
      if (const size_t index = random.below(2 * records.size()); index < records.size()) {
        Record other = random_record(random, records[index].time);
        other.meter = records[index].meter;
        correct(index, random.chance(0.5) ? std::optional(other) : std::nullopt);
      }
      world->run_for(random.between(1ms, 400ms));
      if (step != dies_at) continue;
      // Most often between a patch and its report.
      const int64_t saved = metric("window_finals_saved_total");
      world->run_until([&] { return metric("window_finals_saved_total") > saved; }, 4s);
      nodes[victim].machine->kill();
    }
    start(victim);
    if (round % 4 != 3) continue;
    await_saving();
    for (const TestView& view : views) expect_right(view);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RollupChanges, testing::Range(1, 7));

class DelayedHead : public RollupChanges {
 protected:
  // Cuts the saver off about when it sends its next head, and meanwhile deletes the last record.
  void delete_behind_saver() {
    const int64_t saved = metric("window_rows_saved_total");
    ASSERT_TRUE(world->run_until([&] { return metric("window_rows_saved_total") > saved; }));
    const auto rows_saved = [](const Node& node) -> int64_t {
      return node.machine->runtime().metrics()["window_rows_saved_total"];
    };
    world->run_for(GetParam() * 200us);
    world->isolate(std::ranges::max(nodes, {}, rows_saved).machine->address());
    correct(records.size() - 1, {});
    await_saving();
    world->heal();
    world->run_for(20s);
  }
};

TEST_P(DelayedHead, DoesNotReviveAnEmptiedWindow) {
  form(3, GetParam(), {.allowed_lateness = std::nullopt});
  write(std::vector<Record>{{GetParam(), kHour + 1s}}, kHour + 1h);
  const TestView& view = create_rollup({.window = {10s, 10s}, .keys = {"meter"}});
  delete_behind_saver();
  expect_right(view);
}

TEST_P(DelayedHead, DoesNotReviveAFailedWindow) {
  form(3, GetParam(), {.allowed_lateness = std::nullopt});
  write(std::vector<Record>{{.meter = 100, .time = kHour + 1s, .load = 5},
                            {.meter = GetParam(), .time = kHour + 11s, .load = 0}},
        kHour + 1h);
  const ModelView::Term divides{
      expr::call(">", {expr::call("/", {expr::number("100"), col("load")}), expr::number("0")}),
      [](const Record& /*record*/, TimeRange /*window*/) { return true; }};
  const TestView& view = create_rollup({.window = {10s, 10s}, .terms = {divides}, .keys = {"meter"}});
  delete_behind_saver();
  expect_right(view);
}

TEST_P(DelayedHead, DoesNotReviveADeletedGroup) {
  form_with_meters(4);
  const TestView& view = create_rollup({.window = {10s, 10s}, .keys = {"meter"}});
  await_saving();
  write(std::vector<Record>{{100 + GetParam(), kHour + 1s}}, {});
  delete_behind_saver();
  expect_right(view);
}

INSTANTIATE_TEST_SUITE_P(Moments, DelayedHead, testing::Range(0, 30));

}  // namespace
}  // namespace millrace::window
