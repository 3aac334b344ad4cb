#include "partition/clock/timekeeper.h"

#include <gmock/gmock.h>

namespace millrace::partition {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Timestamp at(int64_t seconds) { return timestamp(seconds * 1'000'000); }

class TimekeeperTest : public testing::Test {
 protected:
  void pass(Duration time) {
    moment_.now += time;
    moment_.cluster_time += time;
  }
  void hear(FeedReport report) {
    report.opens = report.active = true;
    const Refusals refusals = keeper_.hear(report, moment_);
    keeper_.advance(moment_);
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
  void perform(const ClockCommand::Action& action) { keeper_.perform(action, moment_); }
  const Marks& marks() const { return keeper_.record().marks; }

  Moment moment_{.cluster_time = at(10'000), .options = {.lateness = 30s, .feed_timeout = 10s}};
  Timekeeper keeper_{{}, {}};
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
  keeper_.advance(moment_);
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
  EXPECT_THAT(marks().missing_feeds(at(100)), IsEmpty());
  EXPECT_THAT(marks().missing_feeds(at(110)), ElementsAre("south"));
  EXPECT_THAT(marks().missing_feeds(at(120)), IsEmpty());
}

TEST_F(TimekeeperTest, ADelayedReportDoesNotReopenAClosedFeed) {
  state("north", 100);
  perform(ClockCommand::CloseFeed{"north"});
  keeper_.hear({.feed = "north", .active = true}, moment_);
  EXPECT_FALSE(keeper_.record().is_open("north"));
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
}

TEST_F(TimekeeperTest, OnlyIdleAdvanceMovesASilentTable) {
  state("north", 100);
  pass(2min);
  keeper_.advance(moment_);
  EXPECT_EQ(marks().watermark, at(100));
  moment_.options.idle_advance = 1min;
  keeper_.advance(moment_);
  EXPECT_EQ(marks().watermark, moment_.cluster_time - 30s);
}

TEST_F(TimekeeperTest, RetentionStaysOutOfUnfinishedWindows) {
  moment_.options.retention = 1min;
  moment_.views = {1, "load", 5min};
  for (int i = 0; i < 4; ++i, pass(10s)) state("north", 1'000 + i);
  EXPECT_EQ(marks().expiring_before, at(701));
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
  EXPECT_EQ(keeper_.retention_held_by(moment_), "view hourly");
  EXPECT_TRUE(marks().sealing);

  // This node's options may be out of date too.
  const Timestamp held = marks().expiring_before;
  keeper_.hear_of_node({.views = {3}});
  keeper_.hear_of_node({.views = {2, "daily", 24h}});
  EXPECT_EQ(edge_later(), held);

  moment_.views = {3};
  EXPECT_EQ(edge_later(), moment_.cluster_time - 1min);
  EXPECT_EQ(keeper_.retention_held_by(moment_), "");

  moment_.views = {4, "load", 10s};
  keeper_.advance(moment_);
  EXPECT_EQ(keeper_.retention_held_by(moment_), "");
  pass(2min);
  EXPECT_EQ(keeper_.retention_held_by(moment_), "view load, which waits for feed north");
}

TEST_F(TimekeeperTest, TheCutoffMovesOnlyPastRecordsThatAreDeleted) {
  moment_.options.retention = 1'000s;
  pass(100s);
  keeper_.advance(moment_);
  keeper_.hear_of_node({});
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  keeper_.hear_of_node({.expiring_end = at(2'000)});
  EXPECT_EQ(marks().cutoff, at(2'000));

  // Reports that were on their way take nothing that a longer retention, or a new view, needs.
  moment_.options.retention = 5'100s;
  keeper_.advance(moment_);
  keeper_.hear_of_node({.expiring_end = at(9'000)});
  EXPECT_EQ(marks().cutoff, at(5'000));
  pass(100s);
  keeper_.advance(moment_);
  perform(ClockCommand::FollowViews{{1, "daily", 24h}});
  keeper_.hear_of_node({.views = {1}, .expiring_end = at(9'000)});
  EXPECT_EQ(marks().cutoff, at(5'000));
}

TEST_F(TimekeeperTest, OnlyNodesWithTheNewestEpochMoveTheCutoff) {
  moment_.options.retention = 1'000s;
  pass(100s);
  keeper_.advance(moment_);
  keeper_.hear_of_node({.views = {2}, .epoch = 1, .expiring_end = at(2'000)});
  keeper_.hear_of_node({.views = {1}, .epoch = 0, .expiring_end = at(9'000)});
  EXPECT_EQ(marks().cutoff, at(2'000));
  EXPECT_EQ(marks().retention_epoch, 1);

  // Other changes to the catalog may come faster than reports do.
  keeper_.hear_of_node({.views = {4}, .epoch = 1});
  keeper_.hear_of_node({.views = {3}, .epoch = 1, .expiring_end = at(3'000)});
  EXPECT_EQ(marks().cutoff, at(3'000));
}

TEST_F(TimekeeperTest, OldRestatementsAreFoldedIntoOne) {
  perform(ClockCommand::Seal{at(5'000)});
  Census census(1, moment_.now);
  for (uint32_t number = 1; number <= 1'000; ++number) {
    perform(ClockCommand::Restate{{}, number});
    census.hear({.leads = {0}, .restated = number, .changed = {{at(2 * number), at(2 * number + 1)}}},
                moment_.now);
    keeper_.note_restated(census);
  }
  EXPECT_EQ(marks().restatements_done(), 1'000);
  EXPECT_EQ(marks().recent_restatements.size(), Timekeeper::kRestatementsMax);
  for (uint32_t number = 1; number <= 1'000; ++number) {
    EXPECT_THAT(
        marks().restatement_after(number - 1).changed,
        testing::Contains(testing::Truly([&](TimeRange range) { return range.contains(at(2 * number)); })));
  }
  EXPECT_THAT(marks().restatement_after(999).changed, ElementsAre(TimeRange{at(2'000), at(2'001)}));
}

TEST_F(TimekeeperTest, ALossCoversAllThatTheSurvivorsHadNotLogged) {
  perform(ClockCommand::Seal{at(5'000)});
  Census census(1, moment_.now);
  for (uint32_t number = 1; number <= 2; ++number) {
    perform(ClockCommand::Restate{{}, number});
    census.hear({.leads = {0}, .restated = number, .changed = {{at(10 * number), at(10 * number + 1)}}},
                moment_.now);
    keeper_.note_restated(census);
  }
  perform(ClockCommand::Lose{.seal = at(4'000), .restated = 1, .token = 3});
  EXPECT_EQ(marks().restatements_done(), 2);
  EXPECT_THAT(marks().running_restatement()->changed,
              ElementsAre(TimeRange{at(20), at(21)}, TimeRange{at(4'000)}));
}

TEST_F(TimekeeperTest, RetentionWaitsAnHourAfterTheClockLeapsAhead) {
  moment_.options.retention = 1'000s;
  const auto edge_after = [&](Duration time) {
    pass(time);
    keeper_.advance(moment_);
    return marks().expiring_before;
  };
  EXPECT_EQ(edge_after(100s), at(9'100));
  moment_.cluster_time += 24h;
  EXPECT_EQ(edge_after(100s), at(9'100));
  moment_.cluster_time -= 24h;
  EXPECT_EQ(edge_after(100s), at(9'300));
  moment_.cluster_time += 24h;
  EXPECT_EQ(edge_after(59min), at(9'300));
  EXPECT_EQ(edge_after(1min), at(9'300) + 25h);
}

TEST(CensusTest, OneWrongClockCannotPutTheClustersTimeAhead) {
  const Instant now;
  Census census(1, now);
  census.hear({"a", at(9'999)}, now);
  EXPECT_EQ(census.cluster_time(now), std::nullopt);
  census.hear({"b", at(100)}, now);
  EXPECT_EQ(census.cluster_time(now)->time, at(100));
  EXPECT_FALSE(census.cluster_time(now)->sure);
  census.hear({"c", at(102)}, now);
  EXPECT_EQ(census.cluster_time(now)->time, at(102));
  EXPECT_TRUE(census.cluster_time(now)->sure);
}

TEST(CensusTest, WhatNodesRememberDecidesBetweenTwoClocks) {
  const Instant now;
  Census census(1, now);
  census.hear({"a", at(100), at(9'000)}, now);
  census.hear({"b", at(9'000), at(9'000)}, now);
  EXPECT_EQ(census.cluster_time(now)->time, at(9'000));
  EXPECT_TRUE(census.cluster_time(now)->sure);
}

}  // namespace
}  // namespace millrace::partition
