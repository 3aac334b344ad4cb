#include "base/refusable.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "base/error.h"

namespace millrace {
namespace {

constexpr size_t kMiB = 1 << 20;

// As the allocator does. True if the thread has waited for room.
bool allocate(size_t bytes, int64_t free_bytes) {
  Refusable::note_allocation(bytes);
  return Refusable::make_room(free_bytes, 2 * kMiB, true);
}

bool is_refused(size_t held_bytes, const std::function<void()>& work) {
  try {
    Refusable::run(held_bytes, work);
    return false;
  } catch (const Error& error) {
    return error.is(sqlstate::kOutOfMemory);
  }
}

TEST(Refusable, AJobIsRefusedWhatDoesNotFit) {
  EXPECT_FALSE(is_refused(0, [] { allocate(9 * kMiB, 10 * kMiB); }));
  EXPECT_TRUE(is_refused(0, [] { allocate(11 * kMiB, 10 * kMiB); }));
}

TEST(Refusable, SmallJobsAndOtherWorkGoOnWhenTheNodeIsFull) {
  EXPECT_FALSE(allocate(100 * kMiB, -1));
  EXPECT_FALSE(is_refused(0, [] {
    allocate(kMiB, -1);
    note_work(kMiB);
  }));
}

TEST(Refusable, ASmallAllocationNeverThrows) {
  bool has_allocated = false;
  EXPECT_TRUE(is_refused(10 * kMiB, [&] {
    allocate(100, -1);
    has_allocated = true;
    note_work(kMiB);
  }));
  EXPECT_TRUE(has_allocated);
}

TEST(Refusable, AtTheBrinkAJobInACrowdThatKeepsMemoryFails) {
  static int64_t kept_bytes = 0;
  Refusable::measure_with([] { return kept_bytes; });
  Refusable::set_at_brink(true);
  EXPECT_FALSE(is_refused(0, [] { kept_bytes += 100'000; }));
  Refusable::add_requests(100);
  EXPECT_FALSE(is_refused(0, [] { kept_bytes += 1000; }));
  EXPECT_TRUE(is_refused(0, [] { kept_bytes += 100'000; }));
  EXPECT_TRUE(is_refused(0, [] { allocate(kMiB / 2, -1); }));
  Refusable::set_at_brink(false);
  EXPECT_FALSE(is_refused(0, [] { kept_bytes += 100'000; }));
  Refusable::add_requests(-100);
}

TEST(Refusable, TheLargestJobIsStoppedForAnother) {
  std::latch started(1);
  std::future<bool> largest = std::async(std::launch::async, [&] {
    return is_refused(20 * kMiB, [&] {
      started.count_down();
      while (true) note_work(kMiB);
    });
  });
  started.wait();
  EXPECT_FALSE(is_refused(10 * kMiB, [] {
    allocate(100, -1);
    note_work(kMiB);
  }));
  EXPECT_TRUE(largest.get());
}

}  // namespace
}  // namespace millrace
