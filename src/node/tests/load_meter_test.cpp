#include "node/load_meter.h"

#include <gtest/gtest.h>

namespace millrace::node {
namespace {

constexpr consensus::GroupId kGroup{1, 0};

// A leader with two cores.
class LoadMeterTest : public testing::Test {
 protected:
  // The processor times are for each second.
  LoadMeter::Reading run_for(Duration time, Duration loop, Duration views, int64_t scans_of_a_record) {
    LoadMeter::Reading reading;
    for (Duration passed{}; passed < time; passed += 1s) {
      totals.loop += loop;
      totals.views += views;
      totals.records_saved += 1000;
      totals.records_scanned += 1000 * scans_of_a_record;
      LoadMeter::Replica& replica = totals.replicas[kGroup];
      replica.applied_bytes += 100 * loop.count();
      replica.due += 30;
      replica.applied = std::max(replica.applied, replica.due - std::min(replica.due, entries_behind));
      totals.overslept += overslept;
      reading = meter.update(totals, 1s);
    }
    return reading;
  }

  LoadMeter meter{2};
  LoadMeter::Totals totals;
  consensus::LogIndex entries_behind = 3;  // Of 30 a second.
  Duration overslept = 5ms;
};

TEST_F(LoadMeterTest, ViewsMakeALeaderBusyWhileItCouldStillTakeOverFromAnother) {
  EXPECT_LT(run_for(1min, 200ms, 0ms, 0).busy, 0.3);
  EXPECT_GT(run_for(1min, 200ms, 700ms, 1).busy, 0.6);
}

TEST_F(LoadMeterTest, CatchingUpIsNoLoad) {
  const double usual = run_for(1min, 200ms, 200ms, 1).busy;
  for (int second = 0; second < 60; ++second) EXPECT_NEAR(run_for(1s, 200ms, 1800ms, 9).busy, usual, 0.01);
}

TEST_F(LoadMeterTest, ANodeThatSeldomRunsLagsThoughItLooksIdle) {
  EXPECT_FALSE(run_for(1min, 50ms, 10ms, 1).lags);
  overslept = 800ms;
  const LoadMeter::Reading reading = run_for(10s, 50ms, 10ms, 1);
  EXPECT_LT(reading.busy, 0.1);
  EXPECT_TRUE(reading.lags);
  overslept = 5ms;
  EXPECT_FALSE(run_for(3s, 50ms, 10ms, 1).lags);
}

TEST_F(LoadMeterTest, ANodeWhoseEntriesTakeLongLags) {
  entries_behind = 20;
  EXPECT_FALSE(run_for(1min, 50ms, 10ms, 1).lags);
  entries_behind = 70;
  EXPECT_TRUE(run_for(10s, 50ms, 10ms, 1).lags);
  entries_behind = 3;
  EXPECT_FALSE(run_for(3s, 50ms, 10ms, 1).lags);
}

TEST_F(LoadMeterTest, AFullLineIsANodesOwnOnlyIfItHoldsUpTwoPeers) {
  const auto lags_with = [&](Duration first, Duration second) {
    bool lags = false;
    for (int passed = 0; passed < 20; ++passed) {
      totals.transferring += std::max(first, second);
      totals.transferring_with["a"] += first;
      totals.transferring_with["b"] += second;
      lags = run_for(1s, 50ms, 10ms, 1).lags;
    }
    return lags;
  };
  EXPECT_FALSE(lags_with(300ms, 300ms));
  EXPECT_FALSE(lags_with(950ms, 20ms));
  EXPECT_TRUE(lags_with(950ms, 400ms));
}

TEST_F(LoadMeterTest, ASaturatedLoopShowsAtOnce) {
  EXPECT_FALSE(run_for(1min, 10ms, 0ms, 0).is_saturated);
  const LoadMeter::Reading reading = run_for(1s, 950ms, 0ms, 0);
  EXPECT_TRUE(reading.is_saturated);
  EXPECT_NEAR(reading.busy, 0.95, 0.01);
  EXPECT_NEAR(reading.bytes_per_second.at(kGroup), 95e6, 1e6);
}

}  // namespace
}  // namespace millrace::node
