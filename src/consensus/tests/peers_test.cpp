#include "consensus/peers.h"

#include <gtest/gtest.h>

#include "consensus/protocol.h"
#include "runtime/system_runtime.h"
#include "sim_runtime/world.h"

namespace millrace::consensus {
namespace {

struct SlowCall {
  static constexpr std::string_view kName = "test.slow_call";
  using Reply = bool;
};

class Node {
 public:
  Node(Runtime& runtime, Address other) : other_(std::move(other)), rpc_(runtime) { tasks_.spawn(tick()); }

  Task<Result<bool>> call_slowly() { return rpc_.call(other_, SlowCall{}, 1min); }
  bool hears_other() { return peers_.hears(other_); }

  bool watches = false;

 private:
  Task<> tick() {
    for (;;) {
      co_await sleep(rpc_.runtime(), Peers::kTickInterval);
      if (watches) peers_.hears(other_);
      peers_.tick();
    }
  }

  Address other_;
  Rpc rpc_;
  Peers peers_{rpc_, {[](const Address&, const Peers::Messages&) {}, [](const Address&, Peers::Event) {}}};
  std::shared_ptr<void> serving_ = rpc_.serve<SlowCall>([this](Caller, SlowCall) -> Task<bool> {
    co_await sleep(rpc_.runtime(), 25s);
    co_return true;
  });
  TaskScope tasks_;
};

class PeersTest : public testing::Test {
 protected:
  Node& start(const Address& self, const Address& other) {
    sim::Machine& machine = world.add_node(self);
    return machine.emplace<Node>(machine.runtime(), other);
  }

  sim::World world;
  Node& a = start("a:1", "b:1");
  Node& b = start("b:1", "a:1");
};

TEST_F(PeersTest, ANodeThatSharesNoGroupWithItsWatcherIsHeardAndItsCallsSucceed) {
  a.watches = true;
  EXPECT_TRUE(world.run(b.call_slowly()));
  EXPECT_TRUE(a.hears_other());
}

TEST_F(PeersTest, ANodeTestifiesThatAPeerWhichHasGoneDeafIsLost) {
  a.watches = b.watches = true;
  Rpc asker(world.add_client().runtime());
  world.run_for(1s);
  EXPECT_EQ(world.run(asker.call("a:1", HasLost{"b:1"}, 1s)), false);
  world.cut("a:1", "b:1");
  world.run_for(1400ms);
  EXPECT_EQ(world.run(asker.call("a:1", HasLost{"b:1"}, 1s)), true);
}

TEST_F(PeersTest, ANodeThatIsNotHeardLosesItsPeerThoughThatGoesOnTalking) {
  a.watches = b.watches = true;
  world.run_for(1s);
  world.cut("a:1", "b:1");
  world.run_for(1400ms);
  EXPECT_FALSE(a.hears_other());
  world.heal();
  world.run_for(500ms);
  EXPECT_TRUE(a.hears_other() && b.hears_other());
}

TEST_F(PeersTest, ANodeThatStopsWatchingIsNotToldThatItIsUnheard) {
  a.watches = true;
  world.run_for(2s);
  a.watches = false;
  EXPECT_TRUE(world.run(a.call_slowly()));
}

// On real loops, since a simulated one has no turns. The listener counts only time in which it ran itself.
// They share a thread, so that a busy machine cannot stop just one.
TEST(LongTurns, HeartbeatsGoOnBetweenTheirCallbacks) {
  SystemRuntime busy({.network = {.listen = "127.0.0.1:0"}});
  SystemRuntime idle({.network = {.listen = "127.0.0.1:0"}});
  Node speaker(busy, idle.network().self());
  Node listener(idle, busy.network().self());
  speaker.watches = listener.watches = true;
  const auto listen = [&] { idle.run(sleep(idle, 10ms)); };
  for (int turn = 0; turn < 50; ++turn) {
    busy.run(sleep(busy, 1ms));
    listen();
  }

  for (int callback = 0; callback < 250; ++callback) busy.post(listen);
  busy.run(sleep(busy, 1ms));
  EXPECT_EQ(idle.metrics()["raft_peers_lost_total"], 0);
}

}  // namespace
}  // namespace millrace::consensus
