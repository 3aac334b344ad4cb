// A reader gets each final whole and as it will stay, or an error.
#include "partition/clock/client.h"
#include "window/definition/cursor.h"
#include "window/definition/demands.h"
#include "window/read/records.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kStart = sim::World::kStart;
constexpr Timestamp kHour = kStart - 3h;

class Deliveries : public ClusterTest {
 protected:
  static ModelView without_panes(Duration size) {
    return {.window = {size, size},
            .terms = {{expr::call(">=", {col("ts"), col("window_start")}), [](auto&&...) { return true; }}}};
  }

  // Enough of them for a window to come in pages. One has no load.
  void write_meters(Timestamp time) {
    std::vector<Record> many(120'000, {.time = time, .load = 1});
    for (int64_t meter = 0; Record& record : many) record.meter = meter++;
    many[40'000].load = 0;
    write(many, {});
  }

  const TestView& form_with_large_view() {
    form(4, 1, {}, size_t{128} << 20);
    const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
    write({}, kHour);
    world->run_for(2s);
    write_meters(kHour);
    return view;
  }

  void expect_retired() {
    ASSERT_TRUE(world->run_until([&] { return subscription_error.has_value(); }, 60s));
    EXPECT_EQ(subscription_error->code(), "72000");
  }

  void expect_changed(const TestView& view, TimeRange period) {
    world->run_for(30s);
    EXPECT_THAT(told[view.def->id].changed, testing::ElementsAre(period));
    EXPECT_FALSE(subscription_error);
  }

  // The cursor of the first event that has one.
  std::string first_cursor(SubscribeRequest request) {
    const std::unique_ptr<Subscription> subscription = nodes[0].windows->subscribe(std::move(request));
    while (true) {
      for (const EventPtr& event : world->run(subscription->next())) {
        if (!event->cursor.empty()) return event->cursor;
      }
    }
  }
};

TEST_F(Deliveries, NoCursorIsRenewedByAWindowThatOnlyTheOldQueryLeftEmpty) {
  form(3, 1, {.retention = 7h});
  const auto is_first_district = [](const Record& record, TimeRange) { return record.district == 1; };
  const TestView& view =
      create({.window = {10s, 10s}, .terms = {{compare("district", "=", "1"), is_first_district}}});
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kHour});
  write(std::vector<Record>{{1, kHour + 1s, 1}, {1, kHour + 55s, 2}}, kHour + 1min);
  expect_finals(view);
  replace(view, {.window = {10s, 10s}});
  world->run_for(10s);
  EXPECT_FALSE(told[view.def->id].windows.contains(kHour + 1min));
}

TEST_F(Deliveries, ACursorFromBeforeTheFirstWatermarkSkipsNoFinal) {
  form();
  const TestView& view = create({.window = {10s, 10s}});
  const std::string cursor = first_cursor(all_views());
  write(std::vector<Record>{{1, kHour}, {1, kHour + 1h}}, kHour + 2h);
  world->run(partition::expire(*router, table->id, kHour + 1min));
  world->run_for(10s);
  subscribe(1, {.views = {view.def}, .after = {cursor}});
  expect_retired();
}

TEST_F(Deliveries, ACursorHasNoClaimToWhatWasGoneWhenItsSubscriptionBegan) {
  form();
  const TestView& view = create({.window = {10s, 10s}});
  write(std::vector<Record>{{1, kHour}, {1, kHour + 1h}}, kHour + 2h);
  world->run(partition::expire(*router, table->id, kHour + 1min));
  world->run_for(10s);
  const std::string cursor = first_cursor({.views = {view.def}, .from = kBeginningOfTime});
  write(std::vector<Record>{{1, kHour + 2h}}, kHour + 2h + 10s);
  subscribe(1, {.views = {view.def}, .after = {cursor}});
  EXPECT_TRUE(world->run_until([&] { return told[view.def->id].closed().contains(kHour + 2h + 10s); }, 10s));
  EXPECT_FALSE(subscription_error);
}

TEST_F(Deliveries, ACursorOfAnotherClusterIsRefused) {
  form();
  const TestView& view = create({.window = {10s, 10s}});
  write(std::vector<Record>{{1, kHour}}, kHour + 10s);
  Cursor cursor = Cursor::parse(first_cursor(all_views()));
  const auto resume = [&] {
    nodes[1].windows->subscribe({.views = {view.def}, .after = {cursor.to_string()}});
  };
  EXPECT_NO_THROW(resume());
  ASSERT_EQ(cursor.cluster, catalog->state()->cluster);
  cursor.cluster = 2;
  EXPECT_THROW(resume(), Error);
  cursor.cluster = 0;
  EXPECT_THROW(resume(), Error);
}

