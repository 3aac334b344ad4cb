// How long an edit waits for a leader that has no room for it.
#include "feed/edit.h"

#include <gtest/gtest.h>

#include "column/builder.h"
#include "partition/routing/protocol.h"
#include "sim_runtime/world.h"

namespace millrace::feed {
namespace {

using partition::CheckLeading;
using partition::Outcome;
using partition::WriteRows;

class EditTest : public testing::Test {
 protected:
  // The leader keeps each request for `wait`, and turns it away unless `room_after` has passed by then.
  EditOutcome edit_within_8_seconds(Duration wait, Duration room_after) {
    partition::TableDef def{.id = 1, .name = "readings", .key = {0, 1}, .hash_key = {0}, .event_time = 1};
    def.schema = {{"meter", {TypeId::kBigint}}, {"ts", {TypeId::kTimestamp}}};
    def.partitions = {{"a:1"}};
    auto table = std::make_shared<const partition::TableDef>(def);
    BatchBuilder record(types_of(def.schema));
    record[0].add(int64_t{1});
    record[1].add(micros(sim::World::kStart));

    sim::Machine& machine = world.add_node("a:1");
    Runtime& runtime = machine.runtime();
    Rpc& rpc = machine.emplace<Rpc>(runtime);
    auto& router = machine.emplace<partition::Router>(rpc, [table](partition::TableId) { return table; });
    const Instant began = runtime.now();
    const auto leading = rpc.serve<CheckLeading>(
        [](Caller, CheckLeading) -> Task<partition::Redirects> { co_return partition::Redirects(); });
    const auto writing = rpc.serve<WriteRows>([&](Caller, WriteRows) -> Task<WriteRows::Reply> {
      co_await sleep(runtime, wait);
      if (runtime.now() - began >= room_after) co_return WriteRows::Reply{{Outcome::kCorrected}};
      co_return WriteRows::Reply{{Outcome::kUnacknowledged}, {{0, "a:1"}}};
    });

    std::optional<Edited> edited;
    const auto send = [&]() -> Task<> { edited = co_await edit(router, table, {record.view()}, began + 8s); };
    TaskScope sending;
    sending.spawn(send());
    while (!edited) world.run_for(100ms);
    took = runtime.now() - began;
    return edited->outcomes.front();
  }

  sim::World world;
  Duration took{};
};

TEST_F(EditTest, WaitsItsTurnAtABusyLeader) {
  EXPECT_EQ(edit_within_8_seconds(12s, 0s), EditOutcome::kApplied);
}

TEST_F(EditTest, GoesBackToABusyLeaderThatHasTurnedItAway) {
  EXPECT_EQ(edit_within_8_seconds(20s, 50s), EditOutcome::kApplied);
}

TEST_F(EditTest, DoesNotWaitForEver) {
  EXPECT_EQ(edit_within_8_seconds(20s, 1h), EditOutcome::kNotApplied);
  EXPECT_LT(took, partition::WriteId::kRepeatableFor);
}

TEST_F(EditTest, IsRefusedInTimeAndBeyondDoubtByAFullDisk) {
  EXPECT_EQ(edit_within_8_seconds(1s, 1h), EditOutcome::kNotApplied);
  EXPECT_LT(took, 10s);
}

TEST_F(EditTest, GivesUpALeaderThatNeverAnswers) {
  EXPECT_EQ(edit_within_8_seconds(1h, 0s), EditOutcome::kUnknown);
  EXPECT_LT(took, 31s);
}

}  // namespace
}  // namespace millrace::feed
