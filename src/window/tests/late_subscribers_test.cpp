// What subscribers hear of late records.
#include "partition/clock/client.h"
#include "window/definition/cursor.h"
#include "window/subscribe/change_follower.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Timestamp kHour = sim::World::kStart - 3h;

class LateSubscribers : public ClusterTest {
 protected:
  void SetUp() override { form(3, 1, {.allowed_lateness = std::nullopt}); }

  // Three meters in each window of ten seconds, for a minute, which the subscriber then has.
  void follow_a_minute(const TestView& view, Emit emit, SubscribeRequest request = {}) {
    write({}, kHour);
    request.views = {view.def};
    request.emit = emit;
    request.from = kHour;
    subscribe(0, request);
    std::vector<Record> some;
    for (Timestamp time = kHour; time < kHour + 1min; time += 10s) {
      for (int64_t meter = 1; meter <= 3; ++meter) some.push_back({meter, time, 1, "day", meter});
    }
    write(some, kHour + 1min);
    ASSERT_TRUE(world->run_until([&] { return told[view.def->id].final_through >= kHour + 1min; }, 5s));
    news(view);
  }

  void write_late(std::vector<Record> late, Duration wait = 10s) {
    write(late, {});
    world->run_for(wait);
  }

  // The windows' messages since the last call.
  std::vector<EventPtr> news(const TestView& view) {
    std::vector<EventPtr> events = std::exchange(told[view.def->id].events, {});
    std::erase_if(events, [](const EventPtr& event) { return event->type != Event::Type::kWindow; });
    return events;
  }

  // Each as "second of its end: rows - removed", or "second whole: rows".
  Lines news_as_text(const TestView& view) {
    Lines lines;
    for (const EventPtr& event : news(view)) {
      EXPECT_EQ(event->status, Status::kRestated);
      lines.push_back(fmt::format("{}{}: {}", (event->window.end - kHour) / 1s, event->whole ? " whole" : "",
                                  fmt::join(lines_of(event->rows), " ")));
      for (const std::string& line : lines_of(event->removed)) lines.back() += " - " + line;
    }
    return lines;
  }

  static ModelView::Term in_district_1() {
    return {compare("district", "=", "1"),
            [](const Record& record, TimeRange) { return record.district == 1; }};
  }

  Task<> await_release() {
    while (is_held) co_await sleep(nodes[0].machine->runtime(), 100ms);
  }

  bool is_held = false;
};

TEST_F(LateSubscribers, AChangedWindowComesWholeAndNoOtherDoes) {
  const TestView& view = create({.window = {10s, 10s}, .terms = {in_district_1()}, .keys = {"meter"}});
  follow_a_minute(view, Emit::kFinal);
  write_late({{2, kHour + 11s, 1, "day", 7}, {2, kHour + 31s, 2, "day", 7}});
  EXPECT_THAT(news_as_text(view), ElementsAre("20 whole: 1|1|1|1| 2|2|9|7| 3|1|3|3|"));
  EXPECT_THAT(told[view.def->id].changed, IsEmpty());
}

TEST_F(LateSubscribers, AWindowComesWholeAtMostEveryThirtySecondsAndOthersAtOnce) {
  const TestView& view = create({.window = {10s, 10s}});
  follow_a_minute(view, Emit::kAll);
  write_late({{1, kHour + 1s}}, 5s);
  write_late({{1, kHour + 11s}}, 5s);
  EXPECT_EQ(news(view).size(), 2);
  std::vector<Duration> sent_at;
  for (int record = 0; record < 1000; ++record) {
    write_late({{100 + record, kHour + 21s}}, 100ms);
    if (!news(view).empty()) sent_at.push_back(world->elapsed());
  }
  ASSERT_GE(sent_at.size(), 4);
  for (size_t i = 1; i < sent_at.size(); ++i) EXPECT_GT(sent_at[i] - sent_at[i - 1], 29'500ms);
  world->run_for(35s);
  expect_finals(view);
  EXPECT_THAT(told[view.def->id].changed, IsEmpty());
}

TEST_F(LateSubscribers, OnlyTheRowsThatChangeOrLeaveAreSent) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}, .skipped = 0});
  follow_a_minute(view, Emit::kChanges);
  write_late({{2, kHour + 11s, 1, "day", 7}});
  EXPECT_THAT(news_as_text(view), ElementsAre("20: 2|2|9|7|"));
  const uint32_t first = told[view.def->id].restatement;
  write_late({{2, kHour + 12s}});
  EXPECT_THAT(news_as_text(view), ElementsAre("20:  - 2|2|9|7|"));
  EXPECT_GT(told[view.def->id].restatement, first);
  expect_finals(view);
}

