#include "partition/clock/timekeeper.h"

#include <gmock/gmock.h>

#include "sim_runtime/random.h"

namespace millrace::partition {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Timestamp at(int64_t seconds) { return timestamp(seconds * 1'000'000); }

const std::string kWrites(Holds::kWrites);

// Of unnamed writes whose rows are all known, and lie from their given times up to second 9,000.
FeedReport writing_known(uint64_t sender, const std::map<uint64_t, int64_t>& earliest) {
  FeedReport report{.sender = sender};
  for (const auto& [request, second] : earliest) {
    report.running.push_back(request);
    report.earliest[request] = at(second);
    report.typical[request] = at(9'000);
    report.waiting.insert(request);
  }
  return report;
}

class TimekeeperTest : public testing::Test {
 protected:
  void pass(Duration time) {
    moment_.now += time;
    moment_.cluster_time += time;
  }
  void hear(FeedReport report) {
    report.opens = report.active = true;
    const Refusals refusals = keeper_->hear(report, moment_).refusals;
    keeper_->advance(moment_);
    if (!refusals.empty()) throw Error(refusals.begin()->second);
  }
  void send(const std::string& feed, std::vector<int64_t> seconds) {
    for (int64_t& time : seconds) time = micros(at(time));
    FeedReport report{.feed = feed};
    report.times.add(seconds);
    report.times.shrink();
    hear(report);
  }
  void state(const std::string& feed, int64_t seconds) { hear({.feed = feed, .stated = {at(seconds)}}); }
  void perform(const ClockCommand::Action& action) { keeper_->perform(action, moment_); }
  void wait(Duration time) {
    for (; time > 0s; time -= 1s) {
      pass(1s);
      keeper_->advance(moment_);
    }
  }
  // Calls `send` every second, for as long as records take to confirm a time.
  void keep_sending(const std::function<void()>& send) {
    for (Duration left = Witnesses::kRounds * Witnesses::kRound; left > 0s; left -= 1s) {
      send();
      wait(1s);
    }
  }
  void fail_over() { keeper_.emplace(ClockRecord::from_saved(to_stored(keeper_->record())), moment_.now); }
  std::vector<std::string> named_in(int64_t from, int64_t to) const {
    return marks().missing_feeds({at(from), at(to)});
  }
  // Issues a restatement, which the one partition logs.
  void restate(TimeRange changed) {
    perform(ClockCommand::Restate{UINT32_MAX});
    finish_restatement({{changed, marks().seal()}});
  }
  void finish_restatement(std::vector<Change> changed = {}) {
    NodeReports node_reports(1, moment_.now);
    node_reports.hear({.leads = {0}, .restated = marks().restatements_issued(), .changed = changed},
                      moment_.now);
    keeper_->restatements().follow_partitions(node_reports, moment_.now);
  }
  const ClockState& marks() const { return keeper_->record().marks; }

  Moment moment_{.cluster_time = at(10'000), .options = {.lateness = 30s, .feed_timeout = 10s}};
  std::optional<Timekeeper> keeper_{Timekeeper({}, {})};
};

TEST_F(TimekeeperTest, TheWatermarkIsTheLeastProgressAndNeverMovesBack) {
  perform(ClockCommand::OpenFeed{"south"});
  state("north", 500);
  EXPECT_EQ(marks().watermark, std::nullopt);
  state("south", 200);
  EXPECT_EQ(marks().watermark, at(200));
  state("south", 100);
  state("east", 50);
  EXPECT_EQ(marks().watermark, at(200));
  perform(ClockCommand::CloseFeed{"east"});
  perform(ClockCommand::CloseFeed{"south"});
  EXPECT_EQ(marks().watermark, at(500));
}

class PassingAStalledRequest : public TimekeeperTest {
 protected:
  void SetUp() override { state("f", 100); }
  void send_past_it(int64_t second) {
    FeedReport report{.feed = "f", .incomplete_through = at(second)};
    report.times.add(std::vector(5, micros(at(second))));
    hear(report);
  }
};

TEST_F(PassingAStalledRequest, AMedianIsMarkedAsFarAsItTakesTheFeed) {
  send_past_it(200);
  wait(2s);
  send("f", {300, 300, 300, 300, 300});
  EXPECT_EQ(marks().watermark, at(270));
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"f", at(100), at(170)}));
}

TEST_F(PassingAStalledRequest, SoIsNow) {
  hear({.feed = "f", .caught_up_ago = 0s, .incomplete_through = kEndOfTime});
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"f", at(100), at(9'970)}));
}

TEST_F(PassingAStalledRequest, AMedianThatIsTakenLaterGoesByTheLatenessOfThen) {
  moment_.partitions_available = false;
  send_past_it(200);
  wait(5s);
  moment_.partitions_available = true;
  moment_.options.lateness = 10s;
  wait(1s);
  EXPECT_EQ(marks().watermark, at(190));
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"f", at(100), at(190)}));
}

TEST_F(PassingAStalledRequest, ItIsMarkedAlsoWhileTheFeedIsBehindASeal) {
  perform(ClockCommand::Seal{at(120)});
  send_past_it(200);
  EXPECT_EQ(marks().watermark, at(170));
  EXPECT_THAT(marks().missing_feeds({at(160), at(170)}), ElementsAre("f"));
}

