#include "window/definition/allowance.h"

#include <gtest/gtest.h>

namespace millrace::window {
namespace {

class DearResultsTest : public testing::Test, Supervisor {
 protected:
  // How many of these views get their results for one window.
  int served(int views, size_t units, Duration time) {
    results.refill(now);
    const auto work = [&] {
      note_work(units);
      return used_ += time;
    };
    int count = 0;
    for (int view = 0; view < views; ++view) count += results.within_allowance(1000, work) ? 1 : 0;
    return count;
  }

  const size_t allowance = allowance_for_groups(1000);
  Instant now = Instant() + 1h;
  ResultCpuBudget results;

 private:
  void note_progress(size_t /*units*/) override {}
  bool has_had_its_turn() const override { return false; }
  Duration processor_time() const override { return used_; }
  bool set_scratch(size_t /*bytes*/) override { return true; }

  Duration used_{};
};

TEST_F(DearResultsTest, ViewsJustWithinTheirAllowancesHaveASecondBetweenThem) {
  EXPECT_EQ(served(600, allowance - 1, 10ms), 100);
  EXPECT_EQ(served(600, allowance / 64, 1ms), 600);
  now += 10s;
  EXPECT_EQ(served(100, allowance - 1, 10ms), 100);
}

TEST_F(DearResultsTest, ThoseThatTakeLittleTimeForTheirUnitsAllStay) {
  for (int window = 0; window < 100; ++window, now += 1s) EXPECT_EQ(served(600, allowance - 1, 500us), 600);
  EXPECT_EQ(served(1, allowance + 1, 0us), 0);
}

}  // namespace
}  // namespace millrace::window