TEST_F(LateSubscribers, AChangeIsOneMessageThoughOthersWereGivenVersionsInBetween) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}, .skipped = 0});
  follow_a_minute(view, Emit::kChanges);
  // It takes a restatement at once, so the others are pending together.
  write_late({{1, kHour + 1s}}, 700ms);
  news(view);
  std::vector<std::unique_ptr<Subscription>> others;
  for (const Record& late : {Record{2, kHour + 11s}, Record{3, kHour + 11s}, Record{2, kHour + 12s}}) {
    write({&late, 1}, {});
    read(1, {.view = view.def, .ends = {kHour + 20s, kHour + 21s}});
    others.push_back(nodes[others.size()].windows->subscribe(
        {.views = {view.def}, .emit = Emit::kChanges, .from = kHour}));
    world->run_for(100ms);
  }
  world->run_for(10s);
  EXPECT_THAT(news_as_text(view), ElementsAre(testing::StartsWith("20: 3|2|3|3| - 2|")));
  expect_finals(view);
}

TEST_F(LateSubscribers, AGroupThatDropsOutOfATopIsRemoved) {
  const TestView& view =
      create({.window = {10s, 10s}, .keys = {"meter"}, .top = ModelView::Best{2, Top::Ties::kByKeys}});
  follow_a_minute(view, Emit::kChanges);
  write_late({{3, kHour + 11s}});
  EXPECT_THAT(news_as_text(view), ElementsAre("20: 3|2|3|3| - 2|1|2|2|"));
  write_late({{9, kHour + 11s}});
  EXPECT_THAT(news(view), IsEmpty());
}

TEST_F(LateSubscribers, ARowThatStopsPassingTheFilterIsRemoved) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  SubscribeRequest request;
  request.filters[view.def->id] = expr::call("=", {expr::column(1, expr::kBigint), expr::number("1")});
  follow_a_minute(view, Emit::kChanges, request);
  write_late({{2, kHour + 11s}});
  EXPECT_THAT(news_as_text(view), ElementsAre("20:  - 2|1|2|2|"));
  write_late({{2, kHour + 12s}});
  EXPECT_THAT(news(view), IsEmpty());
}

TEST_F(LateSubscribers, AViewWithoutPanesSendsOnlyChangedRowsToo) {
  const TestView& view =
      create({.window = {10s, 10s},
              .terms = {{expr::call(">=", {col("ts"), col("window_start")}), [](auto&&...) { return true; }}},
              .keys = {"meter"}});
  follow_a_minute(view, Emit::kChanges);
  write_late({{2, kHour + 11s}});
  EXPECT_THAT(news_as_text(view), ElementsAre("20: 2|2|2|2|"));
}