TEST(Cursors, OneWithoutAClusterIsRefused) {
  EXPECT_THAT(
      [] { Cursor::parse("2.1767214810000000.0"); },
      testing::Throws<Error>(testing::Property(&Error::message, testing::HasSubstr("which cluster"))));
}

TEST(Cursors, OneOfTheLastReleaseBeginsItsRestatementAgain) {
  EXPECT_EQ(Cursor::parse("2.90.7.50.10_ab~5"),
            (Cursor{2, timestamp(90), 7, kBeginningOfTime, 0, 0xab, timestamp(10), timestamp(5)}));
}

TEST(Cursors, OneFromAmidAnExchangeOfWindowsSaysHowFarTheOldOnesReach) {
  for (const char* text : {"2.90.7_ab.0.9.80.60", "2.90.7_ab.0.9.80.60.bridgedp3.40p5.60"})
    EXPECT_EQ(Cursor::parse(text).to_string(), "2.90.7_ab.0.9.80.60");
}

TEST(Cursors, AnyTextIsRefusedOrMeansWhatItIsWrittenAs) {
  constexpr std::string_view kLetters = "0123456789..._~-af ";
  sim::Random random(1);
  const std::string good =
      Cursor{2, timestamp(90), 7, timestamp(50), 9, 0xab, timestamp(10), kBeginningOfTime, 0xcd}.to_string();
  int taken = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::string text = good;
    for (uint64_t edits = random.below(4); edits > 0; --edits)
      text.replace(random.below(text.size()), random.below(3), random.below(3),
                   kLetters[random.below(kLetters.size())]);
    try {
      const Cursor cursor = Cursor::parse(text);
      EXPECT_EQ(Cursor::parse(cursor.to_string()), cursor) << text;
      ++taken;
    } catch (const Error& error) {
      EXPECT_TRUE(error.is(sqlstate::kInvalidParameter)) << text;
    }
  }
  EXPECT_GT(taken, 5000);
}

TEST_F(Deliveries, ASubscriberThatMissedARestatementOfAWindowThatIsGoneIsToldOfItsPeriod) {
  form();
  const TestView& view = create({.window = {10s, 10s}, .restate_within = 3h});
  write(std::vector<Record>{{1, kHour}, {1, kHour + 1h}}, kHour + 2h);
  const std::string cursor = first_cursor(all_views());
  write(std::vector<Record>{{2, kHour}}, {});
  world->run(partition::restate(*router, table->id, {kHour, kHour + 1s}));
  world->run(partition::expire(*router, table->id, kHour + 1min));
  world->run_for(10s);
  subscribe(1, {.views = {view.def}, .after = {cursor}});
  expect_changed(view, {kHour, kHour + 10s});
}

TEST_F(Deliveries, SoIsOneWhoseNodeWasCutOffMeanwhile) {
  form();
  const TestView& view = create({.window = {10s, 10s}, .restate_within = 3h});
  write(std::vector<Record>{{1, kHour}, {1, kHour + 1h}}, kHour + 2h);
  subscribe(2, {.views = {view.def}, .from = kBeginningOfTime});
  world->run_for(5s);
  world->isolate(nodes[2].machine->address());
  world->run_for(5s);
  write(std::vector<Record>{{2, kHour}}, {});
  world->run(partition::restate(*router, table->id, {kHour, kHour + 1s}));
  world->run(partition::expire(*router, table->id, kHour + 1min));
  world->run_for(10s);
  world->heal();
  expect_changed(view, {kHour, kHour + 10s});
}

TEST_F(Deliveries, ARestatementOfAWindowThatWasCutBeforeEndsNoSubscription) {
  form();
  const TestView& view = create({.window = {1min, 1min}});
  write(std::vector<Record>{{1, kHour}, {1, kHour + 1h}}, kHour + 2h);
  subscribe(2, {.views = {view.def}, .from = kBeginningOfTime});
  write(std::vector<Record>{{2, kHour + 30s}}, {});
  world->run_for(5s);
  world->run(partition::expire(*router, table->id, kHour + 10s));
  world->run_for(5s);
  world->run(partition::restate(*router, table->id, {kHour, kHour + 1min}));
  world->run_for(10s);
  EXPECT_FALSE(subscription_error);
}

