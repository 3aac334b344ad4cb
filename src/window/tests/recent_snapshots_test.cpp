// Which snapshots a leader answers a merger from.
#include "window/source/recent_snapshots.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::window {
namespace {

// Each use keeps them longer, and a base that was scanned from them has them chosen at any age.
TEST(RecentSnapshots, AreNotChosenAgainOnceAnAnswerFromThemHasFailed) {
  sim::World world;
  Runtime& runtime = world.add_node("n0:1").runtime();
  RecentSnapshots snapshots(runtime, 3s);
  const auto take = [&] {
    return std::make_shared<RecentSnapshots::Taken>(1, partition::ReadLevel(), 0, runtime.now());
  };
  const RecentSnapshots::SharedTaken first = take();
  const auto chooses_first = [&] {
    return snapshots.choose({}, nullptr, take(), first->origin.get()) == first;
  };
  std::ignore = snapshots.choose({}, nullptr, first, nullptr);
  for (int second = 0; second < 20; ++second, world.run_for(1s)) ASSERT_TRUE(chooses_first());

  snapshots.note_failure(*first);
  EXPECT_FALSE(chooses_first());
}

}  // namespace
}  // namespace millrace::window
