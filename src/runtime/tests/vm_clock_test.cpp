#include "runtime/vm_clock.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

namespace millrace {
namespace {

TEST(VmClockTest, FollowsTheCounterOnlyIfThePageOffersOne) {
  const int file = memfd_create("vmclock", 0);
  const auto put = [&](off_t offset, uint64_t value) {
    ASSERT_EQ(pwrite(file, &value, sizeof value, offset), sizeof value);
  };
  put(0, 0x4b4c4356);
  put(104, 7);
  const VmClock clock("/proc/self/fd/" + std::to_string(file));
  EXPECT_EQ(clock.generation(), 0);
  put(24, 1 << 8);
  EXPECT_EQ(clock.generation(), 7);
  put(104, 8);
  EXPECT_EQ(clock.generation(), 8);
  close(file);
  EXPECT_EQ(VmClock("/no/such/device").generation(), 0);
}

}  // namespace
}  // namespace millrace
