#include "consensus/copy_pace.h"

#include <gtest/gtest.h>

namespace millrace::consensus {
namespace {

TEST(CopyPace, FollowsTheLog) {
  constexpr Duration kTimePerMiB = 1ms;  // Of the disk.
  CopyPace pace(UINT32_MAX);
  Instant now;
  const auto settled_rate = [&](Duration log_delay) {
    int mebibytes = 0;
    for (const Instant start = now; now < start + 4s; now += kTimePerMiB) {
      now += pace.pause_after(1 << 20, log_delay, now);
      mebibytes += now >= start + 3s ? 1 : 0;
    }
    return mebibytes;
  };
  EXPECT_NEAR(settled_rate(0ms), 1000, 2);
  EXPECT_NEAR(settled_rate(30ms), 64, 2);
  EXPECT_NEAR(settled_rate(2ms), 1000, 2);
}

}  // namespace
}  // namespace millrace::consensus