// After one loss, numbers go on from the time of day, and frequent restatements outrun it.
TEST_F(TimekeeperTest, ALossGetsANumberThatNoPartitionHasLogged) {
  const NodeReports node_reports(1, moment_.now);
  const auto hear_of = [&](uint32_t logged) {
    keeper_->hear_of_node({.last_restated = logged});
    keeper_->advance(moment_);
    keeper_->restatements().follow_partitions(node_reports, moment_.now);
  };
  moment_.last_loss = 2;
  hear_of(10'000);
  EXPECT_GT(marks().restatements_issued(), 10'000);

  hear_of(20'000);  // From a partition that had no leader until now.
  ASSERT_EQ(marks().restatements.losses.size(), 1);
  EXPECT_GT(marks().restatements.losses[0].number, 20'000);
  EXPECT_EQ(marks().restatements_issued(), marks().restatements.losses[0].number);

  const ClockState before = marks();
  hear_of(marks().restatements_issued());
  EXPECT_EQ(marks(), before);
}

TEST_F(TimekeeperTest, AFewWrongClocksDoNotMoveProgress) {
  send("north", {9'000});
  EXPECT_EQ(marks().watermark, std::nullopt);
  for (const int64_t time : {100, 101, 9'500, 102}) {
    pass(2s);
    send("north", {time});
  }
  EXPECT_EQ(marks().watermark, at(102 - 30));
}

TEST_F(TimekeeperTest, ProgressIsTheExactMedianOfASmallRequest) {
  std::vector<int64_t> times;
  times.reserve(201);
  for (int64_t i = 0; i <= 200; ++i) times.push_back(1'000 + (i * 7 % 201));
  send("north", times);
  EXPECT_EQ(marks().watermark, at(1'100 - 30));
}

TEST_F(TimekeeperTest, ProgressIsCappedAtTheClustersClock) {
  send("north", {20'000, 20'000, 20'000, 20'000, 20'000});
  EXPECT_EQ(marks().watermark, at(10'000 - 30));
  EXPECT_THROW(state("north", 10'060), Error);
  EXPECT_THROW(perform(ClockCommand::Seal{at(10'060)}), Error);
}

TEST_F(TimekeeperTest, ProgressThatOneClockAllowsIsRefusedOnlyForNow) {
  moment_.time_doubt = 5s;
  const auto refusal = [](std::string_view code) {
    return testing::Throws<Error>(testing::Property(&Error::code, std::string(code)));
  };
  EXPECT_THAT([&] { state("north", 10'004); }, refusal(sqlstate::kUnavailable));
  EXPECT_THAT([&] { state("north", 10'060); }, refusal(sqlstate::kInvalidParameter));
}

TEST_F(TimekeeperTest, DefaultProgressStandsStillWhileAPartitionHasNoMajority) {
  moment_.partitions_available = false;
  send("north", {100, 100, 100, 100, 100});
  EXPECT_EQ(marks().watermark, std::nullopt);
  moment_.partitions_available = true;
  keeper_->advance(moment_);
  EXPECT_EQ(marks().watermark, at(70));
}

class ClosingWhileAPartitionIsMissing : public TimekeeperTest {
 protected:
  void SetUp() override { moment_.partitions_available = false; }
  void load(const std::string& feed, size_t records, int64_t second) {
    send(feed, std::vector(records, second));
    perform(ClockCommand::CloseFeed{feed});
  }
  void bring_it_back() {
    moment_.partitions_available = true;
    wait(1s);
  }
};

TEST_F(ClosingWhileAPartitionIsMissing, ALoadCountsOnceItIsBack) {
  load("north", 5, 100);
  wait(60s);
  EXPECT_EQ(marks().watermark, std::nullopt);
  EXPECT_EQ(keeper_->record().feeds.at("north").progress, std::nullopt);
  bring_it_back();
  EXPECT_EQ(marks().watermark, at(70));
}

TEST_F(ClosingWhileAPartitionIsMissing, SoDoSmallLoads) {
  load("north", 3, 100);
  load("north", 3, 100);
  EXPECT_EQ(marks().watermark, std::nullopt);
  bring_it_back();
  EXPECT_EQ(marks().watermark, at(70));
}

TEST_F(ClosingWhileAPartitionIsMissing, ItCountsNoFurtherThanTheOtherFeedsHadCome) {
  state("south", 50);
  load("north", 5, 100);
  perform(ClockCommand::CloseFeed{"south"});
  bring_it_back();
  EXPECT_EQ(marks().watermark, at(50));
}

TEST_F(ClosingWhileAPartitionIsMissing, ItPassesNoFeedThatHasOpenedSince) {
  load("north", 5, 100);
  state("north", 20);
  bring_it_back();
  EXPECT_EQ(marks().watermark, at(20));
}

TEST_F(ClosingWhileAPartitionIsMissing, NorOneThatWasThenRetired) {
  load("north", 5, 100);
  state("south", 20);
  perform(ClockCommand::RetireFeeds{{"south"}});
  bring_it_back();
  EXPECT_EQ(marks().watermark, at(20));
}

TEST_F(ClosingWhileAPartitionIsMissing, AStalledRequestThatItPassedIsMarked) {
  state("north", 100);
  FeedReport report{.feed = "north", .incomplete_through = at(200)};
  report.times.add(std::vector(5, micros(at(200))));
  hear(report);
  perform(ClockCommand::CloseFeed{"north"});
  bring_it_back();
  EXPECT_EQ(marks().watermark, at(170));
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"north", at(100), at(170)}));
}

TEST_F(ClosingWhileAPartitionIsMissing, ALoadCountsAfterAFailoverToo) {
  load("north", 5, 100);
  fail_over();
  bring_it_back();
  EXPECT_EQ(marks().watermark, at(70));
}

TEST_F(TimekeeperTest, ASilentFeedIsGivenUpOnlyWhileOthersDeliver) {
  state("south", 100);
  state("north", 100);
  pass(1h);
  for (int64_t second = 1; second <= 9; ++second, pass(1s)) state("north", 100 + second);
  EXPECT_EQ(marks().watermark, at(100));
  for (int64_t second = 10; second <= 13; ++second, pass(1s)) state("north", 100 + second);
  EXPECT_EQ(marks().watermark, at(113));

  state("south", 120);
  state("north", 130);
  EXPECT_THAT(marks().missing_feeds({at(90), at(100)}), IsEmpty());
  EXPECT_THAT(marks().missing_feeds({at(100), at(110)}), ElementsAre("south"));
  EXPECT_THAT(marks().missing_feeds({at(110), at(120)}), ElementsAre("south"));
  EXPECT_THAT(marks().missing_feeds({at(113), at(120)}), IsEmpty());
}

TEST_F(TimekeeperTest, AWindowNamesAFeedThatWasAwayForAnyPartOfIt) {
  for (const int64_t start : {100, 200}) {
    state("south", start);
    for (int64_t second = 0; second <= 20; ++second, pass(1s)) state("north", start + second);
  }
  state("south", 1'000);
  state("north", 1'000);
  EXPECT_THAT(marks().missing_feeds({at(0), at(1'000)}), ElementsAre("south"));
  EXPECT_THAT(marks().missing_feeds({at(219), at(300)}), ElementsAre("south"));
  EXPECT_THAT(marks().missing_feeds({at(220), at(300)}), IsEmpty());
}

TEST_F(TimekeeperTest, WindowsNameTheFeedsThatASealOrIdleAdvanceHasPassed) {
  perform(ClockCommand::OpenFeed{"south"});
  state("north", 300);
  state("south", 100);
  perform(ClockCommand::Seal{at(200)});
  EXPECT_THAT(marks().missing_feeds({at(90), at(100)}), IsEmpty());
  EXPECT_THAT(marks().missing_feeds({at(190), at(200)}), ElementsAre("south"));
  state("south", 400);
  EXPECT_THAT(marks().missing_feeds({at(200), at(300)}), IsEmpty());

  moment_.options.idle_advance = 2s;
  wait(3s);
  EXPECT_THAT(marks().missing_feeds({at(300), at(400)}), ElementsAre("north"));
  EXPECT_THAT(marks().missing_feeds({at(400), at(500)}), ElementsAre("north", "south"));
}

// Whatever moves the watermark, and though the clock fails over.
TEST_F(TimekeeperTest, TimeThatAFeedHadNotReachedIsCrossedOnlyInItsName) {
  moment_.options.idle_advance = 20s;
  moment_.options.lateness = 0s;
  sim::Random random(1);
  std::map<std::string, Timestamp> reached{{"a", {}}, {"b", {}}, {"c", {}}};
  for (auto& [feed, time] : reached) hear({.feed = feed, .stated = {time = moment_.cluster_time}});
  std::vector<std::pair<TimeRange, std::vector<std::string>>> crossed;
  for (int step = 0; step < 2'000; ++step) {
    const Timestamp before = *marks().watermark;
    const Timestamp lately = moment_.cluster_time - 1s * static_cast<int>(random.below(5));
    if (const uint64_t dice = random.below(40); dice == 0) {
      fail_over();
    } else if (dice == 1) {
      perform(ClockCommand::Seal{lately});
    } else if (dice == 2) {
      wait(25s);
    } else {
      // Each feed in turn is away for a while.
      auto& [feed, time] = *std::next(reached.begin(), (step / 100 + static_cast<int>(random.below(2))) % 3);
      time = std::max(time, lately);
      hear({.feed = feed, .stated = {lately}});
      wait(1s);
    }
    const TimeRange window{before, *marks().watermark};
    if (window.begin == window.end) continue;
    const std::vector<std::string> named = marks().missing_feeds(window);
    for (const auto& [feed, time] : reached) {
      if (time < window.end) ASSERT_THAT(named, testing::Contains(feed)) << step;
    }
    crossed.emplace_back(window, named);
  }
  ASSERT_GT(crossed.size(), 100);
  for (const auto& [window, named] : crossed) ASSERT_EQ(marks().missing_feeds(window), named);
}

TEST_F(TimekeeperTest, RetiringFeedsReleasesNoTimeThatOneHadNotReached) {
  state("slow", 100);
  send("fast", {930, 930, 930, 930, 930});
  send("", {800, 800, 800, 800, 800});
  perform(ClockCommand::RetireFeeds{{"slow", "fast"}});
  EXPECT_EQ(marks().watermark, at(100));

  state("other", 500);
  fail_over();
  perform(ClockCommand::OpenFeed{"slow"});
  state("other", 600);
  state("slow", 600);
  EXPECT_THAT(marks().missing_feeds({at(400), at(500)}), ElementsAre("slow"));
  EXPECT_THAT(marks().missing_feeds({at(500), at(600)}), IsEmpty());
}

TEST_F(TimekeeperTest, AStalledRequestStaysMarkedThoughItsFeedIsClosedAndOpened) {
  state("holder", 100);
  state("stalled", 100);
  hear({.feed = "stalled", .stated = {at(500)}, .incomplete_through = at(500)});
  perform(ClockCommand::CloseFeed{"stalled"});
  perform(ClockCommand::CloseFeed{"stalled"});
  perform(ClockCommand::OpenFeed{"stalled"});
  pass(1s);
  state("stalled", 500);
  state("holder", 500);
  EXPECT_EQ(marks().watermark, at(500));
  EXPECT_THAT(marks().missing_feeds({at(100), at(200)}), ElementsAre("stalled"));
}

TEST_F(TimekeeperTest, SmallLoadsTakeAMedianTogether) {
  for (const int64_t time : {100, 200, 300}) {
    const std::string feed = fmt::format("load-{}", time);
    send(feed, {time, time, time, time});
    perform(ClockCommand::CloseFeed{feed});
  }
  EXPECT_EQ(marks().watermark, at(300 - 30));
  send("wrong", {9'000});
  perform(ClockCommand::CloseFeed{"wrong"});
  EXPECT_EQ(marks().watermark, at(300 - 30));
}

TEST_F(TimekeeperTest, ARunningWriteHoldsTheWatermarkAcrossAFailoverAndAPause) {
  moment_.options.feed_timeout = 5min;
  state("north", 100);
  for (int second = 0; second < 4; ++second, pass(1s)) hear({.sender = 7, .running = {1}});
  state("north", 200);
  fail_over();
  wait(10s);
  hear({.sender = 7, .running = {1}, .ages = {{1, 14s}}});
  wait(1s);
  EXPECT_EQ(marks().watermark, at(100));
  hear({.sender = 7});
  EXPECT_EQ(marks().watermark, at(200));
}

TEST_F(TimekeeperTest, AShortWriteWhoseSenderHasDiedSoonHoldsNothing) {
  state("north", 100);
  hear({.sender = 7, .running = {1}});
  state("north", 200);
  wait(4s);
  EXPECT_EQ(marks().watermark, at(200));
  // It may only have paused, so finals name it for a while, also under the next leader.
  fail_over();
  wait(1s);
  state("north", 300);
  wait(31s);
  state("north", 400);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{kWrites, at(100), at(300)}));
}

TEST_F(TimekeeperTest, FailoversDoNotProlongTheWaitForASenderThatHasDied) {
  state("north", 100);
  hear({.sender = 7, .running = {1}});
  state("north", 200);
  wait(1s);
  fail_over();
  wait(1s);
  fail_over();
  wait(1s);
  EXPECT_EQ(marks().watermark, at(100));
  wait(1s);
  EXPECT_EQ(marks().watermark, at(200));
  wait(20s);
  state("north", 300);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{kWrites, at(100), at(300)}));
}

TEST_F(TimekeeperTest, AReportThatWasOvertakenNeitherEndsAWriteNorRevivesOne) {
  const auto report = [this](Duration senders_age, std::vector<uint64_t> running) {
    FeedReport said{.sender = 7, .running = std::move(running)};
    note_senders_age(said, senders_age);
    hear(said);
  };
  state("north", 100);
  report(3s, {2});
  state("north", 200);
  report(2s, {});
  EXPECT_EQ(marks().watermark, at(100));
  report(4s, {});
  wait(61s);
  report(1s, {1});
  state("north", 300);
  EXPECT_EQ(marks().watermark, at(300));
  EXPECT_THAT(marks().absences, IsEmpty());
}

TEST_F(TimekeeperTest, AWriteThatBeginsWhileAnotherHoldsTheWatermarkHoldsItThere) {
  state("north", 100);
  hear({.sender = 1, .running = {1}});
  state("north", 500);
  hear({.sender = 2, .running = {1}});
  state("north", 900);
  EXPECT_EQ(marks().watermark, at(100));
  hear({.sender = 1});
  EXPECT_EQ(marks().watermark, at(100));
  hear({.sender = 2});
  EXPECT_EQ(marks().watermark, at(900));
}

TEST_F(TimekeeperTest, ALeasedFeedEndsWithItsSenderAndFinalsSaySo) {
  moment_.options.feed_timeout = 5min;
  state("north", 100);
  perform(ClockCommand::OpenFeed{.feed = "load", .is_leased = true});
  send("north", std::vector<int64_t>(5, 930));
  for (int renewals = 0; renewals < 5; ++renewals, wait(20s)) keeper_->hear({.feed = "load"}, moment_);
  fail_over();
  wait(Watermark::kLease);
  EXPECT_EQ(marks().watermark, at(100));
  wait(1s);
  EXPECT_EQ(marks().watermark, at(900));
  EXPECT_THAT(marks().missing_feeds({at(100), at(110)}), ElementsAre("load"));
  EXPECT_THAT(marks().missing_feeds({at(930), at(940)}), IsEmpty());

  keeper_->hear({.feed = "load", .opened_ago = 1h, .active = true}, moment_);
  EXPECT_TRUE(keeper_->record().is_open("load"));
}

class LoadingHistory : public TimekeeperTest {
 protected:
  LoadingHistory() {
    moment_.options.allowed_lateness.reset();
    state("live", 1'000);
  }
};

TEST_F(LoadingHistory, AFeedIsWaitedForOnlyOnceItHasReachedTheWatermark) {
  send("history", std::vector<int64_t>(5, 100));
  fail_over();
  state("live", 2'000);
  EXPECT_EQ(marks().watermark, at(2'000));
  send("history", std::vector<int64_t>(5, 2'010));
  send("history", std::vector<int64_t>(50, 100));
  state("live", 3'000);
  EXPECT_EQ(marks().watermark, at(2'000));
  EXPECT_THAT(marks().absences, IsEmpty());
}

TEST_F(LoadingHistory, ARunningRequestHoldsNothingWhileItIsBehind) {
  for (int64_t second = 2'000; const std::string feed : {"history", ""}) {
    hear({.feed = feed, .sender = 7, .running = {1}});
    state("live", second);
    EXPECT_LT(marks().watermark, at(second));
    hear({.feed = feed, .sender = 7, .running = {1}, .typical = {{1, at(100)}}});
    EXPECT_EQ(marks().watermark, at(second));
    second += 1'000;
  }
  hear({.feed = "history", .sender = 8, .running = {1}, .typical = {{1, at(3'500)}}});
  hear({.sender = 7});
  state("live", 4'000);
  EXPECT_EQ(marks().watermark, at(3'000));
}

TEST_F(LoadingHistory, AnUnnamedWriteIsJudgedByTheWatermarkAtItsStart) {
  const FeedReport running{.sender = 7, .running = {1}, .typical = {{1, at(1'500)}}};
  hear(running);
  perform(ClockCommand::Seal{at(2'000)});
  hear(running);
  state("live", 3'000);
  EXPECT_EQ(marks().watermark, at(2'000));
}

TEST_F(LoadingHistory, FinalsNameAnUnnamedOneAlsoAfterAFailover) {
  hear({.sender = 7, .running = {1}, .typical = {{1, at(100)}}});
  state("live", 2'000);
  fail_over();
  wait(1s);
  state("live", 3'000);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{kWrites, at(1'000), at(3'000)}));
}

TEST_F(LoadingHistory, FinalsNameAFeedOnceItHasHadALiveRow) {
  send("history", std::vector<int64_t>(5, 100));
  state("live", 2'000);
  EXPECT_EQ(keeper_->hear({.feed = "history"}, moment_).live_from, at(1'000));
  hear({.feed = "history", .has_live_rows = true});
  fail_over();
  state("live", 3'000);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"history", at(2'000), at(3'000)}));
}

TEST_F(LoadingHistory, FinalsNameAFeedsStreamThoughItHasHadNone) {
  send("history", std::vector<int64_t>(5, 100));
  hear({.feed = "history", .sender = 7, .running = {1}, .streams = {1}, .node = "a:1"});
  state("live", 2'000);
  hear({.feed = "history", .sender = 7, .node = "a:1"});
  state("live", 3'000);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"history", at(1'000), at(2'000)}));
}

// One of them falls silent amid a request, and the other goes on.
class TwoProcessesOfAFeed : public TimekeeperTest {
 protected:
  TwoProcessesOfAFeed() {
    moment_.options.feed_timeout = 5min;
    state("north", 100);
    hear({.feed = "north", .sender = 7, .running = {1}});
    wait(2s);
  }

  // The other one began that long after the silence did.
  void go_on(Duration began_after, int64_t progress) {
    FeedReport report{.feed = "north", .sender = 8, .stated = {at(progress)}};
    note_senders_age(report, moment_.now - Instant() - began_after);
    hear(report);
  }
};

TEST_F(TwoProcessesOfAFeed, FinalsNameTheFeedUntilItsTimeoutIfBothRanAtOnce) {
  go_on(-1s, 200);
  EXPECT_EQ(marks().watermark, at(100));
  wait(4min);
  go_on(-1s, 300);
  wait(2min);
  go_on(-1s, 400);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"north", at(100), at(300)}));
}

TEST_F(TwoProcessesOfAFeed, TheyDoNotIfTheOtherHasTakenItsPlace) {
  go_on(1s, 200);
  wait(2s);
  EXPECT_EQ(marks().watermark, at(200));
  EXPECT_THAT(marks().absences, IsEmpty());
}

class ASilentNode : public TimekeeperTest {
 protected:
  ASilentNode() {
    moment_.options.feed_timeout = 5min;
    moment_.options.allowed_lateness.reset();
    state("north", 100);
    hear(kRunning);
    wait(1min);
    state("north", 200);
  }

  const FeedReport kRunning{.sender = 7, .running = {1}, .typical = {{1, at(150)}}, .node = "a:1"};
};

TEST_F(ASilentNode, ItsWriteIsNamedUntilTheTimeout) {
  wait(5min);
  state("north", 300);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{kWrites, at(100), at(200)}));
}

TEST_F(ASilentNode, ItsWriteHoldsTheWatermarkAgainOnceItIsBack) {
  hear(kRunning);
  state("north", 300);
  EXPECT_EQ(marks().watermark, at(200));
}

TEST_F(ASilentNode, ItsWriteIsNamedNoMoreOnceItSaysThatItHasNone) {
  fail_over();
  wait(1s);
  EXPECT_THAT(keeper_->watermark().holds().silent_senders(moment_.now),
              ElementsAre(testing::Pair("a:1", ElementsAre(7))));
  keeper_->watermark().note_ended({7}, moment_.now);
  state("north", 300);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{kWrites, at(100), at(200)}));
}

TEST_F(ASilentNode, AnAnswerThatAReportHasOvertakenEndsNothing) {
  const Instant asked_at = moment_.now;
  pass(1s);
  hear(kRunning);
  keeper_->watermark().note_ended({7}, asked_at);
  state("north", 300);
  EXPECT_EQ(marks().watermark, at(200));
}

TEST_F(LoadingHistory, NoFinalNamesAFeedThatFallsSilentWhileItIsBehind) {
  send("history", {100});
  for (int64_t second = 0; second < 20; ++second, pass(1s)) state("live", 2'000 + second);
  EXPECT_FALSE(keeper_->record().is_open("history"));
  EXPECT_THAT(marks().absences, IsEmpty());
}

TEST_F(LoadingHistory, ItIsWaitedForOnceLateRecordsWouldBeSetAside) {
  send("history", {100});
  moment_.options.allowed_lateness = 1h;
  state("live", 2'000);
  EXPECT_EQ(marks().watermark, at(1'000));
}

TEST_F(TimekeeperTest, OnlyTheFeedsThatWereClosedLastAreRemembered) {
  for (int job = 0; job < 1'000; ++job, pass(10ms)) {
    perform(ClockCommand::OpenFeed{.feed = std::to_string(job), .is_leased = job % 2 == 0});
    perform(ClockCommand::CloseFeed{std::to_string(job)});
  }
  EXPECT_EQ(keeper_->record().feeds.size(), Watermark::kClosedFeedsKept);
  EXPECT_TRUE(keeper_->record().feeds.contains("999"));

  // Reports that were delayed open none of the others again.
  keeper_->hear({.feed = "1", .opens = true, .opened_ago = 1min, .active = true}, moment_);
  keeper_->hear({.feed = "2", .active = true}, moment_);
  fail_over();
  keeper_->hear({.feed = "3", .repeats = true}, moment_);
  EXPECT_EQ(keeper_->record().feeds.size(), Watermark::kClosedFeedsKept);
}

TEST_F(TimekeeperTest, ALogEntryDoesNotGrowWithTheFeedsThatHaveFallenSilent) {
  ClockRecord logged;
  const auto log = [&] {
    const Bytes entry = logged.entry_for(keeper_->record());
    logged.apply(entry);
    EXPECT_TRUE(logged == keeper_->record());
    return entry.size();
  };
  state("live", 1);
  const size_t first = log();
  for (int job = 0; job < 500; ++job) {
    state(std::to_string(job), 1 + job);
    if (job % 2 == 0) perform(ClockCommand::CloseFeed{std::to_string(job)});
    pass(1s);
    state("live", 1 + job);
    log();
  }
  for (int64_t second = 600; second < 620; ++second, pass(1s)) state("live", second);
  log();
  ASSERT_GE(marks().absences.size(), 250);
  state("live", 700);
  EXPECT_LT(log(), 2 * first);
}

TEST_F(TimekeeperTest, NoWindowLosesItsMarkHoweverManyAbsencesFollow) {
  constexpr int64_t kAbsences = 3 * Watermark::kAbsencesMax / 2;
  moment_.cluster_time = at(1'000'000);
  for (const int64_t feeds : {3, 1'500}) {
    keeper_.emplace(ClockRecord{}, moment_.now);
    perform(ClockCommand::OpenFeed{"holder"});
    for (int64_t i = 0; i < kAbsences; ++i) {
      const std::string feed = std::to_string(i % feeds);
      keeper_->hear({.feed = feed, .opens = true, .stated = {at(10 * i)}}, moment_);
      keeper_->hear({.feed = feed, .stated = {at(10 * i + 1)}, .incomplete_through = kEndOfTime}, moment_);
    }
    EXPECT_LE(marks().absences.size(), Watermark::kAbsencesMax);
    for (int64_t i = 0; i < kAbsences; i += 7) {
      const std::vector<std::string> named = marks().missing_feeds({at(10 * i), at(10 * i + 1)});
      const bool may_be_merged =
          feeds > 3 && i < kAbsences / 2 && std::ranges::count(named, Watermark::kOtherFeeds) > 0;
      if (!may_be_merged) ASSERT_THAT(named, testing::Contains(std::to_string(i % feeds))) << i;
    }
    EXPECT_EQ(marks().missing_feeds({at(10 * kAbsences - 10), kEndOfTime}).size(), 1);
  }
}

TEST_F(TimekeeperTest, WritesWhoseRowsAreKnownHoldTheWatermarkOnlyAtTheEarliest) {
  state("north", 100);
  for (int64_t step = 2; step < 10; ++step) {
    hear(writing_known(7, {{step, 100 * step}, {step + 1, 100 * step + 100}}));
    state("north", 5'000);
    EXPECT_EQ(marks().watermark, at(100 * step));
  }
  EXPECT_THAT(marks().absences, IsEmpty());
}

TEST_F(TimekeeperTest, AChainOfTransactionsHoldsTheWatermarkUntilTheTimeoutAndIsThenNamed) {
  state("north", 100);
  for (uint64_t second = 1; second <= 30; ++second, pass(1s)) {
    hear({.sender = 7, .running = {second, second + 1}});
    state("north", 100 + static_cast<int64_t>(second));
    EXPECT_EQ(marks().watermark, at(std::max<int64_t>(100, 89 + static_cast<int64_t>(second))));
  }
  hear({.sender = 7});
  EXPECT_EQ(marks().watermark, at(130));
  EXPECT_THAT(marks().absences, ElementsAre(Absence{kWrites, at(100), at(119)}));
}

class AStragglerInEveryWrite : public TimekeeperTest {
 protected:
  // The last request is new. Returns whether it may begin.
  bool begin(const std::vector<uint64_t>& running) {
    std::map<uint64_t, int64_t> earliest;
    for (const uint64_t request : running) earliest[request] = 100;
    const ReportReceipt receipt = keeper_->hear(writing_known(7, earliest), moment_);
    state("north", 500);
    pass(300ms);
    return receipt.deferred.empty();
  }
};

TEST_F(AStragglerInEveryWrite, NewWritesWaitForTheWatermarkToTakeItsTurn) {
  state("north", 100);
  uint64_t request = 1;
  while (begin({request, request + 1})) ASSERT_LT(++request, 10);
  EXPECT_EQ(marks().watermark, at(100));
  begin({request + 1});
  EXPECT_EQ(marks().watermark, at(500));
  EXPECT_THAT(marks().absences, IsEmpty());
}

TEST_F(AStragglerInEveryWrite, NoneWaitsBehindOneThatIsStuck) {
  state("north", 100);
  for (uint64_t request = 2; request < 20; ++request) EXPECT_TRUE(begin({1, request}));
  EXPECT_EQ(marks().watermark, at(100));
}

class APoolOfTransactions : public TimekeeperTest {
 protected:
  APoolOfTransactions() {
    moment_.options.feed_timeout = 300s;
    state("north", progress_);
  }

  // A tenth of a second later, the last of these asks to begin. Returns whether it may.
  bool ask(const std::vector<uint64_t>& running) {
    pass(100ms);
    state("north", ++progress_);
    return keeper_->hear({.sender = 7, .running = running, .waiting = {running.back()}}, moment_)
        .deferred.empty();
  }

  int64_t progress_ = 100;
};

TEST_F(APoolOfTransactions, NewOnesWaitAndHoldTheWatermarkWhereItWasDueWhenTheyCame) {
  uint64_t request = 1;
  while (ask({request, request + 1})) ASSERT_LT(++request, 15);
  const Timestamp due = at(progress_ - 1);
  EXPECT_FALSE(ask({request, request + 1}));
  EXPECT_EQ(marks().watermark, at(101));
  ask({request + 1});
  EXPECT_TRUE(ask({request + 1}));
  EXPECT_EQ(marks().watermark, due);
  EXPECT_THAT(marks().absences, IsEmpty());
}

TEST_F(APoolOfTransactions, AChainThatNeverLeavesAGapSeldomWaitsAndIsNotPassed) {
  int waits = 0;
  for (uint64_t request = 1; request < 600; ++request) {
    int tries = 0;
    while (!ask({request, request + 1})) ASSERT_LE(++tries, 10);
    waits += tries > 0;
  }
  EXPECT_THAT(waits, testing::AllOf(testing::Ge(1), testing::Le(8)));
  EXPECT_EQ(marks().watermark, at(101));
}

TEST_F(APoolOfTransactions, NoneWaitsBehindALongOneAndItsClientsNextDoes) {
  for (uint64_t request = 2; request < 100; ++request) EXPECT_TRUE(ask({1, request, request + 1}));
  keeper_->hear({.sender = 7, .running = {100}}, moment_);
  EXPECT_THAT(keeper_->hear({.sender = 7, .running = {100, 101}, .waiting = {101}}, moment_).deferred,
              ElementsAre(101));
}

TEST_F(TimekeeperTest, WritesThatFollowEachOtherBetweenRoundsDoNotStopTheWatermark) {
  hear({.sender = 7, .running = {1}});
  state("north", 100);
  keeper_->hear({.sender = 7}, moment_);
  hear({.sender = 7, .running = {2}});
  EXPECT_EQ(marks().watermark, at(100));
}

TEST_F(TimekeeperTest, AFeedThatClosesDuringAWriteMovesTheWatermarkAfterIt) {
  hear({.sender = 7, .running = {1}});
  state("north", 100);
  perform(ClockCommand::CloseFeed{"north"});
  fail_over();
  wait(1s);
  EXPECT_EQ(marks().watermark, std::nullopt);
  hear({.sender = 7});
  EXPECT_EQ(marks().watermark, at(100));
}

TEST_F(TimekeeperTest, AFailoverDoesNotRenewAHoldThatHasRunOut) {
  fail_over();
  hear({.sender = 7, .running = {1}, .ages = {{1, 1min}}});
  state("north", 100);
  EXPECT_EQ(marks().watermark, at(100));
}

TEST_F(TimekeeperTest, IdleAdvanceWaitsForALongNamedRequestWhoseNodePauses) {
  moment_.options.idle_advance = 2s;
  hear({.feed = "load", .sender = 7, .running = {1}, .ages = {{1, 4s}}});
  wait(7s);
  EXPECT_EQ(marks().watermark, std::nullopt);
}

TEST_F(TimekeeperTest, IdleAdvanceWaitsForANamedFeedsRunningRequest) {
  moment_.options.idle_advance = 2s;
  hear({.feed = "load", .sender = 7, .running = {1}});
  for (int second = 0; second < 8; ++second) {
    keeper_->hear({.feed = "load", .sender = 7, .running = {1}}, moment_);
    wait(1s);
  }
  EXPECT_EQ(marks().watermark, std::nullopt);
  hear({.feed = "load", .sender = 7});
  wait(2s);
  EXPECT_EQ(marks().watermark, moment_.cluster_time - 30s);
}

TEST_F(TimekeeperTest, ADelayedReportDoesNotReopenAClosedFeed) {
  state("north", 100);
  perform(ClockCommand::CloseFeed{"north"});
  keeper_->hear({.feed = "north", .active = true}, moment_);
  EXPECT_FALSE(keeper_->record().is_open("north"));
}

TEST_F(TimekeeperTest, ARunningUnnamedWriteHoldsTheWatermarkUntilTheTimeout) {
  state("north", 100);
  for (int64_t second = 0; second <= 10; ++second, pass(1s)) {
    hear({.sender = 7, .running = {1}});
    state("north", 200 + second);
  }
  EXPECT_EQ(marks().watermark, at(100));
  hear({.sender = 7, .running = {1}});
  EXPECT_EQ(marks().watermark, at(210));

  // Finals name it for as long as it runs, though its records are behind the watermark by now.
  fail_over();
  wait(1s);
  state("north", 300);
  hear({.sender = 7, .running = {1}, .typical = {{1, at(150)}}, .ages = {{1, 12s}}});
  state("north", 400);
  hear({.sender = 7});
  state("north", 500);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{kWrites, at(100), at(400)}));
}

TEST_F(TimekeeperTest, ASealNamesTheWriteThatItPasses) {
  state("north", 100);
  hear(writing_known(7, {{1, 150}}));
  state("north", 300);
  perform(ClockCommand::Seal{at(200)});
  EXPECT_THAT(marks().absences, ElementsAre(Absence{kWrites, at(150), at(200)}));
}

class OneFeedOnTwoNodes : public TimekeeperTest {
 protected:
  OneFeedOnTwoNodes() {
    state("f", 100);
    hear(kRunning);
  }

  const FeedReport kRunning{.feed = "f", .sender = 7, .running = {1}, .streams = {1}};
};

TEST_F(OneFeedOnTwoNodes, ProgressWaitsForARequestOnTheOtherAcrossAFailover) {
  state("f", 200);
  EXPECT_EQ(marks().watermark, at(100));
  fail_over();
  wait(2s);
  hear({.feed = "f", .sender = 7, .running = {1}, .ages = {{1, 3s}}});
  EXPECT_EQ(marks().watermark, at(100));
  hear({.feed = "f", .sender = 7, .running = {2}});
  EXPECT_EQ(marks().watermark, at(200));
  EXPECT_THAT(marks().absences, IsEmpty());
}

TEST_F(OneFeedOnTwoNodes, ANodesOwnProgressDoesNotWaitForItsLaterRequests) {
  hear({.feed = "f", .sender = 7, .running = {1}, .stated = {at(200)}});
  EXPECT_EQ(marks().watermark, at(200));
}

TEST_F(OneFeedOnTwoNodes, FinalsNameItIfTheEarlierRequestStalls) {
  state("f", 200);
  hear({.feed = "f", .sender = 7, .running = {1}, .renewed_ago = {{1, 11s}}});
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"f", at(100), at(200)}));
}

TEST_F(OneFeedOnTwoNodes, OrFails) {
  state("f", 200);
  hear({.feed = "f", .sender = 7, .failed = {1}});
  state("f", 300);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"f", at(100), at(200)}));
}

TEST_F(OneFeedOnTwoNodes, OrItsNodeStopsReporting) {
  state("f", 200);
  wait(4s);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"f", at(100), at(200)}));
}

TEST_F(OneFeedOnTwoNodes, OneWhoseRowsHaveAllArrivedIsNamedAsFarAsTheyGo) {
  hear({.feed = "f", .sender = 7, .running = {1}, .ends = {{1, at(150)}}});
  state("f", 200);
  wait(4s);
  EXPECT_THAT(marks().absences, ElementsAre(Absence{"f", at(100), at(150)}));
}

TEST_F(OneFeedOnTwoNodes, ARequestThatIsSentAgainAfterItFailedLeavesNoName) {
  hear({.feed = "f", .sender = 7, .failed = {1}});
  state("f", 200);
  EXPECT_EQ(marks().watermark, at(200));
  EXPECT_THAT(marks().absences, IsEmpty());
}

TEST_F(TimekeeperTest, RetiringAFeedKeepsItsNameOnRecordsThatWereLost) {
  state("north", 100);
  send("fast", std::vector<int64_t>(5, 930));
  perform(ClockCommand::RestoreAbsences{{{"north", at(100), at(500)}}});
  perform(ClockCommand::RetireFeeds{{"north", "fast"}});
  state("north", 1'000);
  EXPECT_THAT(named_in(400, 500), testing::Contains("north"));
  EXPECT_THAT(named_in(500, 1'000), testing::Not(testing::Contains("north")));
}

TEST_F(TimekeeperTest, OnlyIdleAdvanceMovesASilentTable) {
  state("north", 100);
  pass(2min);
  keeper_->advance(moment_);
  EXPECT_EQ(marks().watermark, at(100));
  moment_.options.idle_advance = 1min;
  keeper_->advance(moment_);
  EXPECT_EQ(marks().watermark, moment_.cluster_time - 30s);
}

TEST_F(TimekeeperTest, RetentionStaysOutOfUnfinishedWindows) {
  moment_.options.retention = 1min;
  moment_.views = {1, "load", 5min};
  for (int i = 0; i < 4; ++i, pass(10s)) state("north", 1'000 + i);
  EXPECT_EQ(marks().expiring_before, at(701));
}

TEST_F(TimekeeperTest, ARollupKeepsOnlyTheWindowsThatARestatementMayChange) {
  const auto expiring_later = [&] {
    for (int i = 0; i < 6; ++i, pass(10s)) state("north", 5'000);
    return marks().expiring_before;
  };
  moment_.views = {1, "load", 5min, {{.view = 1, .saved_in = 2, .window_size = 5min}}};
  state("north", 5'000);
  perform(ClockCommand::NoteSaved{2, {0, at(5'000)}});
  moment_.unchanged_before = at(2'000);
  moment_.options.retention = 1min;
  EXPECT_EQ(expiring_later(), at(1'700));

  restate({at(3'000), at(3'001)});
  moment_.unchanged_before = kEndOfTime;
  EXPECT_EQ(expiring_later(), at(2'700));
  perform(ClockCommand::NoteSaved{2, {1, at(5'000)}});
  EXPECT_EQ(expiring_later(), at(4'700));
}

TEST_F(TimekeeperTest, AReportFromAnEarlierEpochRulesOutNoChange) {
  NodeReports reports(2, moment_.now);
  reports.hear({.leads = {0, 1}, .unchanged_before = at(9'000), .epoch = 1}, moment_.now);
  EXPECT_EQ(reports.unchanged_before(1), at(9'000));
  reports.hear({.leads = {0}, .unchanged_before = at(9'000), .epoch = 3}, moment_.now);
  EXPECT_EQ(reports.unchanged_before(3), kBeginningOfTime);
  reports.hear({.leads = {1}, .unchanged_before = at(2'000), .epoch = 3}, moment_.now);
  EXPECT_EQ(reports.unchanged_before(3), at(2'000));
}

TEST_F(TimekeeperTest, ALongerRetentionThatOnlyAnotherNodeHasSeenSparesARollupsRecords) {
  moment_.views = {1, "load", 5min, {{.view = 1, .saved_in = 2, .window_size = 5min}}};
  moment_.options.retention = 1min;
  state("north", 5'000);
  perform(ClockCommand::NoteSaved{2, {0, at(5'000)}});
  for (int i = 0; i < 6; ++i, pass(10s)) state("north", 5'000);
  EXPECT_EQ(marks().expiring_before, at(4'700));

  NodeReport report{.wall_time = at(10'000), .views = moment_.views, .epoch = 1};
  report.views.options = TableOptions{.retention = 8'000s};
  keeper_->hear_of_node(report);
  EXPECT_EQ(marks().expiring_before, at(1'700));
}

TEST_F(TimekeeperTest, RetentionWaitsForAPartitionThatLogsNoSeal) {
  moment_.options.retention = 1min;
  moment_.views = {1, "load", 5min};
  moment_.sealed_through = at(1'000);
  for (int i = 0; i < 20; ++i, pass(10s)) state("north", 1'000 + 100 * i);
  EXPECT_EQ(marks().expiring_before, at(700));
  moment_.sealed_through = at(2'900);
  for (int i = 0; i < 2; ++i, pass(10s)) state("north", 2'900);
  EXPECT_EQ(marks().expiring_before, at(700));
  state("north", 2'900);
  EXPECT_EQ(marks().expiring_before, at(2'600));
}

TEST_F(TimekeeperTest, NothingExpiresUntilTheLeaderHasConfirmedTheCatalog) {
  moment_.options.retention = 1min;
  moment_.catalog_is_confirmed = false;
  wait(10s);
  EXPECT_EQ(marks().expiring_before, kBeginningOfTime);
  moment_.catalog_is_confirmed = true;
  wait(10s);
  EXPECT_GT(marks().expiring_before, at(9'900));
}

class LandmarksTest : public TimekeeperTest {
 protected:
  // How many losses there are after it.
  size_t after(const NodeReport& report) {
    keeper_->hear_of_node(report);
    wait(1s);
    keeper_->restatements().record_findings(moment_);
    fail_over();
    return marks().restatements.losses.size();
  }
};

TEST_F(LandmarksTest, APartitionThatTakesOverBeforeACommittedCommandIsRestatedOnce) {
  moment_.options.allowed_lateness = 0s;
  EXPECT_EQ(after({.logs = {{.partition = 1, .term = 1, .last_command = 9}}}), 0);
  EXPECT_EQ(after({.logs = {{.partition = 1, .term = 2, .inherited = 9}}}), 0);
  EXPECT_EQ(after({.logs = {{.partition = 1, .term = 1, .last_command = 5}}}), 0);
  const Leading behind{.partition = 1, .term = 3, .inherited = 8, .last_command = 20, .first_seal = at(7)};
  ASSERT_EQ(after({.logs = {behind}}), 1);
  EXPECT_EQ(marks().restatements.losses[0].from, at(7));
  EXPECT_EQ(after({.logs = {behind}}), 1);
}

TEST_F(LandmarksTest, ALossThatWasAnnouncedIsNotRestatedAgain) {
  EXPECT_EQ(after({.logs = {{.term = 1, .last_command = 9}}}), 0);
  EXPECT_EQ(after({.logs = {{.term = 7, .last_loss = 7, .inherited = 3}}}), 0);
  EXPECT_EQ(after({.logs = {{.term = 8, .last_loss = 7, .inherited = 4}}}), 0);
}

TEST_F(LandmarksTest, AClockThatIsBehindAPartitionRestatesEverythingOnce) {
  perform(ClockCommand::Seal{at(10)});
  EXPECT_EQ(after({.last_seal = at(10)}), 0);
  ASSERT_EQ(after({.last_seal = at(20)}), 1);
  EXPECT_TRUE(marks().restatements.losses[0].is_precaution);
  finish_restatement();
  EXPECT_EQ(after({.last_seal = at(20)}), 1);
}

// Its record is of 0.2.0, which kept the longest window that a view of the table had ever had.
class UpgradedTimekeeperTest : public TimekeeperTest {
 protected:
  UpgradedTimekeeperTest() {
    keeper_.emplace(ClockRecord::from_saved(to_stored(ClockRecord{.window_size_max = 1h})), moment_.now);
    moment_.options = {.retention = 1min, .feed_timeout = std::nullopt};
    moment_.views = {1, "fast", 1s};
  }

  Duration kept_later() {
    for (int i = 0; i < 4; ++i) {
      pass(10s);
      hear({.feed = "north", .stated = {moment_.cluster_time}});
    }
    return moment_.cluster_time - marks().expiring_before;
  }
};

TEST_F(UpgradedTimekeeperTest, ItKeepsWhatADroppedViewHadKeptUntilTheRetentionIsChanged) {
  EXPECT_EQ(kept_later(), 1h + 20s);
  fail_over();
  moment_.views = {2};
  EXPECT_EQ(kept_later(), 1h + 20s);
  EXPECT_THAT(keeper_->retention_held_by(moment_), testing::HasSubstr("until it is changed"));
  moment_.options.retention = 50s;
  EXPECT_EQ(kept_later(), 50s);
}

TEST_F(UpgradedTimekeeperTest, ADroppedViewThatKeepsNothingIsForgotten) {
  moment_.options.retention = 2h;
  EXPECT_EQ(kept_later(), 2h);
  EXPECT_EQ(keeper_->record().dropped_size, 0s);
}

TEST_F(TimekeeperTest, RetentionFollowsTheViewsOfTheNewestCatalog) {
  moment_.options.retention = 1min;
  moment_.options.feed_timeout.reset();
  const auto edge_later = [&] {
    for (int i = 0; i < 4; ++i) {
      pass(10s);
      hear({.feed = "north", .stated = {moment_.cluster_time}});
    }
    return marks().expiring_before;
  };
  moment_.views = {1, "hourly", 1h};
  EXPECT_EQ(edge_later(), moment_.cluster_time - 20s - 1h);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "view hourly");
  EXPECT_TRUE(marks().sealing);

  // This node's options may be out of date too.
  const Timestamp held = marks().expiring_before;
  keeper_->hear_of_node({.views = {3}});
  keeper_->hear_of_node({.views = {2, "daily", 24h}});
  EXPECT_EQ(edge_later(), held);

  moment_.views = {3};
  EXPECT_EQ(edge_later(), moment_.cluster_time - 1min);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "");

  moment_.views = {4, "load", 10s};
  edge_later();
  EXPECT_EQ(keeper_->retention_held_by(moment_), "");
  pass(2min);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "view load, which waits for feed north");
}

class ShortenedViewTest : public TimekeeperTest {
 protected:
  ShortenedViewTest() {
    moment_.options = {.retention = 1min, .feed_timeout = std::nullopt};
    kept_under({.longest_view = "long", .window_size = 1h});
  }

  Duration kept_under(ViewDemands views) {
    views.catalog_version = moment_.views.catalog_version + 1;
    moment_.views = std::move(views);
    for (int i = 0; i < 4; ++i) {
      pass(10s);
      hear({.feed = "north", .stated = {moment_.cluster_time}});
    }
    return moment_.cluster_time - marks().expiring_before;
  }

  Duration kept_with(std::vector<ShortenedView> shortened) {
    return kept_under({.longest_view = "any name", .window_size = 1s, .shortened = std::move(shortened)});
  }
};

TEST_F(ShortenedViewTest, EachHoldsRetentionByItsFormerSizeUntilItIsDropped) {
  EXPECT_EQ(kept_with({{1, 11, 1h}, {2, 12, 30min}}), 1h + 20s);
  fail_over();
  EXPECT_EQ(kept_with({{1, 11, 1h}, {2, 12, 30min}}), 1h + 20s);
  EXPECT_EQ(kept_with({{2, 12, 30min}}), 30min + 20s);
  EXPECT_EQ(kept_with({}), 1min);
}

TEST_F(ShortenedViewTest, AHoldEndsAfterOneFormerWindowAndOnlyANewPlanBringsItBack) {
  EXPECT_EQ(kept_with({{1, 11, 10min}}), 10min + 20s);
  pass(10min);
  EXPECT_EQ(kept_with({{1, 11, 10min}}), 1min);
  EXPECT_EQ(kept_with({{1, 11, 10min}}), 1min);
  EXPECT_EQ(kept_with({{1, 12, 10min}}), 10min + 20s);
}

TEST_F(TimekeeperTest, RetentionWaitsForTheMergersHoweverLongTheyTake) {
  moment_.options.retention = 1min;
  moment_.views = {1, "load", 5min};
  moment_.merged_through = at(9'000);
  for (int i = 0; i < 60; ++i, pass(10s)) hear({.feed = "north", .stated = {moment_.cluster_time}});
  EXPECT_EQ(marks().expiring_before, at(8'700));
  EXPECT_EQ(keeper_->retention_held_by(moment_), "a view whose finals are behind");
  moment_.merged_through = at(10'000);
  wait(30s);
  EXPECT_EQ(marks().expiring_before, at(9'700));
}

TEST_F(TimekeeperTest, TheCutoffMovesOnlyPastRecordsThatAreDeleted) {
  moment_.options.retention = 1'000s;
  pass(100s);
  keeper_->advance(moment_);
  keeper_->hear_of_node({});
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  keeper_->hear_of_node({.expiring_end = at(2'000)});
  EXPECT_EQ(marks().cutoff, at(2'000));

  // Reports that were on their way take nothing that a longer retention, or a new view, needs.
  moment_.options.retention = 5'100s;
  keeper_->advance(moment_);
  keeper_->hear_of_node({.expiring_end = at(9'000)});
  EXPECT_EQ(marks().cutoff, at(5'000));
  pass(100s);
  keeper_->advance(moment_);
  perform(ClockCommand::FollowViews{{1, "daily", 24h}});
  keeper_->hear_of_node({.views = {1}, .expiring_end = at(9'000)});
  EXPECT_EQ(marks().cutoff, at(5'000));
}

TEST_F(TimekeeperTest, OnlyNodesWithTheNewestEpochMoveTheCutoff) {
  moment_.options.retention = 1'000s;
  pass(100s);
  keeper_->advance(moment_);
  keeper_->hear_of_node({.views = {2}, .epoch = 1, .expiring_end = at(2'000)});
  keeper_->hear_of_node({.views = {1}, .epoch = 0, .expiring_end = at(9'000)});
  EXPECT_EQ(marks().cutoff, at(2'000));
  EXPECT_EQ(marks().retention_epoch, 1);

  // Other changes to the catalog may come faster than reports do.
  keeper_->hear_of_node({.views = {4}, .epoch = 1});
  keeper_->hear_of_node({.views = {3}, .epoch = 1, .expiring_end = at(3'000)});
  EXPECT_EQ(marks().cutoff, at(3'000));
}

TEST_F(TimekeeperTest, PendingChangesAreRestatedUnaskedButNotWithoutAPause) {
  NodeReports node_reports(2, moment_.now);
  const auto hear = [&](PartitionId partition, uint32_t restated, bool has_pending) {
    node_reports.hear({.leads = {partition}, .restated = restated, .has_pending = has_pending}, moment_.now);
    keeper_->restatements().follow_partitions(node_reports, moment_.now);
    return std::pair(marks().restatements_issued(), marks().restatements_done());
  };
  EXPECT_THAT(hear(0, 0, false), testing::Pair(0, 0));
  EXPECT_THAT(hear(0, 0, true), testing::Pair(1, 0));
  EXPECT_THAT(hear(0, 1, true), testing::Pair(1, 0));
  EXPECT_THAT(hear(1, 1, false), testing::Pair(1, 1));
  EXPECT_THAT(hear(0, 1, true), testing::Pair(1, 1));
  pass(Restatements::kPeriod);
  EXPECT_THAT(hear(0, 1, true), testing::Pair(2, 1));
}

TEST_F(TimekeeperTest, RestatementsAreFurtherApartOnlyWhileChangesKeepComingAllOverThePast) {
  NodeReports node_reports(1, moment_.now);
  // Of the next restatement, which then changes that much time.
  const auto wait_for = [&](Duration changed) {
    const uint32_t done = marks().restatements_done();
    const Instant began = moment_.now;
    for (;; pass(1s)) {
      node_reports.hear({.leads = {0}, .restated = done, .has_pending = true}, moment_.now);
      keeper_->restatements().follow_partitions(node_reports, moment_.now);
      if (marks().restatements_issued() > done || moment_.now - began > 1min) break;
    }
    finish_restatement({{{at(0), at(0) + changed}, marks().seal()}});
    return moment_.now - began;
  };
  wait_for(1s);
  for (int round = 0; round < 5; ++round) EXPECT_EQ(wait_for(30s), Restatements::kPeriod);
  for (int round = 0; round < 4; ++round) EXPECT_EQ(wait_for(10min), Restatements::kPeriod);
  for (int round = 0; round < 5; ++round) EXPECT_EQ(wait_for(10min), Restatements::kWidePeriod);
  pass(10s);
  EXPECT_EQ(wait_for(10min), 0s);
  EXPECT_EQ(wait_for(10min), Restatements::kPeriod);

  // A lake that must have its changes sooner overrules both periods.
  moment_.views.window_ends.views = std::make_shared<ViewWindows>(ViewWindows{.changes_due_within = 2s});
  keeper_->restatements().advance(moment_);
  wait_for(10min);
  for (int round = 0; round < 5; ++round) EXPECT_EQ(wait_for(10min), 1s);
}

TEST_F(TimekeeperTest, SubscribersGetTimeForWindowsThatAreRestatedAsTheyAreAboutToExpire) {
  moment_.options.retention = 100s;
  moment_.views = {1, "load", 10s};
  perform(ClockCommand::Seal{at(9'990)});
  const auto run_for = [&](Duration time) {
    for (; time > 0s; time -= 1s) {
      pass(1s);
      keeper_->advance(moment_);
    }
  };
  run_for(30s);
  const Timestamp edge = marks().expiring_before;
  ASSERT_GT(edge, at(9'900));
  restate({edge + 10s, edge + 11s});
  run_for(15s);
  keeper_->hear_of_node({.views = moment_.views, .expiring_end = edge + 11s});
  EXPECT_EQ(marks().kept_from(), edge);
  run_for(15s);
  EXPECT_GT(marks().kept_from(), edge + 9s);
}

TEST_F(TimekeeperTest, ALossReachesBehindTheSealOnlyWhereLateRecordsMayHaveBeenSaved) {
  const auto lost_from = [&](std::optional<Duration> allowed_lateness, bool was_restated) {
    keeper_.emplace(ClockRecord(), moment_.now);
    moment_.options.allowed_lateness = allowed_lateness;
    perform(ClockCommand::Seal{at(5'000)});
    if (was_restated) restate({at(10), at(11)});
    const uint32_t before = marks().restatements_done();
    perform(ClockCommand::Lose{.seal = at(4'000), .token = 3});
    EXPECT_TRUE(marks().restatements.has_unfinished_loss());
    finish_restatement();
    return marks().restatements.changes.earliest_after(before);
  };
  EXPECT_EQ(lost_from(0s, false), at(4'000));
  EXPECT_EQ(lost_from(0s, true), kBeginningOfTime);
  EXPECT_EQ(lost_from(std::nullopt, false), kBeginningOfTime);
}

TEST_F(TimekeeperTest, RetentionIgnoresALeapOfTheClockForAsLongAsItLasts) {
  moment_.options.retention = 1'000s;
  wait(100s);
  moment_.cluster_time += 24h * 400;
  for (int hour = 0; hour < 3; ++hour) {
    fail_over();
    hear({.feed = "north", .caught_up_ago = 0s});
    wait(1h);
  }
  EXPECT_LE(marks().expiring_before, at(9'100) + 3h);
  EXPECT_GT(marks().expiring_before, at(9'100) + 3h - 4min);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "a leap of the cluster's clock");
  moment_.cluster_time -= 24h * 400;
  wait(10s);
  EXPECT_EQ(marks().expiring_before, at(9'110) + 3h);
}

TEST_F(TimekeeperTest, SavedRecordsConfirmALeapAsFarAsTheirOwnTime) {
  moment_.options.retention = 1'000s;
  wait(100s);
  moment_.cluster_time += 24h;
  keep_sending([&] { hear({.feed = "north", .event_time = moment_.cluster_time - 12h}); });
  wait(100s);
  EXPECT_LE(marks().expiring_before, at(9'320) + 12h);
  EXPECT_GT(marks().expiring_before, at(9'220) + 12h);
  keep_sending([&] { hear({.feed = "north", .event_time = moment_.cluster_time - 1min}); });
  wait(100s);
  EXPECT_EQ(marks().expiring_before, at(9'540) + 24h);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "");
}

// The table has no retention, which once had a time of its own.
class AfterALeap : public TimekeeperTest {
 protected:
  AfterALeap() {
    moment_.options.idle_advance = 1s;
    wait(100s);
    moment_.cluster_time += 24h;
  }

  void send_records(const std::string& feed, double records, Duration behind,
                    bool has_cluster_times = false) {
    hear({.feed = feed,
          .times = {.points = {{moment_.cluster_time - behind, records}},
                    .has_cluster_times = has_cluster_times}});
  }
  bool is_confirmed() const { return keeper_->confirmed_time(moment_) == moment_.cluster_time; }
};

TEST_F(AfterALeap, TheWatermarkRunsOnFromTheOldTimeHoweverLongItLasts) {
  for (int term = 0; term < 60; ++term) {
    fail_over();
    hear({.feed = "north", .caught_up_ago = 0s});
    wait(1min);
  }
  EXPECT_EQ(marks().watermark, at(10'100 - 30) + 1h);
  moment_.cluster_time -= 24h;
  wait(1min);
  EXPECT_EQ(marks().watermark, moment_.cluster_time - 30s);
}

TEST_F(AfterALeap, SomeMinutesOfRecordsTakeTheWatermarkToThePresent) {
  keep_sending([&] { hear({.feed = "north", .event_time = moment_.cluster_time}); });
  wait(1min);
  EXPECT_EQ(marks().watermark, moment_.cluster_time - 30s);
}

TEST_F(AfterALeap, OneRequestConfirmsNothingHoweverLarge) {
  keep_sending([&] { send_records("right", 1, 24h); });
  send_records("wrong", 1'000'000, 0s);
  for (int second = 0; second < 600; ++second) {
    send_records("right", 1, 24h);
    wait(1s);
    ASSERT_FALSE(is_confirmed());
  }
}

TEST_F(AfterALeap, MostOfTheRecordsDecide) {
  keep_sending([&] {
    send_records("right", 1000, 24h);
    for (int request = 0; request < 5; ++request) send_records("wrong", 100, 0s);
    hear({.feed = "stating", .event_time = moment_.cluster_time});
  });
  EXPECT_FALSE(is_confirmed());
  keep_sending([&] {
    send_records("right", 100, 24h);
    send_records("wrong", 1000, 0s);
  });
  EXPECT_TRUE(is_confirmed());
}

TEST_F(AfterALeap, RequestsThatGiveNoCountAreNotOutvoted) {
  keep_sending([&] {
    hear({.feed = "stating", .event_time = moment_.cluster_time - 24h});
    send_records("wrong", 10, 0s);
  });
  EXPECT_FALSE(is_confirmed());
}

TEST_F(AfterALeap, TheClustersOwnTimesConfirmNothing) {
  keep_sending([&] { send_records("", 1000, 0s, true); });
  EXPECT_FALSE(is_confirmed());
}

TEST_F(AfterALeap, SoDoesAnOperatorWhoAgreesWithTheClocks) {
  EXPECT_THROW(perform(ClockCommand::ConfirmTime{moment_.cluster_time - 24h}), Error);
  EXPECT_LT(marks().watermark, at(10'100));
  perform(ClockCommand::ConfirmTime{moment_.cluster_time - 1min});
  fail_over();
  wait(1min);
  EXPECT_EQ(marks().watermark, moment_.cluster_time - 30s);
}

TEST_F(TimekeeperTest, TheEndOfADoubtAboutASlowClockIsNoLeap) {
  moment_.options.retention = 1'000s;
  wait(100s);
  fail_over();
  moment_.time_is_sure = false;
  moment_.cluster_time -= 2h;
  wait(10s);
  moment_.time_is_sure = true;
  moment_.cluster_time += 2h;
  wait(20s);
  EXPECT_EQ(marks().expiring_before, at(9'130));
}

TEST_F(TimekeeperTest, NothingGoesByATimeThatIsNotKnown) {
  moment_.options.retention = 1min;
  moment_.options.idle_advance = 1s;
  moment_.cluster_time = kBeginningOfTime;
  moment_.time_is_sure = false;
  const Refusals refusals =
      keeper_->hear({.feed = "north", .stated = {at(100)}, .caught_up_ago = 0s}, moment_).refusals;
  EXPECT_TRUE(refusals.at(at(100)).is(sqlstate::kUnavailable));
  moment_.now += 1min;
  keeper_->advance(moment_);
  EXPECT_EQ(marks().watermark, std::nullopt);
  EXPECT_EQ(marks().expiring_before, kBeginningOfTime);
}

TEST_F(TimekeeperTest, OnlyARequestThatBeganAfterTheCloseOpensAFeedAgain) {
  state("north", 100);
  perform(ClockCommand::CloseFeed{"north"});
  pass(100ms);
  hear({.feed = "north", .opened_ago = 200ms});
  EXPECT_FALSE(keeper_->record().is_open("north"));
  hear({.feed = "north", .opened_ago = 50ms});
  EXPECT_TRUE(keeper_->record().is_open("north"));
}

TEST_F(TimekeeperTest, RetentionMovesThoughTheClockKeepsFailingOver) {
  moment_.options.retention = 1min;
  moment_.views = {1, "load", 10s};
  state("north", 1'000);
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(marks().expiring_before < at(0), round < 2);
    fail_over();
    wait(15s);
  }
  EXPECT_EQ(marks().expiring_before, at(990));
}

TEST_F(TimekeeperTest, AClockThatHasLostItsCutoffTakesThePartitions) {
  keeper_->hear_of_node({.cutoff = at(2'000)});
  keeper_->hear_of_node({.cutoff = at(1'000)});
  EXPECT_EQ(marks().cutoff, at(2'000));
}

TEST(ClusterTimeTest, AnAnswerThatWasHeldUpSetsNothingBackButClocksThatWereSetDo) {
  const ClusterTime known{at(100), at(101)};
  EXPECT_EQ(known.updated_by(ClusterTime{at(70), at(70)}.after(0s, 31s)), known);
  EXPECT_EQ(known.updated_by(ClusterTime{}.after(5s)), known);
  EXPECT_EQ(known.updated_by({at(70), at(71)}), (ClusterTime{at(70), at(71)}));
}

TEST(NodeReportsTest, OneWrongClockCannotPutTheClustersTimeAhead) {
  const Instant now;
  NodeReports node_reports(1, now);
  node_reports.hear({"a", at(9'999)}, now);
  EXPECT_EQ(node_reports.cluster_time(now), std::nullopt);
  node_reports.hear({"b", at(100)}, now);
  EXPECT_EQ(node_reports.cluster_time(now)->earliest, at(100));
  EXPECT_EQ(node_reports.cluster_time(now)->latest, at(9'999));
  node_reports.hear({"c", at(102)}, now);
  EXPECT_EQ(node_reports.cluster_time(now)->earliest, at(102));
  EXPECT_TRUE(node_reports.cluster_time(now)->is_sure());
}

TEST(NodeReportsTest, AFastMinorityThatIsHeardFirstCannotPutTheTimeAhead) {
  const Instant now;
  NodeReports node_reports(1, now);
  node_reports.hear({"a", at(400)}, now);
  node_reports.hear({"b", at(400)}, now);
  EXPECT_EQ(node_reports.cluster_time(now, 5), std::nullopt);
  EXPECT_EQ(node_reports.cluster_time(now + 2s, 5), ClusterTime{});
  node_reports.hear({"b", at(400), at(100)}, now);
  EXPECT_EQ(node_reports.cluster_time(now, 5)->earliest, at(100));
  for (const Address node : {"c", "d", "e"}) {
    node_reports.hear({"b", at(400)}, now);
    node_reports.hear({node, at(100)}, now);
    EXPECT_EQ(node_reports.cluster_time(now, 5)->earliest, at(100));
    EXPECT_EQ(node_reports.cluster_time(now, 5)->is_sure(), node == "e");
  }
}

TEST(NodeReportsTest, EveryClockOfALargeClusterCounts) {
  const Instant now;
  NodeReports node_reports(1, now);
  for (int node = 0; node < 81; ++node)
    node_reports.hear({std::to_string(node), at(node < 40 ? 400 : 100)}, now);
  EXPECT_EQ(node_reports.cluster_time(now, 81)->earliest, at(100));
  EXPECT_EQ(node_reports.cluster_time(now + 10ms, 81)->earliest, at(100) + 10ms);
}

TEST(NodeReportsTest, WhatNodesRememberDecidesBetweenTwoClocks) {
  const Instant now;
  NodeReports node_reports(1, now);
  node_reports.hear({"a", at(100), at(9'000)}, now);
  node_reports.hear({"b", at(9'000), at(9'000)}, now);
  EXPECT_EQ(node_reports.cluster_time(now)->earliest, at(9'000));
  EXPECT_TRUE(node_reports.cluster_time(now)->is_sure());
}

}  // namespace
}  // namespace millrace::partition