TEST_F(LateSubscribers, ALargeWindowThatMustComeWholeDoesSoAtMostEveryThirtySeconds) {
  const TestView& view =
      create({.window = {10s, 10s},
              .terms = {{expr::call(">=", {col("ts"), col("window_start")}), [](auto&&...) { return true; }}},
              .keys = {"meter"}});
  // Too large for the node to keep, to compare with.
  std::vector<Record> many(240'000, {.time = kHour + 5s});
  for (int64_t meter = 0; Record& record : many) record.meter = meter++;
  write({}, kHour);
  write(many, {});
  follow_a_minute(view, Emit::kChanges);
  for (int64_t meter = 0; meter < 5; ++meter) write_late({{meter, kHour + 6s}}, 4s);
  const auto windows_sent = [&] { return std::ranges::count(news(view), false, &Event::more); };
  EXPECT_EQ(windows_sent(), 1);
  world->run_for(20s);
  EXPECT_EQ(windows_sent(), 1);
  expect_finals(view);
}

class LateSubscribersOf : public LateSubscribers, public testing::WithParamInterface<Emit> {};
INSTANTIATE_TEST_SUITE_P(, LateSubscribersOf, testing::Values(Emit::kAll, Emit::kFinal, Emit::kChanges));

// A subscriber that sees only meter 1 leaves after its minute, and resumes.
class UnderAPolicy : public LateSubscribersOf {
 protected:
  const TestView& follow_and_leave(ModelView model = {.window = {10s, 10s}, .keys = {"meter"}}) {
    const TestView& view = create(std::move(model));
    request.policies[view.def->id] = expr::call("=", {expr::column(0, col("meter").type), expr::number("1")});
    request.filters = request.policies;
    request.views = {view.def};
    request.emit = GetParam();
    request.from = kHour;
    follow_a_minute(view, GetParam(), request);
    is_reading = false;
    world->run_for(3s);
    request.after = {told[view.def->id].cursor};
    return view;
  }

  // The ends of the windows that come, in seconds.
  std::vector<int64_t> resume(const TestView& view) {
    const std::unique_ptr<Subscription> subscription = nodes[1].windows->subscribe(request);
    std::vector<int64_t> ends;
    for (const Duration until = world->elapsed() + 10s; world->elapsed() < until;) {
      for (const EventPtr& event : world->run(subscription->next())) {
        told[view.def->id].take(*event, 1);
        if (event->type == Event::Type::kWindow) ends.push_back((event->window.end - kHour) / 1s);
      }
    }
    request.after = {told[view.def->id].cursor};
    return ends;
  }

  SubscribeRequest request;
};

TEST_P(UnderAPolicy, AQuickResumptionBringsOnlyTheWindowsWhoseVisibleRowsHaveChanged) {
  const TestView& view = follow_and_leave();
  edit(3, std::nullopt);
  edit(7, std::nullopt);
  write_late({{2, kHour + 1s}, {1, kHour + 41s}, {2, kHour - 1h}, {9, kHour + 51s}});
  EXPECT_THAT(resume(view), ElementsAre(20, 50));
  EXPECT_THAT(told[view.def->id].windows[kHour + 20s].rows, IsEmpty());
  EXPECT_THAT(told[view.def->id].changed, IsEmpty());
}

TEST_P(UnderAPolicy, ALateResumptionBringsAllWindowsAndAnnouncesOnlyDays) {
  const TestView& view = follow_and_leave();
  edit(3, std::nullopt);
  write_late({{2, kHour - 48h}}, 5min);
  EXPECT_THAT(resume(view), ElementsAre(10, 20, 30, 40, 50, 60));
  EXPECT_THAT(told[view.def->id].windows[kHour + 20s].rows, IsEmpty());
  const Timestamp day = floor_to(kHour - 48h, 24h);
  EXPECT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{day, day + 24h}));
}

// The `changed` message names the whole day, and so puts all its windows in doubt.
TEST_P(UnderAPolicy, AnAnnouncedDayBringsNoWindowInWhichOnlyHiddenRowsHaveChanged) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  request.policies[view.def->id] = expr::call("=", {expr::column(0, col("meter").type), expr::number("1")});
  request.filters = request.policies;
  follow_a_minute(view, GetParam(), request);
  // Under Emit::kFinal, the second of these has to wait.
  write_late({{2, kHour + 11s}});
  write_late({{2, kHour + 12s}});
  write_late({{1, kHour - 10s}, {2, kHour + 31s}, {1, kHour + 41s, 1, "day", 7}}, 1min);
  EXPECT_THAT(news_as_text(view), ElementsAre("50 whole: 1|2|8|7|"));
  EXPECT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{floor_to(kHour, 24h), kHour + 1min}));
}

TEST_P(UnderAPolicy, AnAnnouncedDayBringsAllItsWindowsIfTheChangeLogsCannotTell) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  // No single record decides a count.
  request.policies[view.def->id] = expr::call("<", {expr::column(1, expr::kBigint), expr::number("2")});
  request.filters = request.policies;
  follow_a_minute(view, GetParam(), request);
  write_late({{2, kHour - 10s}, {2, kHour + 31s}}, 1min);
  EXPECT_EQ(news(view).size(), 6);
  EXPECT_EQ(told[view.def->id].windows[kHour + 40s].rows.size(), 2);
  EXPECT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{floor_to(kHour, 24h), kHour + 1min}));
}