TEST_F(Deliveries, NorDoesItEndACursor) {
  form();
  const TestView& view = create({.window = {1min, 1min}});
  write(std::vector<Record>{{1, kHour}, {1, kHour + 1h}}, kHour + 2h);
  const std::string cursor = first_cursor(all_views());
  write(std::vector<Record>{{2, kHour + 30s}}, {});
  world->run(partition::expire(*router, table->id, kHour + 10s));
  world->run_for(5s);
  world->run(partition::restate(*router, table->id, {kHour, kHour + 1min}));
  subscribe(1, {.views = {view.def}, .after = {cursor}});
  world->run_for(10s);
  EXPECT_FALSE(subscription_error);
}

TEST_F(Deliveries, ALateRecordThatHasExpiredEndsNoCursor) {
  form();
  const TestView& view = create({.window = {10s, 10s}});
  write(std::vector<Record>{{1, kHour}, {1, kHour + 1h}}, kHour + 2h);
  const std::string cursor = first_cursor(all_views());
  write(std::vector<Record>{{2, kHour}}, {});
  world->run(partition::expire(*router, table->id, kHour + 1min));
  world->run_for(10s);
  world->run(partition::restate(*router, table->id, {kHour, kHour + 1s}));
  subscribe(1, {.views = {view.def}, .after = {cursor}});
  world->run_for(10s);
  EXPECT_FALSE(subscription_error);
}

TEST_F(Deliveries, ANewRollupsFirstCursorHasNoClaimToTheWindowThatWasCut) {
  form();
  write(std::vector<Record>{{1, kHour}, {1, kHour + 20min}}, kHour + 30min);
  const TestView& view = create({.window = {1h, 1h}});
  world->run(partition::expire(*router, table->id, kHour + 1min));
  world->run_for(10s);
  or_throw(world->run(catalog->change(
      catalog::CreateTable{define_saved_windows(*table, *view.def, {view.def->id, std::nullopt}, 0)})));
  world->run(announce_views(*router, *catalog->state(), table->id));
  world->run_for(10s);
  subscribe(1, {.views = {view.def}, .after = {first_cursor(all_views())}});
  write(std::vector<Record>{{1, kHour + 1h}}, kHour + 2h);
  EXPECT_TRUE(world->run_until([&] { return told[view.def->id].closed().contains(kHour + 2h); }, 10s));
  EXPECT_FALSE(subscription_error);
}

TEST_F(Deliveries, ACursorWithOldEdgesResumesOnlyOnceRetentionHasPassedThem) {
  form();
  const TestView& view = create({.window = {10s, 10s}});
  write(std::vector<Record>{{1, kHour}, {1, kHour + 20min}}, kHour + 30min);
  Cursor cursor = Cursor::parse(first_cursor(all_views()));
  cursor.former_rows_through = cursor.old_edges_through = kHour + 1min;
  subscribe(1, {.views = {view.def}, .after = {cursor.to_string()}});
  expect_retired();

  subscription_error.reset();
  world->run(partition::expire(*router, table->id, kHour + 1min));
  world->run_for(10s);
  subscribe(1, {.views = {view.def}, .after = {cursor.to_string()}});
  write(std::vector<Record>{{1, kHour + 31min}}, kHour + 32min);
  EXPECT_TRUE(
      world->run_until([&] { return told[view.def->id].closed().contains(kHour + 31min + 10s); }, 10s));
  EXPECT_EQ(Cursor::parse(told[view.def->id].cursor).old_edges_through, kBeginningOfTime);
}

TEST_F(Deliveries, TheLastCursorOfAQuietViewOutlastsRetention) {
  form();
  const TestView& view = create(
      {.window = {10s, 10s}, .terms = {{compare("district", "=", "1"), [](auto&&...) { return true; }}}});
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kHour});
  write(std::vector<Record>{{1, kHour, 1}, {1, kHour + 10min}, {1, kHour + 1h}}, kHour + 2h);
  world->run_for(10s);
  world->run(partition::expire(*router, table->id, kHour + 30min));
  world->run_for(10s);
  ASSERT_FALSE(subscription_error);
  subscribe(1, {.views = {view.def}, .after = {told[view.def->id].cursor}});
  world->run_for(10s);
  EXPECT_FALSE(subscription_error);
}

