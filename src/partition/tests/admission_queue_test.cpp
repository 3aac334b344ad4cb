#include "partition/admission/admission_queue.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::partition {
namespace {

using Cause = Slowdown::Cause;

class AdmissionQueueTest : public testing::Test {
 protected:
  struct Call {
    bool let_go = false;
    bool answered = false;
    AdmissionQueue::Place place;
    TaskScope task;
  };

  AdmissionQueue::Request request(std::string feed, int64_t second, size_t bytes) const {
    return {{1, std::move(feed)}, timestamp(second * 1'000'000), bytes, bytes, age};
  }

  Call& send(std::string feed, int second, size_t bytes = WorkLimit::kBytesMin) {
    Call& call = calls.emplace_back();
    call.task.spawn(
        [](AdmissionQueue& admission_queue, AdmissionQueue::Request request, Call& call) -> Task<> {
          call.place = co_await admission_queue.admit(std::move(request), [&] { call.let_go = true; });
          call.answered = true;
        }(admission_queue, request(std::move(feed), second, bytes), call));
    world.run_for(1ms);
    return call;
  }

  // Many senders, to a node that takes `delay` and then saves `bytes_per_second`. Gives the part of that rate
  // which it reaches, and the longest that it works on a request.
  std::pair<double, Duration> flood(Duration delay, double bytes_per_second) {
    constexpr size_t kBytes = 100'000;
    const auto cost = Duration(static_cast<int64_t>(kBytes * 1e6 / bytes_per_second));
    Instant free_at = runtime.now();
    size_t saved = 0;
    Duration longest{};
    const auto keep_sending = [&](int feed) -> Task<> {
      for (;; saved += kBytes) {
        const AdmissionQueue::Place place =
            co_await admission_queue.admit(request(std::to_string(feed), 0, kBytes), [] {});
        if (!place) continue;
        free_at = std::max(free_at, runtime.now() + delay) + cost;
        longest = std::max(longest, free_at - runtime.now());
        co_await sleep(runtime, free_at - runtime.now());
      }
    };
    TaskScope senders;
    for (int feed = 0; feed < 200; ++feed) senders.spawn(keep_sending(feed));
    world.run_for(20s);
    saved = 0;
    longest = {};
    world.run_for(10s);
    return {saved / 10.0 / bytes_per_second, longest};
  }

