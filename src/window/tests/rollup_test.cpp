// Views whose windows outlive the table's records.

#include "catalog/model/rollups.h"
#include "partition/clock/client.h"
#include "window/definition/demands.h"
#include "window/read/records.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using testing::HasSubstr;

class Rollups : public ClusterTest {
 protected:
  void keep(const TestView& view, std::optional<Duration> retention = {}) {
    or_throw(world->run(catalog->change(
        catalog::CreateTable{define_saved_windows(*table, *view.def, {view.def->id, retention}, 0)})));
    world->run(announce_views(*router, *catalog->state(), table->id));
  }

  partition::ClockReading clock() { return world->run(partition::read_clock(*router, table->id)); }

  // Until retention has taken every record so far.
  void outlive_records() {
    const Timestamp now = world->wall_time();
    for (int round = 0; clock().marks.cutoff < now; ++round) {
      ASSERT_LT(round, 100);
      feed_for(10s, 2);
    }
  }

  std::map<Timestamp, Lines> finals(size_t node, const TestView& view, ReadRequest request = {}) {
    request.view = view.def;
    request.finals_only = true;
    std::map<Timestamp, Lines> found;
    std::optional<Timestamp> last;
    for (const WindowResult& result : read(node, request)) {
      if (last) EXPECT_EQ(*last > result.window.end, request.descending);
      last = result.window.end;
      EXPECT_TRUE(found.emplace(result.window.end, lines_of(result.rows)).second);
    }
    return found;
  }

  void expect_all(const TestView& view, Timestamp after = kBeginningOfTime) {
    const TimeRange ends{after + 1us, watermark() + 1us};
    const std::map<Timestamp, Lines> expected = view.model.results(records, ends);
    EXPECT_EQ(finals(0, view, {.ends = ends}), expected);
    EXPECT_EQ(finals(1, view, {.ends = ends, .descending = true}), expected);
  }

  // Each is late, and then moved in.
  void restate(std::vector<Record> late) {
    write(late, {});
    world->run(partition::restate(*router, table->id, {late.front().time, late.back().time + 1us}));
    std::ranges::move(late, std::back_inserter(records));
  }
};

TEST_F(Rollups, ReadersAndSubscribersGetWindowsWhoseRecordsAreGone) {
  form(3, 1, {.retention = 30s});
  create({.window = {10s, 10s}, .keys = {"district", "tariff"}});
  create({.window = {1min, 15s}, .keys = {"meter"}, .skipped = 1});
  create({.window = {4s, 20s}});
  for (const TestView& view : views) keep(view);
  feed_for(200s);
  outlive_records();
  for (const TestView& view : views) expect_all(view);

  SubscribeRequest request = all_views();
  request.from = kBeginningOfTime;
  subscribe(2, request);
  for (const TestView& view : views) expect_finals(view);
}

TEST_F(Rollups, ASavedWindowThatADiskFailsToReadIsAskedForAgain) {
  form(3, 1, {.retention = 30s}, size_t{8} << 20);  // So small that saved windows are flushed to files.
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  keep(view);
  for (int window = 0; window < 40; ++window) {
    std::vector<Record> many;
    many.reserve(10'000);
    for (int64_t meter = 0; meter < 10'000; ++meter)
      many.push_back(
          {meter, world->wall_time(), 1, "day", static_cast<int64_t>(world->random().below(1 << 30))});
    write(many, {});
    feed_for(10s, 1);
  }
  outlive_records();
  world->run_for(5min);
  for (const Node& node : nodes) node.machine->disk_faults.read_failure_chance = 1;
  world->schedule(1s, [&] {
    for (const Node& node : nodes) node.machine->disk_faults = {};
  });
  const Duration began = world->elapsed();
  expect_all(view);
  EXPECT_GE(world->elapsed() - began, 1s);
}

TEST_F(Rollups, RecordsExpireThoughTheSaversNodeIsTooSmallForTheView) {
  memory_of = {{1, size_t{64} << 20}, {2, size_t{64} << 20}};
  form(3, 1, {.retention = 30s});
  for (size_t node = 0; node < nodes.size(); ++node) {
    const catalog::NodeDef def{.address = nodes[node].machine->address(),
                               .memory_bytes = node == 0 ? size_t{256} << 20 : memory_of[node]};
    or_throw(world->run(catalog->change(catalog::PutNode{def})));
  }
  const ModelView::Term large{compare("tariff", "<>", std::string(3'500'000, 'x')),
                              [](const Record& record, TimeRange) { return record.tariff.has_value(); }};
  const TestView& view = create({.window = {10s, 10s}, .terms = {large}});
  keep(view);
  const Timestamp began = world->wall_time();
  feed_for(2min, 2);
  ASSERT_NE(merger_of(view.def), 0);
  EXPECT_FALSE(finals(0, view).empty());
  EXPECT_GT(clock().marks.cutoff, began);
}

TEST_F(Rollups, NothingIsMissingThoughNodesKeepDying) {
  form(3, 1, {.retention = 20s});
  const TestView& view = create({.window = {6s, 2s}, .keys = {"meter"}});
  keep(view);
  for (int round = 0; round < 30; ++round) {
    const size_t victim = world->random().below(nodes.size());
    nodes[victim].machine->kill();
    feed_for(world->random().between(1s, 8s));
    start(victim);
    feed_for(world->random().between(2s, 30s));
  }
  outlive_records();
  expect_all(view);
}

TEST_F(Rollups, ARestatementReplacesASavedWindowAndCanEmptyIt) {
  form(3, 1, {.retention = 1min});
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}, .skipped = 2});
  keep(view);
  const Timestamp start = floor_to(world->wall_time(), 10s);
  write(std::vector<Record>{{1, start + 1s}, {1, start + 11s}, {2, start + 12s}}, {});
  world->run_for(40s);
  write({}, start + 30s);
  ASSERT_TRUE(world->run_until([&] { return metric("window_finals_saved_total") == 2; }, 20s));

  // The first window loses its only group, the second one of two, and the third gains its first.
  restate({{1, start + 2s}, {2, start + 13s}, {3, start + 25s}});
  expect_all(view);
  outlive_records();
  expect_all(view);
  const std::vector<WindowResult> windows = read(0, {view.def, {.end = start + 31s}});
  ASSERT_EQ(windows.size(), 2);
  for (const WindowResult& window : windows) EXPECT_EQ(window.status, Status::kRestated);
}

