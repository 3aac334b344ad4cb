// What readers and subscribers get, against a naive recomputation.
#include "partition/clock/client.h"
#include "window/definition/cursor.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Timestamp kStart = sim::World::kStart;

std::map<Timestamp, Lines> by_end(std::span<const WindowResult> results) {
  std::map<Timestamp, Lines> lines;
  for (const WindowResult& result : results) lines[result.window.end] = lines_of(result.rows);
  return lines;
}

using Results = ClusterTest;

TEST_F(Results, FinalsAndRevisionsOfManyViewsMatchARecomputation) {
  form();
  for (int i = 0; i < 60; ++i) create(random_view(world->random()));
  subscribe(1, all_views());
  feed_for(150s);
  world->run_for(25s);
  const Timestamp event_time = *world->run(partition::read_clock(*router, table->id)).event_time;
  for (const TestView& view : views) {
    expect_finals(view);
    const TimeRange open{watermark() + 1us, event_time + view.model.window.slide + 1us};
    EXPECT_EQ(told[view.def->id].open(), view.model.results(records, open)) << view.def->name;
  }
}

TEST_F(Results, EachRecordIsScannedOnceForAllViewsOfAPaneSet) {
  view_tuning.busy_slice_records = 1;  // As on a busy table, revisions read no tail.
  form();
  for (int i = 0; i < 50; ++i) {
    create({.window = {(1 + i % 3) * 10s, 10s},
            .terms = {{compare("load", ">=", std::to_string(i)),
                       [i](const Record& r, TimeRange) { return r.load >= i; }}},
            .keys = {"district"}});
  }
  world->run_for(2s);
  subscribe(0, all_views());
  feed_for(60s);
  for (const TestView& view : views) expect_finals(view);
  EXPECT_LE(metric("window_records_scanned_total"), records.size() * 11 / 10);
  const std::vector<ViewStatus> statuses = world->run(nodes[2].windows->status());
  for (const ViewStatus& status : statuses) {
    EXPECT_EQ(status.pane_set, statuses[0].pane_set);
    EXPECT_EQ(status.subscribers, 1);
    EXPECT_EQ(status.final_through, floor_to(watermark(), 10s));
  }
  EXPECT_THAT(nodes[1].windows->explain(*views[0].def), Contains(HasSubstr("shared with 49 other views")));
}