// The change logs cannot tell whether a change is visible, as in a view on a view. Meter 2's are not.
class UnderAPolicyOnCounts : public LateSubscribers {
 protected:
  // The window that ends at second 20 then waits to be read again.
  const TestView& follow_and_change_twice(SubscribeRequest request = {}) {
    const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
    request.policies[view.def->id] = expr::call("<", {expr::column(1, expr::kBigint), expr::number("2")});
    request.filters = request.policies;
    write({}, kHour);
    write(std::vector<Record>{{2, kHour + 15s}}, {});
    follow_a_minute(view, Emit::kFinal, request);
    write_late({{2, kHour + 11s}}, 5s);
    write_late({{2, kHour + 12s}}, 5s);
    EXPECT_THAT(news(view), IsEmpty());
    return view;
  }

  std::vector<int64_t> ends_of_news(const TestView& view) {
    std::vector<int64_t> ends;
    for (const EventPtr& event : news(view)) ends.push_back((event->window.end - kHour) / 1s);
    return ends;
  }
};

TEST_F(UnderAPolicyOnCounts, AWindowThatAnAnnouncementHasOvertakenComesWithAllOfItsDay) {
  const TestView& view = follow_and_change_twice();
  write_late({{2, kHour - 10s}}, 2min);
  EXPECT_THAT(ends_of_news(view), ElementsAre(10, 20, 30, 40, 50, 60));
  EXPECT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{floor_to(kHour, 24h), kHour + 1min}));
}

TEST_F(UnderAPolicyOnCounts, AWindowThatWaitsComesNoLaterThanTheRestOfItsDay) {
  const TestView& view = follow_and_change_twice();
  write_late({{2, kHour - 10s}, {1, kHour + 41s}}, 2min);
  EXPECT_THAT(ends_of_news(view), ElementsAre(10, 20, 30, 40, 50, 60));
  EXPECT_EQ(told[view.def->id].windows[kHour + 50s].rows.size(), 2);
}

TEST_F(UnderAPolicyOnCounts, AWindowThatIsOvertakenWhileItIsSentComesWithAllOfItsDay) {
  const TestView& view =
      follow_and_change_twice({.before_change = [this](Timestamp) { return await_release(); }});
  is_held = true;
  world->run_for(ChangeFollower::kAnnounceAfter + 10s);
  ASSERT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{floor_to(kHour, 24h), kHour + 1min}));
  is_held = false;
  world->run_for(2min);
  EXPECT_THAT(ends_of_news(view), ElementsAre(10, 20, 30, 40, 50, 60));
}

TEST_F(UnderAPolicyOnCounts, TheRestOfAnOvertakenRoundDoesNotWaitForTheWindowsThatItHasSent) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  SubscribeRequest request{.before_change = [this](Timestamp end) -> Task<> {
    if (end == kHour + 50s) co_await await_release();
  }};
  request.policies[view.def->id] = expr::call("<", {expr::column(1, expr::kBigint), expr::number("2")});
  request.filters = request.policies;
  follow_a_minute(view, Emit::kFinal, request);
  write_late({{7, kHour + 1s}, {7, kHour + 41s}}, 3s);
  ASSERT_THAT(ends_of_news(view), ElementsAre(10, 50));
  is_held = true;
  write_late({{8, kHour + 1s}, {8, kHour + 41s}}, 0s);
  ASSERT_TRUE(world->run_until([&] { return !told[view.def->id].changed.empty(); }, 1min));
  ASSERT_THAT(ends_of_news(view), ElementsAre(10));
  is_held = false;
  world->run_for(3s);
  EXPECT_THAT(ends_of_news(view), testing::Contains(50));
  EXPECT_EQ(told[view.def->id].windows[kHour + 50s].rows.size(), 5);
}

TEST_P(UnderAPolicy, AWindowThatIsOvertakenWhileItIsSentComesOnlyForVisibleChanges) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  request.policies[view.def->id] = expr::call("=", {expr::column(0, col("meter").type), expr::number("1")});
  request.filters = request.policies;
  request.before_change = [this](Timestamp) { return await_release(); };
  follow_a_minute(view, GetParam(), request);
  is_held = true;
  write_late({{2, kHour + 11s}, {1, kHour + 41s, 1, "day", 7}}, ChangeFollower::kAnnounceAfter + 2s);
  ASSERT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{floor_to(kHour, 24h), kHour + 1min}));
  is_held = false;
  world->run_for(2min);
  EXPECT_THAT(news_as_text(view), ElementsAre("50 whole: 1|2|8|7|"));
}

