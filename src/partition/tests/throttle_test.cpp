#include "partition/throttle.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

namespace millrace::partition {
namespace {

// A feed, and a leader that scans all the rows that it has taken since its last scan.
class ThrottleTest : public testing::Test {
 protected:
  static constexpr Duration kTick = 50ms;
  static constexpr double kRowsPerSecond = 20'000;

  struct Seen {
    double share_taken = 0;  // Of the rows that were due meanwhile.
    Duration longest_scan{};
    bool was_closed = false;
  };

  // The views need `load` of the processors to keep up with the feed.
  Seen run(double load, Duration time) {
    Seen seen;
    const double capacity = kRowsPerSecond / load;
    for (const Instant end = now + time; now < end; now += kTick) {
      throttle.observe(now, strain);
      for (due += kRowsPerSecond / 20; due >= 500 && !throttle.is_closed(); due -= 500) {
        throttle.take(500);
        unscanned += 500;
        seen.share_taken += 500 / kRowsPerSecond / (time / 1s);
      }
      seen.was_closed |= throttle.is_closed();
      if (scanning <= 0 && now >= next_scan) scanning = std::exchange(unscanned, 0);
      if (scanning <= 0) continue;
      scanning -= capacity / 20;
      strain = {strain.busy + kTick, strain.lag + kTick, is_computing ? strain.lag : 0s, capacity};
      seen.longest_scan = std::max(seen.longest_scan, strain.lag);
      if (scanning > 0) continue;
      const bool is_pressed =
          4 * strain.lag > std::clamp<Duration>(now - std::exchange(scanned_at, now), 500ms, 2s);
      next_scan = is_pressed ? now - strain.lag + 500ms : now + 2s;
      strain = {strain.busy};
    }
    return seen;
  }

  Instant now = Instant() + 1h;
  Strain strain;
  Throttle throttle{now, strain};
  bool is_computing = true;
  double due = 0;
  double unscanned = 0;
  double scanning = 0;
  Instant scanned_at;
  Instant next_scan;
};

TEST_F(ThrottleTest, ViewsThatKeepUpSlowNothing) { EXPECT_FALSE(run(0.85, 5min).was_closed); }

TEST_F(ThrottleTest, FeedsGoAsFastAsTheViewsAndScansStayShort) {
  for (const double load : {1.2, 2.0, 5.0, 20.0}) {
    run(load, 3min);
    const Seen seen = run(load, 2min);
    EXPECT_NEAR(seen.share_taken * load, 0.9, 0.11) << load;
    EXPECT_LT(seen.longest_scan, 2s) << load;
  }
}

TEST_F(ThrottleTest, FeedsCatchUpOnceTheViewsAreCheap) {
  run(5, 1min);
  EXPECT_LT(run(0.1, 1min).longest_scan, 2s);
  EXPECT_LT(due, 500);
  EXPECT_FALSE(run(0.1, 1min).was_closed);
}

TEST_F(ThrottleTest, WritesGoOnBesideALargeRequestAndItsScan) {
  run(5, 1min);
  throttle.take(1'000'000);
  unscanned += 1'000'000;
  EXPECT_GT(run(5, 4s).share_taken, 0);
  run(5, 3min);
  EXPECT_GT(run(5, 30s).share_taken * 5, 0.35);
  run(5, 15min);
  EXPECT_LT(run(5, 1min).longest_scan, 2s);
}

TEST_F(ThrottleTest, AScanThatWaitsForSomethingElseSlowsNothing) {
  is_computing = false;
  EXPECT_FALSE(run(10, 1min).was_closed);
}

TEST_F(ThrottleTest, NoScanStopsTheWrites) {
  run(1e6, 5min);
  EXPECT_GT(run(1e6, 1min).share_taken, 0.01);
}

}  // namespace
}  // namespace millrace::partition