TEST_F(Deliveries, AQuietViewsSubscriberCanStayAwayForMuchOfTheRetention) {
  form(3, 1, {.retention = 4min});
  const TestView& view = create(
      {.window = {10s, 10s}, .terms = {{compare("district", "=", "77"), [](auto&&...) { return true; }}}});
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kBeginningOfTime});
  write(std::vector<Record>{{1, kStart, 77}}, kStart);
  feed_for(10min, 2);
  EXPECT_LE(std::ranges::count(told[view.def->id].events, Event::Type::kWindow, &Event::type), 8);
  nodes[0].machine->kill();
  feed_for(100s, 2);
  subscribe(1, {.views = {view.def}, .after = {told[view.def->id].cursor}});
  world->run_for(10s);
  EXPECT_FALSE(subscription_error);
}

class HealedAfterSeconds : public Deliveries, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, HealedAfterSeconds, testing::Range(8, 28, 2));

// In some of these it has just given up on the clock, and then reaches the partitions.
TEST_P(HealedAfterSeconds, AReaderWithOldMarksDoesNotTakeDeletedWindowsForEmpty) {
  form(9);
  const TestView& view = create(without_panes(10s));
  write(std::vector<Record>{{1, kHour}, {1, kHour + 1h}}, kHour + 2h);
  const auto is_apart = [&](const Node& node) {
    return std::ranges::count(table->clock, node.machine->address()) == 0;
  };
  const size_t home = std::ranges::find_if(nodes, is_apart) - nodes.begin();
  subscribe(home, {.views = {view.def}, .from = kHour + 2h});
  world->run_for(5s);
  for (const Address& replica : table->clock) world->cut(replica, nodes[home].machine->address());
  world->run(partition::expire(*router, table->id, kHour + 1min));
  world->run_for(5s);
  world->schedule(GetParam() * 1s, [&] { world->heal(); });
  subscribe(home,
            {.views = {view.def},
             .after = {Cursor{.view = view.def->id, .through = kHour, .cluster = catalog->state()->cluster}
                           .to_string()}});
  expect_retired();
}

TEST_F(Deliveries, VerifyingLeavesOutTheWindowsThatExpireMeanwhile) {
  form();
  const TestView& view = create({.window = {10s, 10s}});
  std::vector<Record> some = {{1, kHour}};
  for (int window = 0; window < 300; ++window) some.push_back({1, kHour + 1h + window * 10s});
  write(some, kHour + 2h);
  world->run_for(5s);
  TaskScope expiring;
  world->schedule(50ms, [&] { expiring.spawn(partition::expire(*router, table->id, kHour + 1h + 100s)); });
  const Verification found = world->run(nodes[0].windows->verify(view.def, {}, 1000));
  EXPECT_THAT(found.wrong, testing::IsEmpty());
  EXPECT_EQ(found.windows, 290);
}

TEST_F(Deliveries, AWindowWithoutPanesWaitsForARestatementThatWaitsForAnother) {
  form();
  const TestView& view = create(without_panes(1h));
  const Timestamp start = floor_to(kHour, 1h);
  write(std::vector<Record>{{1, start}}, start + 10min);
  subscribe(0, all_views());
  write(std::vector<Record>{{2, start + 1s}}, {});
  world->run_for(2s);
  TaskScope restating;
  const auto restate = [&](TimeRange period) -> Task<> {
    co_await partition::restate(*router, table->id, period);
  };
  for (int day = 1; day < 12; ++day) restating.spawn(restate({start - day * 24h, start - day * 24h + 1h}));
  world->run_for(10ms);
  restating.spawn(restate({start, start + 10min}));
  world->run_for(10ms);
  write({}, start + 1h);
  const partition::ClockState marks = world->run(partition::read_clock(*router, table->id)).marks;
  ASSERT_EQ(marks.seal(), start + 1h);
  world->run_for(60s);
  EXPECT_EQ(told[view.def->id].closed()[start + 1h], Lines{"2|||"});
}