TEST_P(UnderAPolicy, AWindowThatAHiddenRowHadMadeFailComesOnceThatIsGone) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  const expr::Expr quotient = expr::call("/", {expr::number("1"), expr::column(3, expr::kBigint)});
  request = {.views = {view.def}, .emit = GetParam(), .from = kHour};
  request.policies[view.def->id] = expr::call("=", {expr::column(0, col("meter").type), expr::number("1")});
  // It stands for an expression of the view's, which meets hidden rows too.
  request.filters[view.def->id] =
      expr::call("and", {expr::call(">", {quotient, expr::number("0")}), request.policies[view.def->id]});
  write({}, kHour);
  write(std::vector<Record>{{1, kHour, 1, "day", 1}, {2, kHour, 1, "day", 0}}, kHour + 10s);
  EXPECT_THAT(resume(view), ElementsAre(10));
  EXPECT_EQ(told[view.def->id].windows[kHour + 10s].status, Status::kFailed);
  edit(1, std::nullopt);
  world->run_for(5s);
  EXPECT_THAT(resume(view), ElementsAre(10));
  EXPECT_EQ(told[view.def->id].windows[kHour + 10s].rows.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Emits, UnderAPolicy, testing::Values(Emit::kFinal, Emit::kChanges));

TEST_P(LateSubscribersOf, AClosedWindowsFirstRowsComeWhole) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  follow_a_minute(view, GetParam());
  write({}, kHour + 2min);
  world->run_for(3s);
  write_late({{2, kHour + 71s}});
  EXPECT_THAT(news_as_text(view), ElementsAre("80 whole: 2|1|||"));
}

TEST_P(LateSubscribersOf, WindowsBeforeTheBeginningComeOnlyIfThatWasNotChosenAlsoAfterAResume) {
  const TestView& chosen = create({.window = {10s, 10s}});
  const TestView& other = create({.window = {10s, 10s}, .keys = {"meter"}});
  follow_a_minute(chosen, GetParam());
  subscribe(0, {.views = {other.def}, .emit = GetParam()});
  world->run_for(3s);
  news(other);
  for (size_t node = 0; node < 2; ++node) {
    const Timestamp time = kHour - 1min * (node + 1);
    write_late({{2, time}});
    EXPECT_THAT(news(chosen), IsEmpty());
    EXPECT_THAT(std::exchange(told[chosen.def->id].changed, {}), ElementsAre(TimeRange{time, time + 10s}));
    EXPECT_THAT(news_as_text(other), ElementsAre(testing::EndsWith("whole: 2|1|||")));
    if (node > 0) break;
    nodes[0].machine->kill();
    // The ways out add this to each cursor.
    subscribe(1, {.views = {chosen.def, other.def},
                  .emit = GetParam(),
                  .after = {told[chosen.def->id].cursor + Cursor::suffix_for(kHour, true),
                            told[other.def->id].cursor + Cursor::suffix_for(kHour + 50s, false)}});
    world->run_for(5s);
  }
}

TEST_P(LateSubscribersOf, ChangesBeforeRestateWithinAreOneMessageWithoutRows) {
  const TestView& view = create({.window = {10s, 10s}, .restate_within = 20s});
  follow_a_minute(view, GetParam());
  write_late({{1, kHour + 1s}, {1, kHour + 39s}, {1, kHour + 41s}});
  EXPECT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{kHour, kHour + 40s}));
  EXPECT_THAT(news_as_text(view), ElementsAre(testing::StartsWith("50")));
}

TEST_P(LateSubscribersOf, TheLastCursorBringsNothingAgainAndMissesNothing) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  follow_a_minute(view, GetParam());
  write_late({{1, kHour + 1s}, {1, kHour + 41s}});
  nodes[0].machine->kill();
  EXPECT_EQ(news(view).size(), 2);
  write_late({{1, kHour + 21s}});
  subscribe(1, {.views = {view.def}, .emit = GetParam(), .after = {told[view.def->id].cursor}});
  world->run_for(10s);
  EXPECT_THAT(news_as_text(view), ElementsAre(testing::StartsWith("30")));
  expect_finals(view);
}