  sim::World world;
  Runtime& runtime = world.add_node("a:1").runtime();
  std::optional<Cause> shortage;
  double pressure = 0;
  bool is_stuck = false;
  bool finals_are_late = false;
  Duration age{};
  AdmissionQueue admission_queue{runtime, [this] { return shortage; }, [this] { return pressure; },
                                 [this] { return is_stuck; }, [this](TableId) { return finals_are_late; }};
  std::deque<Call> calls;
};

TEST_F(AdmissionQueueTest, AFloodKeepsANodeBusyAndWaitsOutsideIt) {
  const auto [rate, longest] = flood(30ms, 20e6);
  EXPECT_GT(rate, 0.99);
  EXPECT_LT(longest, 300ms);
}

TEST_F(AdmissionQueueTest, RequestsLeaveAFullNodeAsSoonAsTheirTableHasAnotherLeader) {
  shortage = Cause::kMemory;
  const Call& call = send("north", 0);
  admission_queue.dismiss(2);
  world.run_for(1ms);
  EXPECT_FALSE(call.answered);
  admission_queue.dismiss(1);
  world.run_for(1ms);
  EXPECT_TRUE(call.answered && !call.place);
}

TEST_F(AdmissionQueueTest, ASlowDiskIsKeptBusyToo) { EXPECT_GT(flood(500ms, 10e6).first, 0.99); }

TEST_F(AdmissionQueueTest, AFloodSettlesAtThePaceOfItsFlushes) {
  constexpr size_t kBytes = 200'000;
  constexpr double kRoomBytes = 400e6;
  double saved = 0;
  const auto keep_sending = [&](int feed) -> Task<> {
    for (;;) {
      const auto place = co_await admission_queue.admit(request(std::to_string(feed), 0, kBytes), [] {});
      if (!place) continue;
      saved += kBytes;
      pressure += kBytes / kRoomBytes;
      co_await sleep(runtime, 5ms);
    }
  };
  TaskScope senders;
  for (int feed = 0; feed < 40; ++feed) senders.spawn(keep_sending(feed));
  for (const double flushed_per_second : {200e6, 5e6, 40e6}) {
    for (int second = 0; second < 40; ++second) {
      saved = 0;
      for (int flush = 0; flush < 4; ++flush) {
        world.run_for(250ms);
        ASSERT_LT(pressure, 1);
        pressure = std::max(pressure - flushed_per_second / 4 / kRoomBytes, 0.0);
      }
      if (second >= 30) EXPECT_NEAR(saved / flushed_per_second, 1, 0.1);
    }
  }
  EXPECT_GT(runtime.metrics()["intake_full_micros_total{cause=\"flushes\"}"], 0);
}

TEST(WorkLimitTest, ALimitThatGrewWhileTheNodeWasStarvedDoesNotKeepItsTurnsLong) {
  WorkLimit limit;
  Instant now;
  for (; now < Instant(20s); now += 1s) limit.note_finished(WorkLimit::kBytesMin, 0, now - 1s, now);
  EXPECT_GT(limit.overdue_after(), 5s);
  for (int turn = 0; turn < 4; ++turn) limit.note_turn(1s);
  EXPECT_LT(limit.overdue_after(), 1s);
}

TEST_F(AdmissionQueueTest, NothingIsTakenDuringAShortageAndThenTheOldestIs) {
  shortage = Cause::kDiskSpace;
  const Call& newer = send("north", 20);
  const Call& older = send("south", 10);
  world.run_for(500ms);
  EXPECT_FALSE(newer.answered || older.answered);
  EXPECT_EQ(runtime.memory().used_bytes(), 2 * WorkLimit::kBytesMin);
  const std::vector<Slowdown> slowed = admission_queue.slowdowns(1);
  ASSERT_EQ(slowed.size(), 2);
  EXPECT_EQ(slowed[0].feed, "north");
  EXPECT_EQ(slowed[0].cause, Cause::kDiskSpace);
  EXPECT_TRUE(admission_queue.slowdowns(2).empty());

  shortage.reset();
  world.run_for(50ms);
  EXPECT_TRUE(older.place && !newer.answered);
  calls.clear();
  EXPECT_EQ(runtime.memory().used_bytes(), 0);
}

TEST_F(AdmissionQueueTest, ANodeWhoseDiskIsFullSoonSendsRequestsAway) {
  shortage = Cause::kDiskSpace;
  const Call& call = send("north", 0);
  world.run_for(1100ms);
  EXPECT_TRUE(call.answered && !call.place);
}

TEST_F(AdmissionQueueTest, ANodeThatCannotFlushSoonSendsRequestsAway) {
  shortage = Cause::kMemory;
  const Call& call = send("north", 0);
  world.run_for(2s);
  EXPECT_FALSE(call.answered);
  is_stuck = true;
  world.run_for(100ms);
  EXPECT_TRUE(call.answered && !call.place);
}

TEST_F(AdmissionQueueTest, WorkThatIsStuckHoldsUpOnlyItsOwnFeed) {
  Call& stuck = send("stalled", 0);
  const Call& next = send("stalled", 1);
  Call& live = send("live", 900, 1000);
  world.run_for(1s);
  EXPECT_TRUE(live.place && !next.answered);
  // Until that has finished, it may be the whole node that is slow.
  const Call& second = send("live", 901, 1000);
  world.run_for(100ms);
  EXPECT_FALSE(second.answered);
  live.place.reset();
  world.run_for(100ms);
  EXPECT_TRUE(second.place && send("live", 902, 1000).place && !next.answered);
  EXPECT_EQ(admission_queue.slowdowns(1).at(0).cause, Cause::kEarlierWrites);
  stuck.place.reset();
  world.run_for(1ms);
  EXPECT_TRUE(next.place);
}

TEST_F(AdmissionQueueTest, ANodeThatIsNotFullKeepsNobodyWaiting) {
  for (int round = 0; round < 100; ++round, calls.clear()) {
    for (int feed = 0; feed < 40; ++feed) ASSERT_TRUE(send(std::to_string(feed), round * feed, 1000).place);
  }
  EXPECT_EQ(runtime.metrics()["intake_full_micros_total{cause=\"load\"}"], 0);
}

TEST_F(AdmissionQueueTest, AFeedThatWaitsForFinalsIsToldApart) {
  for (int second = 0; second < 5000; second += 10, calls.clear())
    ASSERT_TRUE(send("north", second, 100'000).place);
  finals_are_late = true;
  world.run_for(200ms);
  const Call& reined = send("north", 5000, 100'000);
  world.run_for(300ms);
  EXPECT_TRUE(!reined.answered && send("live", 9000, 1000).place);
  EXPECT_EQ(admission_queue.slowdowns(1).at(0).cause, Cause::kFinals);
  finals_are_late = false;
  world.run_for(200ms);
  EXPECT_TRUE(reined.place);
}

TEST_F(AdmissionQueueTest, ARequestThatCannotBeKeptKeepsItsTurn) {
  const size_t large = runtime.memory().limit_bytes() / 20;
  Call& first = send("north", 0);
  const Call& dropped = send("south", 1, large);
  const Call& later = send("west", 2);
  EXPECT_TRUE(dropped.let_go && !dropped.answered && !later.let_go);
  EXPECT_EQ(runtime.memory().used_bytes(), 2 * WorkLimit::kBytesMin);

  first.place.reset();
  world.run_for(10ms);
  EXPECT_TRUE(dropped.answered && !dropped.place);
  EXPECT_TRUE(send("south", 1, large).place);
  EXPECT_FALSE(later.answered);
}

TEST_F(AdmissionQueueTest, ARepeatedRequestGoesBeforeItsFeedsLaterOnes) {
  shortage = Cause::kMemory;
  const Call& later = send("north", 1);
  age = 1s;
  const Call& repeated = send("north", 0);
  shortage.reset();
  world.run_for(50ms);
  EXPECT_TRUE(repeated.place && !later.answered);
}

TEST_F(AdmissionQueueTest, ALaterRequestThatTookLongerToPackKeepsItsPlace) {
  shortage = Cause::kMemory;
  const Call& first = send("north", 0);
  age = 10ms;
  const Call& later = send("north", 1);
  shortage.reset();
  world.run_for(50ms);
  EXPECT_TRUE(first.place && !later.answered);
}

TEST_F(AdmissionQueueTest, ASenderThatLeavesCostsOthersNoTurn) {
  shortage = Cause::kMemory;
  Call& cancelled = send("north", 0);
  send("south", 1, runtime.memory().limit_bytes() / 20);
  const Call& patient = send("west", 2);
  cancelled.task.cancel();
  shortage.reset();
  world.run_for(1100ms);
  EXPECT_TRUE(patient.place);
}

}  // namespace
}  // namespace millrace::partition
