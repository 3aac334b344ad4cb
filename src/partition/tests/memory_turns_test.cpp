#include "partition/admission/memory_turns.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::partition {
namespace {

class MemoryTurnsTest : public testing::Test {
 protected:
  // Of a hundred who ask at once, and never give theirs back. There is room for ten.
  size_t given_within(Duration time) {
    MemoryTurns turns(runtime, 10);
    std::vector<MemoryTurns::Turn> given;
    const auto take = [&]() -> Task<> { given.push_back(co_await turns.take(1, 1)); };
    TaskScope takers;
    for (int taker = 0; taker < 100; ++taker) takers.spawn(take());
    world.run_for(time);
    return given.size();
  }

  sim::World world;
  Runtime& runtime = world.add_node("a:1").runtime();
};

TEST_F(MemoryTurnsTest, SlowOnesHoldUpOthersForASecond) { EXPECT_EQ(given_within(4500ms), 50); }

TEST_F(MemoryTurnsTest, SlowOnesCountWhileMemoryIsShortYetTheirTableGoesOn) {
  MemoryCharge others(runtime.memory());
  others.set(runtime.memory().limit_bytes() / 3 * 2);
  EXPECT_EQ(given_within(4500ms), 14);
}

}  // namespace
}  // namespace millrace::partition
