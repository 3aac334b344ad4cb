#include "partition/admission/feed_scheduler.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace millrace::partition {
namespace {

constexpr double kNodeBytesPerSecond = 10e6;

// Feeds that send to a node which takes requests at a fixed rate. Each seed draws their sizes and habits.
class FeedSchedulerTest : public testing::TestWithParam<int> {
 protected:
  struct Feed {
    FeedKey key;
    double bytes_per_second = 0;  // Of event time.
    size_t in_flight_max = 0;
    double speed = 1;
    double answer_seconds = 0;  // From a request's turn until another can take its place.
    double backlog_seconds = 0;
    // Of a request that begins so many seconds into its records.
    std::function<double(double)> stated = std::identity();

    double sent_seconds = 0;
    double taken_seconds = 0;
    size_t in_flight = 0;
    std::deque<double> answered_at;
    double longest_wait_seconds = 0;
  };

  struct Sent {
    Feed* feed;
    double due_at;
    double through_seconds;
    size_t bytes;
  };

  double between(double low, double high) { return std::uniform_real_distribution(low, high)(random_); }

  // At a speed of 1 they need `load` of the node between them.
  std::span<Feed> add_feeds(size_t count, double load, TableId table = 1) {
    for (size_t i = 0; i < count; ++i) {
      feeds_.push_back({.key = {table, std::to_string(feeds_.size())},
                        .bytes_per_second = kNodeBytesPerSecond * load / count * between(0.5, 1.5),
                        .in_flight_max = size_t{1} << random_() % 5});
    }
    return std::span(feeds_).last(count);
  }

  void send(Feed& feed) {
    constexpr double kTickSeconds = 0.1;
    constexpr double kRequestBytesMax = 50e3;
    for (; !feed.answered_at.empty() && feed.answered_at.front() <= now_; feed.answered_at.pop_front())
      --feed.in_flight;
    for (; feed.in_flight < feed.in_flight_max; ++feed.in_flight) {
      const double ready = feed.backlog_seconds + now_ * feed.speed - feed.sent_seconds;
      const double seconds = std::min(ready, kRequestBytesMax / feed.bytes_per_second);
      if (ready < kTickSeconds) return;
      const auto bytes = static_cast<size_t>(seconds * feed.bytes_per_second);
      const double time = feed.stated(feed.sent_seconds) - feed.backlog_seconds;
      feed_scheduler_.add(feed.key, {++last_number_, bytes, timestamp(static_cast<int64_t>(time * 1e6))});
      const double due_at = (feed.sent_seconds - feed.backlog_seconds) / feed.speed;
      sent_[last_number_] = {&feed, due_at, feed.sent_seconds += seconds, bytes};
    }
  }

  void run_for(double seconds) {
    for (const double end = now_ + seconds; now_ < end;) {
      for (Feed& feed : feeds_) send(feed);
      const std::optional<uint64_t> number =
          feed_scheduler_.take(Instant(Duration(static_cast<int64_t>(now_ * 1e6))));
      if (number || sent_.empty()) busy_at_ = now_;
      ASSERT_LT(now_ - busy_at_, 0.4) << "it is idle while requests wait";
      const auto is_live = [](const Sent& it) {
        return it.feed->speed == 1 && it.feed->backlog_seconds == 0;
      };
      ASSERT_TRUE(number || std::ranges::none_of(std::views::values(sent_), is_live))
          << "it is idle while a live feed waits";
      if (!number && !sent_.empty()) withheld_seconds_ += 0.01;
      now_ += number ? sent_.at(*number).bytes / kNodeBytesPerSecond : 0.01;
      if (!number) continue;
      const auto [feed, due_at, through_seconds, bytes] = sent_.extract(*number).mapped();
      ASSERT_GT(through_seconds, std::exchange(feed->taken_seconds, through_seconds))
          << "a feed keeps its order";
      feed->longest_wait_seconds = std::max(feed->longest_wait_seconds, now_ - due_at);
      feed->answered_at.push_back(now_ + feed->answer_seconds);
    }
  }

  static double spread_of(std::span<const Feed> feeds) {
    const auto reached = [](const Feed& feed) { return feed.taken_seconds - feed.backlog_seconds; };
    const auto [least, most] = std::ranges::minmax(feeds | std::views::transform(reached));
    return most - least;
  }

  static double longest_wait_of(std::span<const Feed> feeds) {
    return std::ranges::max(feeds | std::views::transform(&Feed::longest_wait_seconds));
  }