TEST_F(Deliveries, AViewWithoutPanesIsNotReportedFinalWhileAPartitionHasNoMajority) {
  form(7);
  const TestView& view = create(without_panes(10s));
  write(std::vector<Record>{{1, kHour}}, kHour + 10s);
  world->run_for(5s);
  const size_t home = merger_of(view.def);
  const auto final_through = [&] { return world->run(nodes[home].windows->status())[0].final_through; };
  EXPECT_EQ(final_through(), kHour + 10s);

  // Two replicas of a partition, whose loss leaves the clock and the shards their majorities.
  std::vector<Address> lost;
  for (size_t pair = 0; pair < 3 * table->partitions.size(); ++pair) {
    partition::Replicas two = table->partitions[pair / 3];
    two.erase(two.begin() + pair % 3);
    const auto survives = [&](const partition::Replicas& group) {
      return std::ranges::count(group, two[0]) == 0 || std::ranges::count(group, two[1]) == 0;
    };
    if (survives(table->clock) && std::ranges::count(two, nodes[home].machine->address()) == 0 &&
        std::ranges::all_of(table->shards, [&](const auto& shard) { return survives(shard.replicas); }))
      lost = two;
  }
  ASSERT_FALSE(lost.empty());
  for (const Node& node : nodes) {
    if (std::ranges::count(lost, node.machine->address()) > 0) node.machine->pause();
  }
  world->run_for(5s);
  world->run(partition::seal(*router, table->id, kHour + 40s));
  world->run_for(5s);
  EXPECT_NE(final_through(), kHour + 40s);
  for (const Node& node : nodes) {
    if (std::ranges::count(lost, node.machine->address()) > 0) node.machine->resume();
  }
  world->run_for(10s);
  EXPECT_EQ(final_through(), kHour + 40s);
}

TEST_F(Deliveries, APagedWindowEndsAsFailedWhereTheFilterFails) {
  const TestView& view = form_with_large_view();
  SubscribeRequest request{.views = {view.def}, .emit = Emit::kFinal};
  const expr::Expr quotient = expr::call("/", {expr::number("1"), expr::column(3, expr::kBigint)});
  request.filters[view.def->id] = expr::call(">", {quotient, expr::number("0")});
  subscribe(0, request);
  write({}, kHour + 10s);
  world->run_for(5s);
  EXPECT_EQ(told[view.def->id].final_through, kHour + 10s);
  EXPECT_EQ(told[view.def->id].windows[kHour + 10s].status, Status::kFailed);
  EXPECT_EQ(Cursor::parse(told[view.def->id].cursor).through, kHour + 10s);
}

TEST_F(Deliveries, AWindowIsVerifiedThoughItsRowsDoNotFitInMemoryAtOnce) {
  const TestView& view = form_with_large_view();
  std::vector<Record> more(280'000, {.time = kHour});
  for (int64_t meter = 120'000; Record& record : more) record.meter = meter++;
  write(more, kHour + 10s);
  world->run_for(5s);
  const Verification found = world->run(nodes[0].windows->verify(view.def, {}, 10));
  EXPECT_THAT(found.wrong, testing::IsEmpty());
  EXPECT_EQ(found.rows, 400'000);
}

TEST_F(Deliveries, LookupsInALargeOpenWindowLeaveRoomForItsFinal) {
  const TestView& view = form_with_large_view();
  for (int lookup = 1; lookup <= 40; ++lookup) {
    write(std::vector<Record>{{7, kHour + lookup * 1ms}}, {});
    // Some readers leave after their first page.
    EXPECT_FALSE(read(0, {.view = view.def, .in_parts = true}, lookup <= 20 ? SIZE_MAX : 1).empty());
  }
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal});
  write({}, kHour + 10s);
  expect_finals(view);
  EXPECT_EQ(metric("window_pane_sets_suspended_total") + metric("window_open_panes_dropped_total"), 0);
}

TEST_F(Deliveries, ALargeFinalComesLongAfterItsMergerHasLetGoOfIt) {
  const TestView& view = form_with_large_view();
  const std::unique_ptr<Subscription> first =
      nodes[0].windows->subscribe({.views = {view.def}, .emit = Emit::kFinal});
  write({}, kHour + 10s);
  for (const Timestamp time : {kHour + 1min, kHour + 2min}) {
    world->run_for(20s);
    write({}, time);
  }
  world->run_for(20s);
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kHour});
  world->run_for(10s);
  expect_finals(view);
}

TEST_F(Deliveries, SubscribersThatStallInALargeWindowKeepNobodyFromHistory) {
  const TestView& large = form_with_large_view();
  const TestView& small = create(without_panes(10s));
  write({}, kHour + 10s);
  write({}, kHour + 30s);
  world->run_for(3s);
  const SubscribeRequest history{.views = {large.def}, .emit = Emit::kFinal, .from = kHour};
  const std::array stalled = {nodes[0].windows->subscribe(history), nodes[0].windows->subscribe(history)};
  world->run_for(3s);
  subscribe(0, {.views = {small.def}, .emit = Emit::kFinal, .from = kHour});
  expect_finals(small);
}

}  // namespace
}  // namespace millrace::window
