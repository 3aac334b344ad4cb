// Views that are large for their nodes, and history that is long.
#include "column/builder.h"
#include "partition/clock/client.h"
#include "window/results/window_version.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kStart = sim::World::kStart;

class LargeViews : public ClusterTest {
 protected:
  // One record for each meter, spread over `time`.
  void write_meters(int64_t count, TimeRange time) {
    for (int64_t first = 0; first < count; first += 2000) {
      std::vector<Record> many;
      for (int64_t meter = first; meter < first + 2000; ++meter)
        many.push_back({meter, time.begin + (time.end - time.begin) * meter / count, 0, {}, meter % 7});
      write(many, {});
    }
  }

  size_t shard_count() const { return catalog::find(catalog->state()->tables, table->id)->shards.size(); }
};

TEST_F(LargeViews, AWindowTooLargeToSendAtOnceComesInPagesAndInOrderThoughItsMergerDies) {
  form(4, 1, {}, size_t{128} << 20);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  write({}, kStart - 20s);
  world->run_for(2s);
  const size_t merger = merger_of(view.def);
  const size_t home = (merger + 1) % 4;
  SubscribeRequest request = all_views();
  request.emit = Emit::kFinal;
  is_reading = false;
  subscribe(home, request);
  write_meters(120'000, {kStart - 20s, kStart - 10s});
  write({}, kStart - 10s);
  world->run_for(5s);
  // The subscriber has stalled in the middle of the window.
  nodes[merger].machine->kill();
  is_reading = true;
  world->run_for(5s);
  expect_finals(view);

  std::vector<int64_t> meters;
  for (const EventPtr& event : told[view.def->id].events) {
    if (event->rows.rows > 0)
      std::ranges::copy(event->rows.columns[0].as<int64_t>(), std::back_inserter(meters));
  }
  EXPECT_TRUE(std::ranges::is_sorted(meters));
  // Each step waits for the mergers, so it takes a page of every shard.
  EXPECT_LE(metric("window_renderings_total"), 120'000 / shard_count() / view_tuning.page_rows + 1);
  EXPECT_GT(read(home, {.view = view.def, .ends = {.begin = kStart - 10s}, .in_parts = true}).size(), 2);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
}

// A subscriber and a reader are amid a window of many pages. The parameter is the view's last key: under one
// that a correction can change, the rest of the window cannot come from a later version.
class LostPages : public LargeViews, public testing::WithParamInterface<std::string> {
 protected:
  static constexpr TimeRange kWindow{kStart - 20s, kStart - 10s};

  void SetUp() override {
    view_tuning.window_bytes_max = 1 << 10;
    view_tuning.page_rows = 2;
    form(4, 1, {.allowed_lateness = std::nullopt});
    std::vector<std::string> keys{"meter"};
    if (GetParam() != "meter") keys.insert(keys.begin(), GetParam());
    view = &create({.window = {10s, 10s}, .keys = keys});
    write({}, kWindow.begin);
    world->run_for(2s);
    home = (merger_of(view->def) + 1) % 4;
    subscription = nodes[home].windows->subscribe({.views = {view->def}, .emit = Emit::kChanges});
    write_meters(2000, kWindow);
    write({}, kWindow.end);
    world->run_for(5s);
    reading = nodes[home].windows->read({.view = view->def, .finals_only = true, .in_parts = true});
    rows_read = lines_of(world->run(reading->next()).value().rows);
  }

  void TearDown() override {
    reading = nullptr;
    subscription = nullptr;
    LargeViews::TearDown();
  }

  void listen_until(const std::function<bool()>& is_done) {
    for (const Duration deadline = world->elapsed() + 1min; !is_done() && world->elapsed() < deadline;) {
      for (const EventPtr& event : world->run(subscription->next()))
        subscriber.take(*event, view->model.keys.size());
    }
  }

  const TestView* view = nullptr;
  size_t home = 0;
  std::unique_ptr<Subscription> subscription;
  Told subscriber;
  std::unique_ptr<Reading> reading;
  Lines rows_read;
};

TEST_P(LostPages, AreNoErrorIfTheMergersHaveOnlyALaterVersion) {
  const auto results = [&] { return view->model.results(records, {}).at(kWindow.end); };
  const Lines before = results();
  // A record that has been given goes to the last district.
  Record moved = records[0];
  moved.district = 9;
  edit(0, moved);
  for (int64_t meter = 1990; meter < 2000; ++meter) write(std::array{Record{meter, kWindow.begin}}, {});
  world->run_for(10s);
  nodes[merger_of(view->def)].machine->kill();
  world->run_for(10s);
  const Lines rest = GetParam() == "meter" ? results() : before;

  while (const std::optional<WindowResult> part = world->run(reading->next()))
    std::ranges::copy(lines_of(part->rows), std::back_inserter(rows_read));
  std::ranges::sort(rows_read);
  EXPECT_TRUE(rows_read == rest);
  listen_until([&] { return subscriber.final_through >= kWindow.end; });
  EXPECT_TRUE(subscriber.windows[kWindow.end].lines() == rest ||
              subscriber.closed()[kWindow.end] == results());
  listen_until([&] { return subscriber.closed()[kWindow.end] == results(); });
  EXPECT_TRUE(subscriber.closed()[kWindow.end] == results());
  EXPECT_EQ(metric("window_pages_lost_total"), GetParam() == "meter" ? 2 : 0);
}

INSTANTIATE_TEST_SUITE_P(ByKey, LostPages, testing::Values("meter", "district"));

TEST_F(LargeViews, ASubscriberOutlastsADiskThatFailsWhileAWindowIsComputedOnIt) {
  form(4, 1, {}, size_t{64} << 20);
  for (int64_t meter = 0; meter < 40'000;) {
    std::vector<Record> some(1000);
    for (Record& record : some) record = {++meter, kStart - 20s, 0, fmt::format("{:0500}", meter)};
    write(some, {});
  }
  const expr::Expr in_window = expr::call(">=", {col("ts"), col("window_start")});
  const TestView& view = create(
      {.window = {10s, 10s}, .terms = {{in_window, [](auto&&...) { return true; }}}, .keys = {"tariff"}});
  write({}, kStart - 10s);
  world->run_for(5s);
  nodes[0].machine->disk_faults.unwritable_prefix = "spill";
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kStart - 20s});
  world->run_for(3s);
  EXPECT_LT(told[view.def->id].final_through, kStart - 10s);
  nodes[0].machine->disk_faults = {};
  world->run_for(10s);
  EXPECT_FALSE(subscription_error);
  expect_finals(view);
}