TEST_P(LateSubscribersOf, AWindowThatProgressHasPassedIsNoFinalAfterAResume) {
  const TestView& view = create({.window = {10s, 10s}});
  follow_a_minute(view, GetParam());
  write({}, kHour + 2min);
  world->run_for(3s);
  nodes[0].machine->kill();
  world->run_for(5s);
  // The first takes a restatement at once, so the second is still pending.
  write_late({{1, kHour + 61s}}, 1s);
  write(std::vector<Record>{{1, kHour + 81s}}, {});
  subscribe(1, {.views = {view.def}, .emit = GetParam(), .after = {told[view.def->id].cursor}});
  world->run_for(10s);
  EXPECT_THAT(news_as_text(view), ElementsAre("70 whole: 1|||", "90 whole: 1|||"));
  // That counts for the window's thirty seconds.
  write_late({{2, kHour + 61s}});
  EXPECT_EQ(news(view).size(), GetParam() == Emit::kChanges ? 1 : 0);
  world->run_for(15s);
  expect_finals(view);
}

// It takes one message from each subscription, so it would never end if a restatement were begun again.
TEST_P(LateSubscribersOf, CursorsFromTheMiddleOfRestatementsMissNoChange) {
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  follow_a_minute(view, GetParam());
  nodes[0].machine->kill();
  Told& subscriber = told[view.def->id];
  const auto take_one = [&](size_t node) {
    const std::unique_ptr<Subscription> subscription = nodes[node].windows->subscribe(
        {.views = {view.def}, .emit = GetParam(), .after = {subscriber.cursor}});
    for (int waits = 0; waits < 4; ++waits) {
      for (const EventPtr& event : world->run(subscription->next())) {
        if (event->type == Event::Type::kProgress) continue;
        subscriber.take(*event, 1);
        return true;
      }
    }
    return false;
  };
  for (int round = 1; round <= 4; ++round) {
    std::vector<Record> late;
    for (Timestamp time = kHour; time < kHour + 1min; time += 10s) late.push_back({round, time + 1s});
    write_late(late);
    for (int taken = 0; taken < 2; ++taken) ASSERT_TRUE(take_one(1 + taken));
    EXPECT_NE(Cursor::parse(subscriber.cursor).restating, 0);
  }
  for (int taken = 0; take_one(1 + taken % 2); ++taken) ASSERT_LT(taken, 30);
  EXPECT_EQ(subscriber.closed(), view.model.results(records, {}));
}

TEST_P(LateSubscribersOf, FinalsAreOnTimeBesideConstantLateRecordsAndAllEndsRight) {
  create({.window = {20s, 5s}, .keys = {"meter"}, .skipped = 1});
  create({.window = {5s, 5s}, .keys = {"district"}, .top = ModelView::Best{2, Top::Ties::kShareRank}});
  feed_for(15s);
  SubscribeRequest request = all_views();
  request.emit = GetParam();
  request.from = kBeginningOfTime;
  subscribe(0, request);
  for (int second = 0; second < 90; ++second) {
    const Timestamp passed = watermark();
    for (int half = 0; half < 2; ++half) {
      feed_for(500ms);
      write(std::vector{random_record(world->random(), passed - Duration(world->random().below(60'000'000)))},
            {});
    }
    for (const TestView& view : views) {
      if (second > 5) EXPECT_GT(told[view.def->id].final_through, passed - 5s - 2s);
    }
  }
  world->run_for(GetParam() == Emit::kChanges ? 10s : 40s);
  for (const TestView& view : views) {
    expect_finals(view);
    EXPECT_THAT(told[view.def->id].changed, IsEmpty());
  }
}

// It begins a restatement while it is far behind, so it reads the changed window only after later changes.
class LaggingSubscriber : public LateSubscribers {
 protected:
  static constexpr Timestamp kEnd = kHour + 10s;

  // The last three records are those of that window.
  void begin_restatement() {
    view = &create({.window = {10s, 10s}, .keys = {"meter"}});
    std::vector<Record> history;
    for (int window = 1; window <= 4000; ++window) history.push_back({1, kHour - window * 10s});
    write(history, kHour);
    world->run_for(5s);
    subscription = nodes[(merger_of(view->def) + 1) % nodes.size()].windows->subscribe(
        {.views = {view->def}, .emit = Emit::kChanges, .from = kBeginningOfTime});
    world->run_for(5s);
    write(std::vector<Record>{{1, kHour, 1, "day", 1}, {2, kHour, 1, "day", 1}, {3, kHour, 1, "day", 1}},
          kEnd);
    world->run_for(5s);
    edit(records.size() - 3, Record{1, kHour, 1, "day", 2});
    world->run_for(3s);
    take();
  }