TEST_F(Rollups, AWindowKeepsAllItsRecordsWhileOneCanBeRestatedIntoIt) {
  form(3, 1, {.retention = 2min});
  const TestView& view = create({.window = {5min, 5min}, .keys = {"district"}});
  keep(view);
  const Timestamp end = floor_to(world->wall_time(), 5min) + 10min;
  feed_for(end + 100s - world->wall_time(), 2);
  EXPECT_EQ(clock().retention_held_by, "view v0");
  restate({{100, end - 1s, 1, "day", 7}});
  outlive_records();
  expect_all(view);
}

TEST_F(Rollups, NoRecordExpiresWhileWindowsCannotBeSaved) {
  form(3, 1, {.retention = 30s});
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  // On a node of its own, so that only the saved windows lack a majority.
  partition::TableDef saved = define_saved_windows(*table, *view.def, {view.def->id}, 0);
  saved.partitions = {saved.clock = {nodes[2].machine->address()}};
  or_throw(world->run(catalog->change(catalog::CreateTable{saved})));
  feed_for(30s);
  const Timestamp lost_at = world->wall_time();
  nodes[2].machine->kill();
  feed_for(3min, 4);
  EXPECT_LT(clock().marks.cutoff, lost_at);
  EXPECT_THAT(clock().retention_held_by, HasSubstr("view v0, which has yet to save"));

  start(2);
  outlive_records();
  expect_all(view);
}

TEST_F(Rollups, WindowsAreSavedAndRecordsExpireWhileDisksAreTooFullForWrites) {
  form(3, 1, {.retention = 30s});
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  keep(view);
  feed_for(20s);
  for (const Node& node : nodes)
    node.machine->disk_faults.capacity_bytes = node.machine->volume().used_bytes() + (220 << 20);
  world->run_for(1min);
  world->run(partition::seal(*router, table->id, world->wall_time()));
  world->run_for(1min);
  EXPECT_GT(clock().marks.cutoff, std::ranges::max(records, {}, &Record::time).time);
  expect_all(view);
}

TEST_F(Rollups, RecordsExpireWhileAnotherProgramHasFilledTheDisks) {
  form(3, 1, {.retention = 30s});
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  keep(view);
  feed_for(20s);
  for (const Node& node : nodes)
    node.machine->disk_faults.capacity_bytes = node.machine->volume().used_bytes();
  world->run_for(1min);
  world->run(partition::seal(*router, table->id, world->wall_time()));
  world->run_for(1min);
  EXPECT_GT(clock().marks.cutoff, std::ranges::max(records, {}, &Record::time).time);
  expect_all(view);
}