TEST_F(Results, PaneSetsThatPullInStepAreRight) {
  form();
  for (int i = 0; i < 30; ++i) create(random_view(world->random()));
  subscribe(0, all_views());
  feed_for(2s);
  for (int round = 0; round < 3; ++round) {
    std::vector<Record> many;
    many.reserve(180'000);
    for (int i = 0; i < 180'000; ++i)
      many.push_back(random_record(world->random(), world->wall_time() - i * 40us));
    write(many, {});
    feed_for(10s);
  }
  feed_for(10s);
  for (const TestView& view : views) {
    EXPECT_THAT(world->run(nodes[1].windows->verify(view.def, {}, 6)).wrong, IsEmpty());
  }
  for (const TestView& view : std::ranges::subrange(views.begin(), views.begin() + 2)) expect_finals(view);
}

TEST_F(Results, AFilterThatNothingSatisfiesGivesNoRows) {
  form();
  const auto district_is = [](int district) {
    return ModelView::Term{compare("district", "=", std::to_string(district)),
                           [=](const Record& r, TimeRange) { return r.district == district; }};
  };
  create({.window = {10s, 10s}, .terms = {district_is(1)}});
  create({.window = {10s, 10s}, .terms = {district_is(2), district_is(3)}});
  subscribe(0, all_views());
  feed_for(30s);
  for (const TestView& view : views) expect_finals(view);
}

TEST_F(Results, AnAlarmOnAMaximumKeepsOnlyTheRecordsThatTripIt) {
  form();
  ViewPlan plan = ModelView{.window = {20s, 10s}}.plan();
  plan.states.clear();
  plan.outputs = {expr::plan_aggregate({"max", {col("load")}}, plan.states, ViewPlan::kFirstKey)};
  plan.having = expr::call(">", {plan.outputs[0], expr::number("50")});
  const ViewPtr alarm = create(
      {.name = "alarm", .table = table->id, .columns = {{"peak", expr::kBigint}}, .plan = to_bytes(plan)});
  write(
      std::vector<Record>{
          {1, kStart - 55s, 0, {}, 50}, {1, kStart - 35s, 0, {}, 51}, {1, kStart - 25s, 0, {}, 70}},
      kStart);
  const std::map<Timestamp, Lines> expected = {
      {kStart - 30s, {"51|"}}, {kStart - 20s, {"70|"}}, {kStart - 10s, {"70|"}}};
  EXPECT_EQ(by_end(read(0, {.view = alarm})), expected);
  EXPECT_THAT(nodes[0].windows->explain(*alarm), Contains(HasSubstr("load > 50")));
}

TEST_F(Results, AReadSeesEveryAcknowledgedRecordInEitherDirection) {
  form();
  for (int i = 0; i < 8; ++i) create(random_view(world->random()));
  for (int round = 0; round < 6; ++round) {
    feed_for(15s);
    const Timestamp newest = std::ranges::max(records, {}, &Record::time).time;
    for (const TestView& view : views) {
      const auto expected = view.model.results(records, {.end = newest + view.model.window.slide + 1us});
      const std::vector<WindowResult> results =
          read(round % 3, {.view = view.def, .descending = round % 2 == 1});
      EXPECT_EQ(by_end(results), expected);
      EXPECT_TRUE(std::ranges::is_sorted(results, {}, [&](const WindowResult& r) {
        return micros(r.window.end) * (round % 2 == 1 ? -1 : 1);
      }));
      for (const WindowResult& result : results)
        EXPECT_EQ(result.status == Status::kFinal, result.window.end <= watermark());
    }
  }
}

TEST_F(Results, AViewCreatedLaterAnswersForSparseYearsOfHistory) {
  form();
  std::vector<Record> old;
  old.reserve(300);
  for (int i = 0; i < 300; ++i)
    old.push_back(random_record(world->random(), kStart - (i / 10) * 2000h - i * 1700ms));
  write(old, kStart);
  for (int i = 0; i < 6; ++i) create(random_view(world->random()));
  SubscribeRequest request = all_views();
  request.from = kBeginningOfTime;
  subscribe(0, request);
  for (const TestView& view : views) {
    expect_finals(view);
    const auto expected = view.model.results(records, {.end = kStart + 1us});
    EXPECT_EQ(by_end(read(1, {.view = view.def, .descending = true, .finals_only = true})), expected);
    const Verification verification = world->run(nodes[2].windows->verify(view.def, {}, 1000));
    EXPECT_GE(verification.windows, expected.size());
    EXPECT_THAT(verification.wrong, IsEmpty());
  }
}

TEST_F(Results, TheNewestWindowsAreReadWithoutScanningRecords) {
  form();
  const TestView& view = create({.window = {1min, 10s}, .keys = {"district"}});
  feed_for(200s);
  EXPECT_EQ(read(0, {.view = view.def, .descending = true}, 6).size(), 6);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
}

TEST_F(Results, ASubscriptionStartsWithTheNewestFinalThatHasRecords) {
  form();
  const TestView& view = create({.window = {10s, 10s}});
  write(std::vector<Record>{{1, kStart - 5h}, {1, kStart - 3h}}, kStart);
  SubscribeRequest request = all_views();
  request.json = true;
  subscribe(0, request);
  expect_finals(view, kStart - 4h);
  const auto is_window = [](const EventPtr& event) { return event->type == Event::Type::kWindow; };
  EXPECT_EQ(
      (*std::ranges::find_if(told[view.def->id].events, is_window))->json.view(),
      R"({"type":"window","view":"v0","window_start":"2025-12-31T21:00:00Z","window_end":"2025-12-31T21:00:10Z",)"
      R"("status":"final","revision":1,"rows":[{"c0":1,"c1":null,"c2":null}],"removed":[],"missing_feeds":[],)"
      R"("more":false,"cursor":"2.1767214810000000.0_1"})"
      "\n");
  EXPECT_EQ(
      told[view.def->id].events.back()->json.view(),
      R"({"type":"progress","view":"v0","watermark":"2026-01-01T00:00:00Z","final_through":"2026-01-01T00:00:00Z",)"
      R"("waiting_for":["feed north"]})"
      "\n");
}

TEST_F(Results, ASlowSubscriberSkipsRevisionsAndMissesNoFinal) {
  form();
  const TestView& view = create({.window = {4s, 1s}, .keys = {"meter"}, .skipped = 1});
  subscribe(0, all_views());
  feed_for(20s);
  is_reading = false;
  feed_for(200s);
  is_reading = true;
  feed_for(10s);
  expect_finals(view);
  EXPECT_GT(metric("window_history_reads_total"), 0);
}

TEST_F(Results, SubscribersThatStallOnHistoryAreEvictedWhenMemoryIsShortAndOthersGetTheirs) {
  form(3, 1, {}, size_t{32} << 20);
  const TestView& view = create({.window = {1s, 1s}, .keys = {"meter"}});
  std::vector<Record> some(40'000);
  for (size_t i = 0; i < some.size(); ++i) some[i] = {static_cast<int64_t>(i), kStart - 1min + i / 2000 * 1s};
  write(some, kStart - 10s);
  SubscribeRequest request = all_views();
  request.from = kStart - 1h;
  request.json = true;
  std::vector<std::unique_ptr<Subscription>> stalled(12);
  for (std::unique_ptr<Subscription>& subscription : stalled)
    subscription = nodes[0].windows->subscribe(request);
  subscribe(0, request);
  world->run_for(30s);

  expect_finals(view);
  EXPECT_TRUE(stalled.front()->evicted().ready());
  EXPECT_THROW(world->run(stalled.front()->next()), Error);

  // Those that stay hold no more than the limit, in memory and on disk together.
  const MemoryBudget& memory = nodes[0].machine->runtime().memory();
  const size_t with_stalled = memory.used_bytes() + metric("query_spill_bytes");
  stalled.clear();
  EXPECT_LE(with_stalled - memory.used_bytes(), memory.limit_bytes() / 8);
}

TEST_F(Results, SubscribersThatReadSlowlyStayAndHoldUpNoHistory) {
  form(3, 1, {}, size_t{32} << 20);
  const TestView& large = create({.window = {1s, 1s}, .keys = {"meter"}});
  const TestView& small = create({.window = {1s, 1s}});
  std::vector<Record> some(40'000);
  for (size_t i = 0; i < some.size(); ++i) some[i] = {static_cast<int64_t>(i), kStart - 1min + i / 2000 * 1s};
  write(some, kStart - 10s);
  std::vector<std::unique_ptr<Subscription>> slow(12);
  for (std::unique_ptr<Subscription>& subscription : slow) {
    subscription = nodes[0].windows->subscribe(
        {.views = {large.def}, .from = kStart - 1h, .json = true, .is_reading = [] { return true; }});
  }
  world->run_for(10s);
  subscribe(0, {.views = {small.def}, .from = kStart - 1h});
  world->run_for(5s);

  EXPECT_EQ(told[small.def->id].closed().size(), 20);
  EXPECT_EQ(metric("window_subscribers_evicted_total"), 0);

  subscribe(0, {.views = {large.def}, .from = kStart - 1h, .json = true});
  expect_finals(large);
}

TEST_F(Results, SlowSubscribersAtDifferentWindowsStayWithinTheMemoryAndDelayNoFilteredFinal) {
  constexpr size_t kMemoryBytes = size_t{32} << 20;
  form(3, 1, {}, kMemoryBytes);
  const TestView& view = create({.window = {1s, 1s}, .keys = {"meter"}});
  subscribe(
      0,
      {.views = {view.def},
       .emit = Emit::kFinal,
       .json = true,
       .filters = {{view.def->id, expr::call(">=", {expr::column(1, expr::kBigint), expr::number("0")})}}});
  std::vector<std::unique_ptr<Subscription>> slow(40);
  for (Timestamp time = kStart - 1h; std::unique_ptr<Subscription>& subscription : slow) {
    subscription = nodes[0].windows->subscribe(
        {.views = {view.def}, .emit = Emit::kFinal, .from = time, .json = true, .is_reading = [] {
           return true;
         }});
    std::vector<Record> some(5000, {.time = time});
    for (int64_t meter = 0; Record& record : some) record.meter = meter++;
    write(some, time += 1s);
    ASSERT_TRUE(world->run_until([&] { return told[view.def->id].final_through >= time; }, 5s));
    while (std::ranges::count(world->run(subscription->next()), Event::Type::kWindow, &Event::type) == 0) {
    }
  }
  world->run_for(10s);
  expect_finals(view);
  EXPECT_EQ(metric("window_subscribers_evicted_total"), 0);
  EXPECT_LT(nodes[0].machine->runtime().memory().used_bytes(), kMemoryBytes);
  EXPECT_GT(metric("query_spill_bytes"), 0);

  slow.clear();
  world->run_for(10s);
  EXPECT_EQ(metric("query_spill_bytes"), 0);
}

TEST_F(Results, WithNoRoomOnDiskFilteredFinalsGoAsSoonAsThereIsMemory) {
  form(3, 1, {}, size_t{32} << 20);
  nodes[0].machine->disk_faults.capacity_bytes = uint64_t{900} << 20;
  const TestView& view = create({.window = {1s, 1s}, .keys = {"meter"}});
  int served = 0;
  const auto read_one = [&](int number) -> Task<> {
    const expr::Expr filter =
        expr::call("<>", {expr::column(0, expr::kBigint), expr::number(std::to_string(number))});
    const std::unique_ptr<Subscription> subscription =
        nodes[0].windows->subscribe({.views = {view.def},
                                     .emit = Emit::kFinal,
                                     .from = kStart - 1min,
                                     .json = true,
                                     .filters = {{view.def->id, filter}}});
    while (std::ranges::count(co_await subscription->next(), Event::Type::kWindow, &Event::type) == 0) {
    }
    co_await sleep(nodes[0].machine->runtime(), 100ms);
    ++served;
  };
  TaskScope readers;
  for (int number = 0; number < 100; ++number) readers.spawn(read_one(number));
  std::vector<Record> some(8000, {.time = kStart - 1min});
  for (int64_t meter = 0; Record& record : some) record.meter = meter++;
  write(some, {});
  world->run_for(3s);
  write({}, kStart);
  EXPECT_TRUE(world->run_until([&] { return served == 100; }, 5s));
  EXPECT_EQ(metric("query_spilled_bytes_total"), 0);
}

TEST_F(Results, SlowSubscribersOfManySmallWindowsDoNotFillTheMemoryUntilTheyAreEvicted) {
  form(3, 1, {}, size_t{32} << 20);
  const TestView& view = create({.window = {1s, 1s}, .keys = {"meter"}});
  std::vector<Record> some(60'000);
  for (size_t i = 0; i < some.size(); ++i) some[i] = {static_cast<int64_t>(i), kStart - 20min + i / 60 * 1s};
  write(some, kStart - 10s);
  std::vector<std::unique_ptr<Subscription>> slow(10);
  for (int place = 0; std::unique_ptr<Subscription>& subscription : slow) {
    subscription = nodes[0].windows->subscribe(
        {.views = {view.def}, .from = kStart - 20min + place++ * 1s, .json = true, .is_reading = [] {
           return true;
         }});
    world->run_for(3s);
  }
  world->run_for(10s);
  EXPECT_EQ(metric("window_subscribers_evicted_total"), 0);
}

TEST_F(Results, WhileTheWatermarkIsHeldTheNewestWindowsAreRevisedAndAllCanBeRead) {
  form();
  const TestView& view = create({.window = {2s, 1s}, .keys = {"district"}});
  subscribe(0, all_views());
  for (int second = 0; second < 200; ++second, world->run_for(1s)) {
    write(std::vector{random_record(world->random(), world->wall_time())}, {});
  }
  world->run_for(3s);
  const Timestamp event_time = world->run(partition::read_clock(*router, table->id)).event_time.value();
  const auto expected = view.model.results(records, {.end = event_time + 1s + 1us});
  EXPECT_EQ(*told[view.def->id].open().rbegin(), *expected.rbegin());
  EXPECT_EQ(by_end(read(1, {.view = view.def, .ends = {.end = event_time + 1s + 1us}})), expected);
  write({}, world->wall_time());
  expect_finals(view);
  EXPECT_THAT(told[view.def->id].open(), IsEmpty());
}

TEST_F(Results, ALargeWindowComesInSeveralMessages) {
  form();
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  subscribe(0, all_views());
  std::vector<Record> many;
  many.reserve(20'000);
  for (int64_t meter = 0; meter < 20'000; ++meter) many.push_back({meter, kStart - 5s});
  write(many, kStart);
  expect_finals(view, kStart - 10s);
  EXPECT_EQ(std::ranges::count_if(told[view.def->id].events,
                                  [](const EventPtr& e) { return e->more && is_closed(e->status); }),
            2);
}

TEST_F(Results, ARestatementRepublishesJustTheWindowsThatItChanges) {
  form();
  const TestView& view = create({.window = {20s, 10s}, .keys = {"district"}});
  SubscribeRequest request = all_views();
  request.emit = Emit::kFinal;
  subscribe(0, request);
  feed_for(80s);
  expect_finals(view);
  const std::string cursor_before = told[view.def->id].cursor;
  const Record late{100, kStart + 25s, 1, "day", 7};
  write({&late, 1}, {});
  world->run(partition::restate(*router, table->id, {kStart, kStart + 1min}));
  records.push_back(late);
  EXPECT_EQ(by_end(read(1, {.view = view.def, .finals_only = true})),
            view.model.results(records, {.end = watermark() + 1us}));
  feed_for(20s);
  expect_finals(view);

  const auto restated_ends = [&] {
    std::vector<Timestamp> ends;
    for (const EventPtr& event : std::exchange(told[view.def->id].events, {})) {
      if (event->type == Event::Type::kWindow && event->status == Status::kRestated)
        ends.push_back(event->window.end);
    }
    return ends;
  };
  EXPECT_THAT(restated_ends(), ElementsAre(kStart + 30s, kStart + 40s));

  nodes[0].machine->kill();
  told.clear();
  request.after = {cursor_before};
  subscribe(1, request);
  world->run_for(10s);
  EXPECT_THAT(restated_ends(), ElementsAre(kStart + 30s, kStart + 40s));
}

TEST_F(Results, AnErrorFailsOnlyItsOwnWindowsOfItsOwnView) {
  form();
  const TestView& sound = create({.window = {20s, 10s}});
  const ModelView::Term divides{
      expr::call(">", {expr::call("/", {expr::number("100"), col("load")}), expr::number("0")})};
  const ViewPtr fragile =
      create(ModelView{.window = {20s, 10s}, .terms = {divides}}.def("fragile", table->id));
  subscribe(0, {.views = {sound.def, fragile}, .from = kBeginningOfTime});
  write(
      std::vector<Record>{
          {1, kStart - 55s, 0, {}, 5}, {1, kStart - 45s, 0, {}, 0}, {1, kStart - 25s, 0, {}, 5}},
      kStart);
  expect_finals(sound);
  world->run_for(2s);
  std::vector<Status> statuses;
  for (const auto& [end, window] : told[fragile->id].windows) statuses.push_back(window.status);
  using enum Status;
  EXPECT_THAT(statuses, ElementsAre(kFinal, kFailed, kFailed, kFinal, kFinal));
  EXPECT_THROW(read(1, {.view = fragile}), Error);
  EXPECT_EQ(read(1, {.view = fragile, .ends = {.begin = kStart - 20s}}).size(), 2);
}

TEST_F(Results, AFilterMayUseTheWindowsBounds) {
  form();
  const expr::Expr recent = expr::call(
      ">=", {col("ts"),
             expr::call("-", {col("window_end"), expr::cast(expr::literal("7 seconds"), expr::kInterval)})});
  const TestView& view =
      create({.window = {30s, 10s},
              .terms = {{recent, [](const Record& r, TimeRange w) { return r.time >= w.end - 7s; }}},
              .keys = {"tariff"}});
  subscribe(0, all_views());
  feed_for(65s);
  expect_finals(view);
  world->run_for(11s);
  EXPECT_FALSE(told[view.def->id].open().empty());
}

TEST_F(Results, AViewWithMoreRowsThanFitInMemoryGetsItsFinalsAndHoldsUpNoOther) {
  form(3, 1, {}, size_t{8} << 20);
  const TestView& small = create({.window = {10s, 10s}, .keys = {"district"}});
  const TestView& huge = create({.window = {10s, 10s}, .keys = {"meter"}});
  SubscribeRequest request = all_views();
  request.from = kBeginningOfTime;
  subscribe(0, request);
  for (int64_t first = 0; first < 96'000; first += 2000) {
    std::vector<Record> many;
    for (int64_t meter = first; meter < first + 2000; ++meter) many.push_back({meter, kStart - 15s});
    write(many, {});
  }
  write(std::vector<Record>{{1, kStart - 5s}}, kStart);
  expect_finals(small);
  world->run_for(10s);
  EXPECT_EQ(told[huge.def->id].windows[kStart - 10s].status, Status::kFinal);
  expect_finals(huge);
  std::vector<int64_t> meters;
  for (const EventPtr& event : told[huge.def->id].events) {
    if (event->window.end == kStart - 10s && is_closed(event->status) && event->rows.rows > 0)
      std::ranges::copy(event->rows.columns[0].as<int64_t>(), std::back_inserter(meters));
  }
  EXPECT_TRUE(std::ranges::is_sorted(meters));
}

TEST_F(Results, AWindowThatWasTooLargeForMemoryLeavesTheDiskOnceItIsSent) {
  form(3, 1, {}, size_t{8} << 20);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  for (Timestamp time = kStart - 1min; time < kStart - 20s; time += 10s) {
    std::vector<Record> some(2000, {.time = time});
    for (int64_t meter = 0; meter < 60'000; write(some, {})) {
      for (Record& record : some) record.meter = meter++;
    }
  }
  write({}, kStart);
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kBeginningOfTime});
  int64_t most_bytes = 0;
  ASSERT_TRUE(world->run_until(
      [&] {
        most_bytes = std::max(most_bytes, metric("query_spill_bytes"));
        return told[view.def->id].final_through >= kStart - 20s;
      },
      2min));
  EXPECT_GT(most_bytes, 0);
  EXPECT_LT(most_bytes, metric("query_spilled_bytes_total") / 2);
}

TEST_F(Results, ViewsComeAndGoUnderLoadWithoutDisturbingOthers) {
  form();
  for (int i = 0; i < 20; ++i) {
    const TestView& view = create(random_view(world->random()));
    subscribe(i % 3, {.views = {view.def}, .from = kBeginningOfTime});
    feed_for(4s);
  }
  for (int i = 0; i < 10; ++i) {
    or_throw(world->run(catalog->change(catalog::DropView{views.front().def->name})));
    views.pop_front();
    feed_for(3s);
  }
  for (const TestView& view : views) expect_finals(view);
  EXPECT_THAT(subscription_error->message(), HasSubstr("has been dropped"));
}

TEST_F(Results, RetentionHidesWindowsThatItHasCutIntoAndLosesNoFinal) {
  form(3, 1, {.retention = 1min});
  const TestView& view = create({.window = {2min, 30s}, .keys = {"district"}});
  subscribe(0, all_views());
  feed_for(100s, 4);
  const std::string old_cursor = told[view.def->id].cursor;
  feed_for(300s, 4);
  expect_finals(view);
  const std::vector<WindowResult> kept = read(1, {.view = view.def, .finals_only = true});
  EXPECT_LT(kept.size(), 4);
  for (const auto& [end, lines] : by_end(kept)) EXPECT_EQ(lines, told[view.def->id].closed()[end]);

  const std::unique_ptr<Subscription> late =
      nodes[1].windows->subscribe({.views = {view.def}, .after = {old_cursor}});
  EXPECT_THROW(for (int i = 0; i < 5; ++i) world->run(late->next()), Error);
}

TEST_F(Results, BadCursorsAreRefused) {
  form();
  const TestView& view = create({.window = {10s, 10s}});
  for (const char* cursor : {"", "x", "2.1.", "2.9223372036854775807.0", "3.5.0", "2.5.0.1.1.1"}) {
    EXPECT_THROW(nodes[0].windows->subscribe({.views = {view.def}, .after = {cursor}}), Error) << cursor;
  }
}

TEST(Cursors, ThatAreDamagedAreRefusedOrMeanWhatTheySay) {
  const Cursor whole{.view = 2,
                     .through = kStart,
                     .cluster = 7,
                     .began_after = kStart - 1h,
                     .replacement = 9,
                     .former_rows_through = kStart - 1s,
                     .old_edges_through = kStart - 2s};
  ASSERT_EQ(Cursor::parse(whole.to_string()), whole);
  sim::Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string text = whole.to_string();
    text.replace(random.below(text.size()), random.below(20), random.below(3), "09f-._~"[random.below(7)]);
    try {
      const Cursor cursor = Cursor::parse(text);
      EXPECT_LE(cursor.old_edges_through, cursor.through + 1us) << text;
      EXPECT_EQ(Cursor::parse(cursor.to_string()), cursor) << text;
    } catch (const Error& error) {
      EXPECT_TRUE(error.is(sqlstate::kInvalidParameter)) << text;
    }
  }
}

}  // namespace
}  // namespace millrace::window
