#include "base/memory_gate.h"

#include <gtest/gtest.h>

#include "base/async.h"
#include "sim_runtime/world.h"

namespace millrace {
namespace {

class MemoryGateTest : public testing::Test {
 protected:
  void use(size_t bytes) { runtime.metrics()[kMemoryInUse] = static_cast<int64_t>(bytes); }

  // They keep their turns.
  void ask(BulkWork kind, int count) {
    for (int asked = 0; asked < count; ++asked) askers.spawn(take(kind));
  }

  Task<> take(BulkWork kind) {
    try {
      turns.push_back(co_await wait_for_memory(runtime, kind));
    } catch (const Error& error) {
      refused += error.is(sqlstate::kOutOfMemory) ? 1 : 0;
    }
  }

  sim::World world;
  Runtime& runtime = world.add_node("a:1").runtime();
  const MemoryMarks marks{runtime.memory().limit_bytes()};
  std::vector<std::shared_ptr<void>> turns;
  int refused = 0;
  TaskScope askers;
};

TEST_F(MemoryGateTest, NearTheLimitOneOfEachKindBeginsEverySecond) {
  use(marks.near_bytes);
  ask(BulkWork::kLoad, 100);
  ask(BulkWork::kQuery, 100);
  world.run_for(2500ms);
  EXPECT_EQ(turns.size(), 6);
  world.run_for(40s);
  EXPECT_EQ(refused, 0);

  use(marks.near_bytes - 1);
  world.run_for(100ms);
  EXPECT_EQ(turns.size(), 200);
}

TEST_F(MemoryGateTest, AFullNodeWaitsForATurnToEndAndThenRefuses) {
  use(marks.full_bytes);
  ask(BulkWork::kQuery, 10);
  world.run_for(10s);
  EXPECT_EQ(turns.size(), 1);

  turns.clear();
  world.run_for(19s);
  EXPECT_EQ(turns.size(), 1);
  EXPECT_EQ(refused, 0);
  world.run_for(2s);
  EXPECT_EQ(refused, 8);
}

TEST_F(MemoryGateTest, PagesOfFinalsAreNeverRefused) {
  use(marks.full_bytes);
  ask(BulkWork::kPages, 50);
  world.run_for(60s);
  EXPECT_EQ(turns.size(), 50);
}

}  // namespace
}  // namespace millrace
