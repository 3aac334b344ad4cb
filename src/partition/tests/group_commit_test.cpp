#include "partition/admission/group_commit.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::partition {
namespace {

class GroupCommitTest : public testing::Test {
 protected:
  // Takes in a request, and returns how long it waits for its beat.
  Duration request(size_t rows, const std::function<void()>& meanwhile = [] {}) {
    const std::shared_ptr<void> admitted = group_commit.admit(rows, rows);
    const std::shared_ptr<void> another = overlapping ? group_commit.admit(rows, rows) : nullptr;
    group_commit.hear("sender");
    const Duration began = world.elapsed();
    bool proposed = false;
    const auto propose = std::make_shared<Callback>([&] { proposed = true; });
    group_commit.at_next_beat(propose);
    meanwhile();
    EXPECT_TRUE(world.run_until([&] { return proposed; }, 1s));
    return world.elapsed() - began;
  }

  // Senders that come at their own times.
  void flood() {
    overlapping = true;
    for (int i = 0; i < 1000; ++i) {
      std::ignore = std::pair(group_commit.admit(600, 600), group_commit.admit(600, 600));
      group_commit.hear("sender");
      group_commit.at_next_beat({});
      world.run_for(1730us);
    }
    request(600);
  }

  sim::World world;
  GroupCommit group_commit{world.add_node("a:1").runtime()};
  bool overlapping = false;
};

TEST_F(GroupCommitTest, ALoneSenderNeverWaits) {
  for (int i = 0; i < 100; ++i) ASSERT_LT(request(4000), 1ms);
}

TEST_F(GroupCommitTest, AFloodBeatsByTheWallClockUntilItEnds) {
  flood();
  EXPECT_GT(request(4000), 30ms);
  EXPECT_LT(world.wall_time() - floor_to(world.wall_time(), 32ms), 1ms);
  EXPECT_LT(request(100'000), 1ms);

  world.run_for(1s);
  overlapping = false;
  EXPECT_LT(request(4000), 1ms);
}

TEST_F(GroupCommitTest, TheBeatQuickensForSendersThatWaitForEachAnswerAndSlowsAgainForOthers) {
  flood();
  for (const Duration end = world.elapsed() + 3s; world.elapsed() < end; world.run_for(500us)) request(4000);
  for (int i = 0; i < 10; ++i) EXPECT_LE(request(4000), 2ms);
  flood();
  EXPECT_GT(request(4000), 30ms);
}

TEST_F(GroupCommitTest, WhatARelayHasGatheredDoesNotWaitAgain) {
  flood();
  EXPECT_LT(request(4000, [&] { group_commit.follow_relay(32ms); }), 1ms);
  // One that departs more often would add beats.
  EXPECT_GT(request(4000, [&] { group_commit.follow_relay(8ms); }), 30ms);
}

TEST_F(GroupCommitTest, OtherEntriesWaitForTheRelayButNotForEver) {
  group_commit.follow_relay(32ms);
  world.run_for(1ms);
  const Duration wait = request(1);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(wait), 39ms);
  world.run_for(1s);
  EXPECT_LT(request(1), 1ms);
}

TEST_F(GroupCommitTest, ABeatWaitsBrieflyForRowsThatAreOnTheirWay) {
  flood();
  std::shared_ptr<void> delay = group_commit.delay_beat();
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(request(4000)), 48ms);
  // The next is due 16 ms later.
  const auto end_delay = [&] { world.schedule(17ms, [&] { delay.reset(); }); };
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(request(4000, end_delay)), 17ms);
}

}  // namespace
}  // namespace millrace::partition