  void close_later_windows() {
    for (int minutes = 1; minutes <= 3; ++minutes) {
      write(std::vector<Record>{{1, kEnd + minutes * 1min - 1s}}, kEnd + minutes * 1min);
      world->run_for(5s);
    }
  }

  void take() {
    for (const EventPtr& event : world->run(subscription->next())) {
      subscriber.take(*event, 1);
      if (event->type == Event::Type::kWindow && event->window.end == kEnd)
        versions.push_back(subscriber.windows[kEnd].lines());
    }
  }

  void catch_up() {
    ASSERT_THAT(versions, IsEmpty());
    for (const Duration until = world->elapsed() + 20s; world->elapsed() < until;) take();
    EXPECT_EQ(subscriber.closed(), view->model.results(records, {}));
    EXPECT_THAT(subscriber.changed, IsEmpty()) << "a notice would have had the window read again anyway";
  }

  void TearDown() override {
    subscription = nullptr;
    LateSubscribers::TearDown();
  }

  const TestView* view = nullptr;
  std::unique_ptr<Subscription> subscription;
  Told subscriber;
  std::vector<Lines> versions;  // Of that window, after each of its messages.
};

TEST_F(LaggingSubscriber, GetsNoOlderRowsOnTopOfARecomputedWindow) {
  begin_restatement();
  for (int meter = 1; meter <= 2; ++meter)
    edit(records.size() - 4 + meter, Record{meter, kHour, 1, "day", 9});
  close_later_windows();
  nodes[merger_of(view->def)].machine->kill();  // Its successor lacks the window's panes.
  world->run_for(10s);
  catch_up();
  EXPECT_THAT(versions, ElementsAre(ElementsAre("1|1|9|9|", "2|1|9|9|", "3|1|1|1|")));
}

TEST_F(LaggingSubscriber, GetsNoOlderRowsInPlaceOfAWindowThatHasBeenEmptied) {
  begin_restatement();
  for (int meter = 1; meter <= 3; ++meter) edit(records.size() - 1, std::nullopt);
  close_later_windows();
  catch_up();
  EXPECT_THAT(versions, IsEmpty());
}

class LateSubscribersUnderRetention : public LateSubscribers {
 protected:
  // A cursor from kHour + 1min is renewed three minutes after the start, when half of this is left.
  void SetUp() override { form(3, 1, {.retention = 6h + 4min, .allowed_lateness = std::nullopt}); }
};

TEST_F(LateSubscribersUnderRetention, AWindowThatWasSaidToHaveChangedIsNotSentEmptyToRenewTheCursor) {
  const TestView& view = create({.window = {10s, 10s}, .restate_within = 1s});
  follow_a_minute(view, Emit::kChanges);
  write({}, kHour + 125s);
  world->run_for(3s);
  write_late({{1, kHour + 111s}}, 5min);
  EXPECT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{kHour + 110s, kHour + 120s}));
  EXPECT_THAT(news_as_text(view), IsEmpty());

  write({}, kHour + 135s);
  world->run_for(5s);
  EXPECT_EQ(news(view).size(), 1) << "the next window renews it";
}

TEST_F(LateSubscribers, AChangeWhoseRowsCannotBeHadIsAnnouncedFirst) {
  const TestView& view = create({.window = {10s, 10s}});
  follow_a_minute(view, Emit::kFinal);
  write_late({{1, kHour + 1s}}, 5s);
  write_late({{2, kHour + 1s}}, 5s);
  // Its rows wait for the window's thirty seconds, and then for the other nodes.
  world->isolate(nodes[0].machine->address());
  world->run_for(ChangeFollower::kAnnounceAfter);
  EXPECT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{kHour, kHour + 10s}));
  world->heal();
  world->run_for(20s);
  expect_finals(view);
}

