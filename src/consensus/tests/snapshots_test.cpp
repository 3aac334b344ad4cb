#include "consensus/snapshots.h"

#include <gmock/gmock.h>

#include "sim_runtime/world.h"

namespace millrace::consensus {
namespace {

class EmptyMachine final : public StateMachine {
 public:
  void apply(LogIndex /*index*/, Bytes /*command*/) override {}
  void on_leading(bool /*leading*/) override {}
  LogIndex durable_index() const override { return 0; }
  void persist_through(LogIndex /*index*/) override {}
  Snapshot snapshot() override { return {}; }
  Task<> install(ReceivedSnapshot /*snapshot*/) override { co_return; }
};

Snapshots& snapshots_on(sim::Machine& machine) {
  return machine.emplace<Snapshots>(
      machine.emplace<Rpc>(machine.runtime()), Snapshots::Limits{1 << 20},
      [](GroupId, const Snapshots::Need&) { return Snapshots::Taken{}; }, [] { return Duration(); });
}

TEST(Snapshots, AFetchThatIsCancelledAtAnyMomentLeavesNoDirectory) {
  sim::World world;
  const EmptyMachine state;
  snapshots_on(world.add_node("a:1"));
  sim::Machine& machine = world.add_node("b:1");
  Snapshots& snapshots = snapshots_on(machine);
  int fetched = 0;
  const auto fetch = [&](GroupId group) -> Task<> {
    co_await snapshots.fetch(group, {"a:1"}, [] { return Snapshots::Need{}; }, state);
    ++fetched;
  };
  for (uint32_t index = 0; index < 200; ++index) {
    TaskScope fetching;
    fetching.spawn(fetch({1, index}));
    world.run_for(index * 25us);
    fetching.cancel();
    world.run(snapshots.discard({1, index}));
    world.run_for(10ms);
  }
  EXPECT_GT(fetched, 0);
  EXPECT_THAT(machine.runtime().disk().list(Snapshots::kStagingDirectory), testing::IsEmpty());
}

}  // namespace
}  // namespace millrace::consensus