TEST_F(Rollups, TheWindowsThatASealClosesAfterALeapOfTheClocksDoNotConfirmIt) {
  partition::TableOptions options{.retention = 24h};
  options.idle_advance = 10s;
  form(3, 1, options);
  const TestView& view = create({.window = {12h, 1h}});
  keep(view, 24h);
  write(std::vector<Record>{{1, world->wall_time() - 23h}}, {});
  feed_for(30s);
  world->run(partition::expire(*router, table->id, world->wall_time() - 22h));
  const TimeRange ends{.end = world->wall_time() + 13h};
  for (const Node& node : nodes) node.machine->clock_offset = 24h;
  world->run_for(1min);
  ASSERT_LT(watermark(), world->wall_time());
  world->run(partition::seal(*router, table->id, world->wall_time() + 23h));
  world->run_for(12min);
  ASSERT_GT(watermark(), ends.end);
  EXPECT_EQ(finals(0, view, {.ends = ends}), view.model.results(records, ends));
}

TEST_F(Rollups, LargeWindowsAreSavedAndReadInPages) {
  constexpr int64_t kMeters = 60'000;
  form(3, 1, {.retention = 1min}, size_t{64} << 20);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  keep(view);
  const Timestamp start = floor_to(world->wall_time(), 10s);
  std::vector<Record> many;
  many.reserve(kMeters);
  for (int64_t meter = 0; meter < kMeters; ++meter) many.push_back({meter, start + 1s, 1, "day", meter});
  write(many, {});
  world->run_for(11s);
  write({}, start + 10s);

  // Its writer dies between the pages and the head.
  ASSERT_TRUE(world->run_until([&] { return metric("window_rows_saved_total") > 0; }, 20s));
  ASSERT_EQ(metric("window_finals_saved_total"), 0);
  for (const auto& node : nodes) node.machine->kill();
  for (size_t node = 0; node < nodes.size(); ++node) this->start(node);

  outlive_records();
  const std::map<Timestamp, Lines> expected = view.model.results(records, {.end = start + 11s});
  EXPECT_EQ(finals(0, view, {.ends = {.end = start + 11s}}), expected);
  EXPECT_GT(read(1, {.view = view.def, .ends = {.end = start + 11s}, .in_parts = true}).size(), 1);
  subscribe(2, {.views = {view.def}, .emit = Emit::kFinal, .from = start});
  world->run_for(10s);
  expect_finals(view);
}

TEST_F(Rollups, WindowsGoAfterTheViewsOwnRetentionAndACursorBeforeThemFails) {
  form(3, 1, {.retention = 20s});
  const TestView& view = create({.window = {10s, 10s}});
  keep(view, 3min);
  subscribe(0, all_views());
  feed_for(40s, 2);
  const std::string cursor = told[view.def->id].cursor;
  const Timestamp through = told[view.def->id].final_through;
  const auto resume = [&] {
    const std::unique_ptr<Subscription> again =
        nodes[1].windows->subscribe({.views = {view.def}, .after = {cursor}});
    for (;;) {
      for (const EventPtr& event : world->run(again->next())) {
        if (event->type == Event::Type::kWindow) return event->window.end;
      }
    }
  };
  feed_for(2min, 2);
  ASSERT_GT(clock().marks.cutoff, through + 10s);
  EXPECT_EQ(resume(), through + 10s);

  feed_for(2min, 2);
  EXPECT_THROW(resume(), Error);
  EXPECT_GT(finals(0, view).begin()->first, world->wall_time() - 200s);
  expect_all(view, world->wall_time() - 3min);
}

TEST_F(Rollups, AViewThatGetsARetentionLaterSavesAllThatIsStillWhole) {
  form(3, 1, {.retention = 1min});
  const TestView& view = create({.window = {20s, 5s}, .keys = {"tariff"}});
  feed_for(3min, 4);
  keep(view);
  const Timestamp first = finals(0, view).begin()->first;
  ASSERT_GT(first, records.front().time + 1min);
  outlive_records();
  EXPECT_EQ(finals(0, view).begin()->first, first);
  expect_all(view, first - 1us);
}