TEST_P(LateSubscribersOf, AChangeThatIsTakenBackAfterItsNoticeBringsTheWindowWhole) {
  const TestView& view = create({.window = {10s, 10s}});
  follow_a_minute(view, GetParam(), {.before_change = [this](Timestamp) { return await_release(); }});
  is_held = true;
  write_late({{1, kHour + 1s}, {1, kHour + 41s}}, ChangeFollower::kAnnounceAfter + 10s);
  ASSERT_THAT(told[view.def->id].changed, ElementsAre(TimeRange{kHour, kHour + 50s}));
  edit(records.size() - 1, std::nullopt);
  world->run_for(5s);
  is_held = false;
  world->run_for(20s);
  EXPECT_THAT(news_as_text(view), testing::Contains("50 whole: 3|6|3|"));
}

TEST_F(LateSubscribers, ALongRoundOfChangesIsFollowedByNoPause) {
  const TestView& view = create({.window = {10s, 10s}});
  follow_a_minute(view, Emit::kFinal, {.before_change = [this](Timestamp) { return await_release(); }});
  write_late({{1, kHour + 1s}}, 3s);
  write_late({{2, kHour + 1s}}, 3s);
  is_held = true;
  write_late({{1, kHour + 21s}}, 10s);
  write_late({{1, kHour + 41s}}, 3s);
  news(view);
  is_held = false;
  world->run_for(2s);
  EXPECT_THAT(news_as_text(view), ElementsAre(testing::StartsWith("30"), testing::StartsWith("50")));
}

TEST_F(LateSubscribers, ACursorIsNotRefusedByAnOldReadingOfTheClock) {
  const TestView& view = create({.window = {10s, 10s}});
  follow_a_minute(view, Emit::kChanges);
  for (size_t node = 1; node < nodes.size(); ++node) {
    // By the time that the node looks at the clock's answer, this is a good cursor.
    Cursor cursor = Cursor::parse(told[view.def->id].cursor);
    ++cursor.restated;
    subscribe(node, {.views = {view.def}, .emit = Emit::kChanges, .after = {cursor.to_string()}});
    nodes[node].machine->pause();
    write_late({{100 + static_cast<int64_t>(node), kHour + 1s}}, 900ms);
    nodes[node].machine->resume();
    world->run_for(10s);
    ASSERT_FALSE(subscription_error) << subscription_error->message();
  }
}

class LateSubscribersWithAFailedRead : public LateSubscribers {
 protected:
  SubscribeRequest failing_once_at(Timestamp failing) {
    return {.emit = Emit::kFinal,
            .before_change = [this, failing](Timestamp end) { return fail_once(end == failing); }};
  }

  Task<> fail_once(bool is_due) {
    if (is_due && !std::exchange(has_failed, true)) throw Error(sqlstate::kUnavailable, "no majority");
    co_return;
  }

  bool has_failed = false;
};

TEST_F(LateSubscribersWithAFailedRead, ARoundGoesOnBehindItsLastWindow) {
  const TestView& view = create({.window = {10s, 10s}});
  SubscribeRequest request = failing_once_at(kHour + 50s);
  std::vector<Timestamp> tried;
  request.before_change = [&, fail = request.before_change](Timestamp end) {
    return fail(tried.emplace_back(end));
  };
  follow_a_minute(view, Emit::kFinal, request);
  // While this window waits, the cursor stands still.
  write_late({{1, kHour + 1s}}, 3s);
  write_late({{2, kHour + 1s}}, 3s);
  write_late({{1, kHour + 21s}, {1, kHour + 41s}}, 5s);
  EXPECT_THAT(tried, ElementsAre(kHour + 10s, kHour + 30s, kHour + 50s, kHour + 50s));
}

TEST_F(LateSubscribersWithAFailedRead, AResumedRestatementDoesNotWaitForTheWindowsThatItHasSent) {
  const TestView& view = create({.window = {10s, 10s}});
  follow_a_minute(view, Emit::kFinal);
  nodes[0].machine->kill();
  write_late({{1, kHour + 21s}, {1, kHour + 41s}});
  SubscribeRequest request = failing_once_at(kHour + 50s);
  request.views = {view.def};
  request.after = {told[view.def->id].cursor};
  subscribe(1, request);
  world->run_for(5s);
  EXPECT_THAT(news_as_text(view), ElementsAre(testing::StartsWith("30"), testing::StartsWith("50")));
}

}  // namespace
}  // namespace millrace::window