  void SetUp() override { feeds_.reserve(100); }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  std::set<TableId> late_;  // Tables whose finals are.
  int questions_ = 0;       // About that.
  FeedScheduler feed_scheduler_{[this](TableId table) {
    ++questions_;
    return late_.contains(table);
  }};
  std::vector<Feed> feeds_;
  std::map<uint64_t, Sent> sent_;
  uint64_t last_number_ = 0;
  double now_ = 0;
  double busy_at_ = 0;
  double withheld_seconds_ = 0;  // In which the node was idle while requests waited.
};

TEST_P(FeedSchedulerTest, FeedsOfAllSizesStayTogetherPastThePeak) {
  const double speed = between(4, 20);
  for (Feed& feed : add_feeds(10 + random_() % 30, 0.5)) feed.speed = speed;
  run_for(30);
  EXPECT_LT(spread_of(feeds_), 3);
  EXPECT_EQ(withheld_seconds_, 0);
}

TEST_P(FeedSchedulerTest, LiveFeedsAloneAreNeverHeldAndCostNoQuestion) {
  add_feeds(20, 0.5);
  late_ = {1};
  run_for(10);
  EXPECT_EQ(withheld_seconds_, 0);
  EXPECT_EQ(questions_, 0);
}

TEST_P(FeedSchedulerTest, OthersDoNotRunAwayFromAFeedThatWaitsLongForItsAnswers) {
  for (Feed& feed : add_feeds(20, 0.1)) feed.backlog_seconds = 1e6;
  // By itself it could have four fifths of their pace.
  Feed& slow = feeds_[0];
  slow.answer_seconds = slow.in_flight_max * 50e3 / slow.bytes_per_second / 8;
  run_for(60);
  EXPECT_LT(spread_of(feeds_), 0.1 * slow.taken_seconds);
  EXPECT_LT(withheld_seconds_, 0.4 * now_);
}

TEST_P(FeedSchedulerTest, TheOldestCatchUpWithThoseThatAreLessBehind) {
  for (Feed& feed : add_feeds(20, 0.1)) {
    feed.backlog_seconds = between(800, 900);
    feed.in_flight_max = 4;
  }
  run_for(60);
  EXPECT_LT(spread_of(feeds_), 10);
  EXPECT_LT(withheld_seconds_, 0.01 * now_);
}

TEST_P(FeedSchedulerTest, LiveFeedsStayLiveUntilABacklogIsGone) {
  const std::span<Feed> live = add_feeds(1 + random_() % 20, 0.3);
  const std::span<Feed> returned = add_feeds(1 + random_() % 20, 0.05);
  for (Feed& feed : returned) feed.backlog_seconds = 200;
  run_for(30);
  EXPECT_LT(longest_wait_of(live), 1);
  EXPECT_LT(spread_of(feeds_), 1);
  EXPECT_EQ(withheld_seconds_, 0);
}

TEST_P(FeedSchedulerTest, FeedsWhoseTimeStandsStillOrLeapsCannotBlockLiveOnes) {
  const std::span<Feed> live = add_feeds(20, 0.2);
  const std::span<Feed> stalled = add_feeds(1 + random_() % 4, 0.1);
  for (Feed& feed : stalled) {
    feed.backlog_seconds = 1e6;
    feed.stated = [this, leap = random_() % 2 * 1e5](double /*seconds*/) { return between(0, 1) * leap; };
  }
  run_for(20);
  EXPECT_LT(longest_wait_of(live), 1);
  for (const Feed& feed : stalled) EXPECT_GT(feed.taken_seconds, 1);
  // Those that leap may hold each other back.
  EXPECT_LT(withheld_seconds_, 0.15 * now_);
}

TEST_P(FeedSchedulerTest, OneTablesHistoryDoesNotGoBeforeAnothers) {
  const std::span<Feed> older = add_feeds(5, 0.1, 1);
  const std::span<Feed> newer = add_feeds(5, 0.1, 2);
  for (Feed& feed : older) feed.backlog_seconds = 1e6;
  for (Feed& feed : newer) feed.backlog_seconds = 1e3;
  run_for(20);
  EXPECT_NEAR(newer[0].taken_seconds / older[0].taken_seconds, 1, 0.2);
  EXPECT_EQ(withheld_seconds_, 0);
}

TEST_P(FeedSchedulerTest, LateFinalsSlowTheirTablesBacklogAndNothingElse) {
  const std::span<Feed> live = add_feeds(1 + random_() % 20, 0.02);
  const std::span<Feed> returned = add_feeds(1 + random_() % 20, 0.02);
  const std::span<Feed> other = add_feeds(2, 0.01, 2);
  for (Feed& feed : returned) feed.backlog_seconds = 1e6;
  for (Feed& feed : other) feed.speed = 10;
  const auto pace_over = [&](double seconds) {
    const auto taken = returned | std::views::transform(&Feed::taken_seconds);
    const double before = std::accumulate(taken.begin(), taken.end(), 0.0);
    run_for(seconds);
    return (std::accumulate(taken.begin(), taken.end(), 0.0) - before) / returned.size() / seconds;
  };
  const double free_pace = pace_over(5);
  late_ = {1};
  EXPECT_LT(pace_over(2), free_pace / 2);
  run_for(30);
  const double reined_pace = pace_over(20);
  EXPECT_TRUE(reined_pace > 1.5 && reined_pace < free_pace / 2) << reined_pace << " of " << free_pace;
  late_.clear();
  EXPECT_GT(pace_over(5), 0.9 * free_pace);
  EXPECT_LT(std::max(longest_wait_of(live), longest_wait_of(other)), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FeedSchedulerTest, testing::Range(0, 20));

}  // namespace
}  // namespace millrace::partition