TEST_F(Rollups, AWindowThatIsTooLargeForOneNodeIsSavedInPartsAndInOrder) {
  form(3, 1, {}, size_t{32} << 20);
  const Timestamp begin = floor_to(world->wall_time(), 10s) - 1h;
  for (int64_t first = 0; first < 100'000; first += 2000) {
    std::vector<Record> many;
    for (int64_t meter = first; meter < first + 2000; ++meter) many.push_back({meter, begin + meter * 1us});
    write(many, {});
  }
  write({}, begin + 1h);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  EXPECT_THROW(read(0, {.view = view.def}), Error);
  const auto has_all_in_order = [&] {
    std::vector<int64_t> meters;
    for (const WindowResult& part : read(0, {.view = view.def, .in_parts = true}))
      std::ranges::copy(part.rows.columns[0].as<int64_t>(), std::back_inserter(meters));
    return std::ranges::equal(meters, std::views::iota(int64_t{0}, int64_t{100'000}));
  };
  EXPECT_TRUE(has_all_in_order());

  keep(view);
  ASSERT_TRUE(world->run_until([&] { return metric("window_finals_saved_total") == 1; }, 1min));
  world->run_for(2s);
  const auto recomputed = metric("window_recomputations_total");
  EXPECT_TRUE(has_all_in_order());
  EXPECT_EQ(metric("window_recomputations_total"), recomputed);
}

TEST_F(Rollups, ADayWhoseManyGroupsShareOneInstantIsSavedAtOnce) {
  form(3, 1, {}, size_t{32} << 20);
  const Timestamp begin = floor_to(world->wall_time(), 24h) - 48h;
  for (int64_t first = 0; first < 100'000; first += 2000) {
    std::vector<Record> many;
    for (int64_t meter = first; meter < first + 2000; ++meter) many.push_back({meter, begin + 12h - 1us});
    write(many, {});
  }
  write({}, begin + 24h);
  keep(create({.window = {24h, 24h}, .keys = {"meter"}}));
  EXPECT_TRUE(world->run_until([&] { return metric("window_finals_saved_total") == 1; }, 20s));
  EXPECT_LT(metric("window_records_scanned_total"), 25 * 100'000);
}

TEST_F(Rollups, OnlyASavedWindowThatTheCutoffCutsIntoRefusesRecords) {
  form();
  const TestView& view = create({.window = {1h, 1h}});
  keep(view);
  const auto frozen_before =
      demands_of(*catalog->state()).at(table->id).window_ends.of_view.at(view.def->plan_id());
  const Timestamp hour = floor_to(world->wall_time(), 1h);
  const Timestamp cutoff = hour + 10min;
  EXPECT_EQ(frozen_before({.from = kBeginningOfTime, .saved = {0, hour + 90min}}, cutoff), hour + 1h);
  EXPECT_LT(frozen_before({.from = kBeginningOfTime, .saved = {0, hour + 50min}}, cutoff), cutoff);
  EXPECT_LT(frozen_before({.from = hour + 5min, .saved = {0, hour + 90min}}, cutoff), cutoff);
}

TEST_F(Rollups, ALongerRetentionKeepsEveryWindowThatStillHadItsRecords) {
  form(3, 1, {.retention = 20s});
  const TestView& view = create({.window = {10s, 10s}});
  const ViewPtr holder = create({.window = {24h, 24h}}).def;
  keep(view, 40s);
  feed_for(3min, 2);

  partition::TableDef saved = *catalog::saved_windows_of(*catalog->state(), view.def->id);
  saved.rollup->retention = 24h;
  or_throw(world->run(catalog->change(catalog::AlterTable{saved})));
  or_throw(world->run(catalog->change(catalog::DropView{holder->name})));
  outlive_records();
  expect_all(view);
}

TEST_F(Rollups, ALongerRetentionTakesNoRecordForAWindowThatHasLostOthers) {
  form(3, 1, {.retention = 30s});
  const TestView& view = create({.window = {1min, 1min}});
  keep(view);
  const Timestamp start = floor_to(world->wall_time(), 1min);
  write(std::vector<Record>{{1, start + 1s}, {2, start + 50s}}, {});
  world->run_for(61s);
  write({}, start + 1min);
  ASSERT_TRUE(world->run_until([&] { return metric("window_finals_saved_total") == 1; }, 20s));
  for (int second = 0; clock().marks.cutoff < start; ++second) {
    ASSERT_LT(second, 100);
    write({}, world->wall_time());
    world->run_for(1s);
  }
  ASSERT_LT(clock().marks.cutoff, start + 50s);

  partition::TableDef longer = *catalog::find(catalog->state()->tables, table->id);
  longer.options.retention = 24h;
  or_throw(world->run(catalog->change(catalog::AlterTable{longer})));
  world->run_for(5s);
  const auto count = [&](std::string_view outcome) {
    return metric(fmt::format(R"(records_total{{outcome="{}"}})", outcome));
  };
  write(std::vector<Record>{{3, start + 55s}}, {});
  EXPECT_EQ(count("expired"), 1);
  EXPECT_EQ(count("late"), 0);

  // The next window has lost nothing.
  world->run_for(15s);
  ASSERT_GT(clock().marks.rollups.all().front().saved.through, start + 61s);
  write(std::vector<Record>{{3, start + 1min}}, {});
  EXPECT_EQ(count("late"), 1);
}

}  // namespace
}  // namespace millrace::window