TEST_F(LargeViews, AWindowThatTakesLongToSendDelaysNoOtherViewOfItsNode) {
  costs = {.byte_on_link = 4us};
  form(4, 1, {}, size_t{128} << 20);
  const TestView& large = create({.window = {10s, 10s}, .keys = {"meter"}});
  const TestView& small = create({.window = {10s, 10s}, .keys = {"district"}});
  write({}, kStart - 20s);
  const size_t home = (merger_of(large.def) + 1) % 4;
  for (const TestView& view : views) subscribe(home, {.views = {view.def}, .emit = Emit::kFinal});
  write_meters(120'000, {kStart - 20s, kStart - 10s});
  world->run_for(20s);
  write({}, kStart - 10s);
  EXPECT_TRUE(world->run_until([&] { return told[small.def->id].final_through >= kStart - 10s; }, 500ms));
  EXPECT_LT(told[large.def->id].final_through, kStart - 10s);
  world->run_for(10s);
  for (const TestView& view : views) expect_finals(view);
}

TEST_F(LargeViews, SubscribersShareTheirPagesAndOneThatFallsBehindGoesOnAlone) {
  form(4, 1, {}, size_t{64} << 20);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  write({}, kStart - 20s);
  const SubscribeRequest request{.views = {view.def}, .emit = Emit::kFinal, .json = true};
  std::vector<std::unique_ptr<Subscription>> others(3);
  std::vector<std::string> texts(others.size());
  const auto listen = [&](size_t i) -> Task<> {
    while (true) {
      for (const EventPtr& event : co_await others[i]->next())
        texts[i] += event->type == Event::Type::kWindow ? event->json.view() : "";
    }
  };
  TaskScope listening;
  for (size_t i = 0; i < others.size(); ++i) {
    others[i] = nodes[0].windows->subscribe(request);
    listening.spawn(listen(i));
  }
  is_reading = false;
  subscribe(0, request);
  write_meters(200'000, {kStart - 20s, kStart - 10s});
  write({}, kStart - 10s);
  world->run_for(5s);
  EXPECT_EQ(metric("window_page_reads_total"), 1);
  EXPECT_LE(metric("window_renderings_total"), 200'000 / shard_count() / view_tuning.page_rows + 2);

  is_reading = true;
  expect_finals(view);
  EXPECT_EQ(metric("window_page_reads_total"), 2);
  std::string text;
  for (const EventPtr& event : told[view.def->id].events)
    text += event->type == Event::Type::kWindow ? event->json.view() : "";
  EXPECT_EQ(std::ranges::count(texts, text), texts.size());
}

TEST_F(LargeViews, AWindowThatComesInPagesIsRevisedSeldomAndTheSmallOnesAroundItAsUsual) {
  form(4, 1, {}, size_t{256} << 20);
  const TestView& view = create({.window = {1min, 1min}, .keys = {"meter"}});
  const Timestamp begin = floor_to(kStart, 1min) - 2min;
  write({}, begin - 1min);
  write_meters(200'000, {begin, begin + 1min});
  subscribe(0, all_views());
  for (int64_t meter = 0; meter < 20; ++meter, world->run_for(3s)) {
    write(std::array{Record{meter, begin - 1s}, Record{meter, begin + 59s}}, {});
    write(std::array{Record{meter, begin + 61s}}, begin - 1min);
  }
  const auto revisions_of = [&](Timestamp end) {
    return std::ranges::count_if(told[view.def->id].events, [&](const EventPtr& event) {
      return event->type == Event::Type::kWindow && event->window.end == end && !event->more;
    });
  };
  EXPECT_THAT(revisions_of(begin + 1min), testing::AllOf(testing::Ge(2), testing::Le(4)));
  EXPECT_GT(revisions_of(begin), 4);
  world->run_for(30s);
  EXPECT_TRUE(told[view.def->id].open() == view.model.results(records, {begin, begin + 3min}));
}

TEST(Pages, OfAnOpenWindowAreTheSameInWhateverOrderAMergerHasItsGroups) {
  const auto pages_of = [](bool is_reversed) {
    constexpr int64_t kRows = 32;
    BatchBuilder keys(std::vector{expr::kBigint});
    for (int64_t row = 0; row < kRows; ++row) keys[0].add(is_reversed ? kRows - 1 - row : row);
    return encoded({{}, Status::kProvisional, keys.view(), keys.view()}, {}, {0, kRows / 2})->pages;
  };
  EXPECT_TRUE(pages_of(true).at(0).view() == pages_of(false).at(0).view());
}

TEST_F(LargeViews, RevisionsThatTogetherOutgrowTheMemoryPauseAndFinalsGoOn) {
  form(3, 1, {}, size_t{32} << 20);
  // Its revisions are at most two slides apart, which tells them from a pause of 20 s.
  const TestView& small = create({.window = {5s, 5s}, .keys = {"district"}});
  for (int n = 0; n < 60; ++n) create({.window = {10s, 10s}, .keys = {"meter"}, .skipped = 2 * (n % 2)});
  write({}, kStart - 20s);
  subscribe(0, all_views());
  write_meters(4000, {kStart - 20s, kStart - 10s});
  ASSERT_TRUE(world->run_until([&] { return metric("window_revisions_paused_total") > 0; }, 20s));
  write(std::vector<Record>{{1, kStart - 11s, 77}}, {});
  EXPECT_TRUE(world->run_until([&] { return told[small.def->id].open()[kStart - 10s].size() == 2; }, 15s));
  write({}, kStart - 10s);
  for (const TestView& view : views) expect_finals(view);
  EXPECT_EQ(metric("window_pane_sets_suspended_total"), 0);
}

TEST_F(LargeViews, ATableGainsShardsUntilItsMergersHoldAViewThatNoNodeCould) {
  form(8, 1, {}, size_t{32} << 20);
  const TestView& small = create({.window = {10s, 10s}, .keys = {"district"}});
  const TestView& alarm = create({.window = {1min, 10s}, .keys = {"meter"}, .skipped = 1});
  SubscribeRequest request = all_views();
  request.emit = Emit::kFinal;
  request.from = kStart - 1h;
  subscribe(0, request);
  const size_t before = shard_count();
  Timestamp time = kStart - 5min;
  write({}, time);
  for (int64_t step = 0; step < 12; ++step, time += 10s) {
    // Each meter reports once, apart from a few that trip the alarm.
    for (int64_t first = step * 20'000; first < (step + 1) * 20'000; first += 2000) {
      std::vector<Record> many = {{first, time + 5s}};
      for (int64_t meter = first; meter < first + 2000; ++meter) many.push_back({meter, time});
      write(many, {});
    }
    write({}, time + 10s);
    expect_finals(small);
    world->run_for(1s);
  }
  expect_finals(alarm);
  EXPECT_GT(shard_count(), before);
}

// Whole, the panes of one window would take several times the memory that the cluster has for views.
TEST_F(LargeViews, AnHourOfLatestReadingsTakesAFewCellsForEachMeterAndOutlivesItsMerger) {
  constexpr int64_t kMeters = 12'000;
  constexpr int kMinutes = 70;
  form(3, 1, {}, size_t{32} << 20);
  ModelView latest{.window = {1h, 1min}, .keys = {"meter"}};
  ViewPlan plan = latest.plan();
  plan.states.clear();
  const auto aggregate = [&](const expr::AggregateCall& call) {
    return expr::plan_aggregate(call, plan.states, ViewPlan::kFirstKey + 1);
  };
  const expr::Expr heard = aggregate({"max", {col("ts")}});
  plan.outputs = {plan.outputs[0], heard, aggregate({"max", {col("district")}})};
  const expr::Expr end = expr::column(ViewPlan::kWindowEnd, expr::kTimestamp);
  plan.having = expr::call(
      "<", {heard, expr::call("-", {end, expr::cast(expr::literal("2 minutes"), expr::kInterval)})});
  catalog::ViewDef def{.name = "silent", .table = table->id, .plan = to_bytes(plan)};
  for (const expr::Expr& output : plan.outputs)
    def.columns.push_back({fmt::format("c{}", def.columns.size()), output.type});
  const ViewPtr view = create(def);
  const Timestamp begin = kStart - 2h;
  write({}, begin);
  subscribe(0, {.views = {view}, .emit = Emit::kFinal, .from = begin});

  // One meter in a hundred falls silent, each at a minute of its own, and each has one peak.
  const auto last_minute = [](int64_t meter) { return meter % 100 == 0 ? meter / 100 : kMinutes; };
  const auto record_of = [&](int64_t meter, int64_t minute) {
    return Record{meter, begin + minute * 1min + meter * 1ms, minute == meter / 100 % 7 ? 1 : 0};
  };
  const auto expected_by = [&](int64_t minute) {
    BatchBuilder rows(std::vector{expr::kBigint, expr::kTimestamp, expr::kInteger});
    for (int64_t meter = 0; meter < kMeters; meter += 100) {
      const int64_t last = last_minute(meter);
      if (last >= minute - 2 || last < minute - 60) continue;
      rows[0].add(meter);
      rows[1].add(micros(record_of(meter, last).time));
      rows[2].add<int32_t>(meter / 100 % 7 >= minute - 60 ? 1 : 0);
    }
    return lines_of(rows.view());
  };
  for (int minute = 0; minute < kMinutes; ++minute) {
    std::vector<Record> many;
    for (int64_t meter = 0; meter < kMeters; ++meter) {
      if (minute <= last_minute(meter)) many.push_back(record_of(meter, minute));
    }
    const Timestamp closed = begin + (minute + 1) * 1min;
    write(many, closed);
    records.clear();
    ASSERT_TRUE(world->run_until([&] { return told[view->id].final_through >= closed; }, 5s)) << minute;
    EXPECT_EQ(told[view->id].closed()[closed], expected_by(minute + 1)) << minute;
    if (minute != 50) continue;
    world->run_for(5s);
    const size_t merger = merger_of(view);
    ASSERT_NE(merger, 0);
    nodes[merger].machine->kill();
  }
  EXPECT_EQ(metric("window_pane_sets_suspended_total"), 0);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
  EXPECT_LT(metric("window_records_scanned_total"), kMeters * kMinutes * 11 / 10);
  // The thinned panes have forgotten what this needs.
  const Timestamp earlier = begin + 30min;
  EXPECT_EQ(lines_of(read(0, {.view = view, .ends = {earlier, earlier + 1us}}).at(0).rows), expected_by(30));

  // A late reading among thinned panes shows that a silent meter was heard after all.
  const Record late = record_of(1500, 68);
  const Record other = record_of(1600, 20);
  write(std::vector{late, other}, {});
  world->run(partition::restate(*router, table->id, {begin, late.time + 1s}));
  const Timestamp last = begin + (kMinutes + 1) * 1min;
  write(std::vector{record_of(1, kMinutes)}, last);
  ASSERT_TRUE(world->run_until([&] { return told[view->id].final_through >= last; }, 5min));
  Lines changed = told[view->id].closed()[last];
  std::erase_if(changed, [alarms = expected_by(kMinutes + 1)](const std::string& line) {
    return std::ranges::binary_search(alarms, line);
  });
  EXPECT_EQ(changed, (Lines{"1500|2025-12-31 23:08:01.5+00|0|", "1600|2025-12-31 22:20:01.6+00|0|"}));
  EXPECT_EQ(metric("window_pane_sets_suspended_total"), 0);
}

TEST_F(LargeViews, ANewViewThatNeedsMoreShardsReadsItsRecordsOnce) {
  view_tuning.part_groups_max = 512;
  form(6, 1, {}, size_t{32} << 20);
  create({.window = {10s, 10s}});
  const size_t before = shard_count();
  write({}, kStart - 1h);
  write_meters(200'000, {kStart - 5min, kStart - 4min});
  write({}, kStart);
  world->run_for(20s);
  const int64_t scanned = metric("window_records_scanned_total");
  const TestView& view = create({.window = {1h, 5min}, .keys = {"meter"}, .skipped = 1});
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kStart - 1s});
  expect_finals(view, kStart - 1s);
  EXPECT_GT(shard_count(), before);
  EXPECT_EQ(metric("window_records_scanned_total") - scanned, records.size());
}

// Whoever takes them writes or encodes them on the event loop.
TEST_F(LargeViews, ALargeFinalIsTakenAFewMegabytesAtATime) {
  form(3, 1, {}, size_t{1} << 30);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  write({}, kStart - 20s);
  const std::unique_ptr<Subscription> subscription =
      nodes[0].windows->subscribe({.views = {view.def}, .emit = Emit::kFinal, .json = true});
  write_meters(150'000, {kStart - 20s, kStart - 10s});
  write({}, kStart - 10s);
  for (size_t rows = 0; rows < records.size();) {
    size_t bytes = 0;
    for (const EventPtr& event : world->run(subscription->next())) {
      rows += event->rows.rows;
      bytes += event->json.size();
    }
    EXPECT_LT(bytes, 4 << 20);
  }
  EXPECT_EQ(metric("window_page_reads_total"), 0);
}

TEST_F(LargeViews, NewShardsInheritTheirPanes) {
  form(6);
  const TestView& view = create({.window = {5min, 10s}, .keys = {"meter"}});
  subscribe(0, all_views());
  feed_for(200s);
  const int64_t before = metric("window_records_scanned_total");
  or_throw(world->run(catalog->change(catalog::AddShards{table->id, 8})));
  for (int round = 0; round < 4; ++round) {
    feed_for(5s);
    expect_finals(view);
  }
  // The window has 4,000 records, and 400 are new.
  EXPECT_LT(metric("window_records_scanned_total") - before, 1000);
  EXPECT_EQ(world->run(nodes[1].windows->shards()).size(), 8);
}

TEST_F(LargeViews, AWatermarkThatWasHeldForAQuarterOfAnHourGivesItsFinalsFromPanes) {
  form();
  const TestView& view = create({.window = {1min, 10s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(20s);
  for (int i = 0; i < 300; ++i, world->run_for(3s))
    write(std::vector{random_record(world->random(), world->wall_time())}, {});
  const int64_t before = metric("window_records_scanned_total");
  const int64_t recomputations = metric("window_recomputations_total");
  write({}, world->wall_time());
  expect_finals(view);
  EXPECT_LT(metric("window_records_scanned_total") - before, 10);
  EXPECT_EQ(metric("window_recomputations_total"), recomputations);
}

TEST_F(LargeViews, SubscribersShareTheirHistory) {
  form();
  std::vector<Record> old;
  old.reserve(2000);
  for (int i = 0; i < 2000; ++i) old.push_back(random_record(world->random(), kStart - 2h + i * 1s));
  write(old, kStart);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  SubscribeRequest request = all_views();
  request.from = kStart - 3h;
  std::vector<std::unique_ptr<Subscription>> others(20);
  for (std::unique_ptr<Subscription>& other : others) other = nodes[0].windows->subscribe(request);
  subscribe(0, request);
  expect_finals(view);
  EXPECT_EQ(metric("window_history_reads_total"), 1);
  EXPECT_LE(metric("window_records_scanned_total"), records.size());
}

TEST_F(LargeViews, ManySmallWindowsOfHistoryAreReadInFewPulls) {
  form();
  std::vector<Record> old;
  old.reserve(3000);
  for (int i = 0; i < 3000; ++i) old.push_back(random_record(world->random(), kStart - 2h + i * 1700ms));
  write(old, kStart);
  const expr::Expr recent = expr::call(
      ">=", {col("ts"),
             expr::call("-", {col("window_end"), expr::cast(expr::literal("7 seconds"), expr::kInterval)})});
  const ModelView::Term term{recent, [](const Record& r, TimeRange w) { return r.time >= w.end - 7s; }};
  for (const WindowSpec& window : std::vector<WindowSpec>{{10s, 10s}, {25s, 10s}, {4s, 10s}}) {
    create({.window = window, .keys = {"tariff"}, .skipped = 1});
    create({.window = window, .terms = {term}, .keys = {"district"}});
  }
  for (const TestView& view : views) {
    const int64_t before = metric("window_recomputations_total");
    std::map<Timestamp, Lines> found;
    for (const WindowResult& result : read(0, {.view = view.def, .descending = view.def->id % 3 == 0}))
      found[result.window.end] = lines_of(result.rows);
    EXPECT_EQ(found, view.model.results(records, {})) << view.def->name;
    EXPECT_LT(metric("window_recomputations_total") - before, 10);
  }
}

}  // namespace
}  // namespace millrace::window
