#include "partition/table/aside_stamps.h"

#include <gtest/gtest.h>

namespace millrace::partition {
namespace {

constexpr Timestamp kStart = timestamp(0) + 1000h;

TEST(AsideStamps, NoRowSeemsToHaveComeEarlierOrInTheFutureAfterManyLeaps) {
  AsideStamps stamps;
  std::vector<std::pair<Timestamp, Timestamp>> stamped;
  Timestamp now = kStart;
  const auto set_aside = [&](Duration leap) {
    now += 1h;
    stamps.note_use(now + leap, now);
    stamped.emplace_back(stamps.stamp_of(now + leap), now);
  };
  for (int leap = 1; leap < 40; ++leap) {
    set_aside(0h);
    EXPECT_EQ(stamps.time_of(stamped.back().first), now);
    set_aside(24h);
    set_aside(leap * 100h);
    EXPECT_FALSE(stamps.can_settle(now + 24h, now));
    ASSERT_TRUE(stamps.can_settle(now, now));
    stamps.settle(now, stamped.back().first);
    for (const auto& [stamp, arrival] : stamped) {
      EXPECT_GE(stamps.time_of(stamp), arrival);
      EXPECT_LE(stamps.time_of(stamp), now);
      EXPECT_LE(stamps.stamp_of(arrival), stamp);
    }
  }
}

TEST(AsideStamps, ClocksThatBecomeSlowAfterALeapTakeNoRowFurtherBack) {
  AsideStamps stamps;
  stamps.note_use(kStart + 24h, kStart);
  stamps.settle(kStart - 100h, kStart + 24h);
  EXPECT_EQ(stamps.time_of(kStart + 24h), kStart);
  EXPECT_EQ(stamps.time_of(kStart - 1h), kStart - 1h);
}

}  // namespace
}  // namespace millrace::partition
