#include <gmock/gmock.h>

#include "sim_runtime/world.h"

namespace millrace::sim {
namespace {

const Costs kFree{
    .event = {}, .message = {}, .byte = {}, .handshake = {}, .job = {}, .opening = {}, .byte_on_link = {}};

class CostsTest : public testing::Test {
 protected:
  CostsTest() { world.conditions = {.latency_min = 1us, .latency_max = 1us, .job_delay_max = 1us}; }

  Runtime& add_node(const Address& address) {
    Runtime& runtime = world.add_node(address, {.costs = costs}).runtime();
    runtime.network().set_receiver({[this](const Address&, const Bytes&) { note(); }, [](const Address&) {}});
    return runtime;
  }
  void note() { noted_ms.push_back(world.elapsed() / 1ms); }

  World world;
  Costs costs = kFree;
  std::vector<int64_t> noted_ms;
};

TEST_F(CostsTest, ALoopTakesOneMessageAtATime) {
  costs.message = 10ms;
  add_node("a");
  for (int i = 0; i < 3; ++i) world.add_client().runtime().network().send("a", {});
  world.run_for(1s);
  EXPECT_THAT(noted_ms, testing::ElementsAre(0, 10, 20));
}

TEST_F(CostsTest, ADistantMachineDelaysItsOwnMessagesBothWays) {
  Runtime& near = add_node("a");
  Runtime& far = add_node("b");
  add_node("c");
  world.machine("b").distance = 150ms;
  for (const Address peer : {"b", "c"}) near.network().send(peer, {});
  far.network().send("c", {});
  world.run_for(1s);
  EXPECT_THAT(noted_ms, testing::ElementsAre(0, 150, 150));
}

TEST_F(CostsTest, ASlowMachineDelaysAllJobsButThoseOfTheLog) {
  Runtime& node = add_node("a");
  world.machine("a").slowness = 30'000;
  for (const Priority priority : {Priority::kPane, Priority::kLog})
    node.submit(priority, [this] { note(); }, [] {});
  world.run_for(1s);
  EXPECT_THAT(noted_ms, testing::ElementsAre(0, 30));
}

TEST_F(CostsTest, LinksOpenOneAtATimeAndOnlyOnce) {
  costs.opening = 100ms;
  Runtime& caller = add_node("a");
  for (const Address peer : {"b", "c", "d"}) add_node(peer);
  for (int round = 0; round < 2; ++round, world.run_for(1s)) {
    for (const Address peer : {"b", "c", "d"}) caller.network().send(peer, {});
  }
  EXPECT_THAT(noted_ms, testing::ElementsAre(100, 200, 300, 1000, 1000, 1000));
  EXPECT_EQ(caller.metrics()["network_links_opened_total"], 3);
}

TEST_F(CostsTest, AShortMessageWaitsBehindALongOneOnItsOwnLinkOnly) {
  costs.byte_on_link = 1ms;
  Runtime& sender = add_node("a");
  for (const Address peer : {"b", "c"}) add_node(peer);
  sender.network().send("b", Bytes::copy_of(std::string(200, 'x')));
  for (const Address peer : {"b", "c"}) sender.network().send(peer, Bytes::copy_of("x"));
  world.run_for(1s);
  EXPECT_THAT(noted_ms, testing::ElementsAre(1, 200, 201));
}

TEST_F(CostsTest, AnUrgentMessageDoesNotWaitBehindALongOne) {
  costs.byte_on_link = 1ms;
  Runtime& sender = add_node("a");
  add_node("b");
  sender.network().send("b", Bytes::copy_of(std::string(200, 'x')));
  sender.network().send("b", std::array{Bytes::copy_of("x"), Bytes::copy_of("y")}, Lane::kUrgent);
  world.run_for(1s);
  EXPECT_THAT(noted_ms, testing::ElementsAre(2, 200));
}

TEST_F(CostsTest, CountedWorkDelaysJobsTheUrgentLeastAndNotTheLoop) {
  costs.counted = {{"rows_total", 1ms}};
  costs.job = 10ms;
  Runtime& node = add_node("a");
  node.post([&] { node.metrics()["rows_total"] += 100; });
  node.post([&] {
    note();
    node.submit(Priority::kMerge, [] {}, [&] { noted_ms.push_back(-world.elapsed() / 1ms); });
    node.submit(Priority::kIntake, [] {}, [&] { note(); });
  });
  world.run_for(1s);
  EXPECT_THAT(noted_ms, testing::ElementsAre(0, 100, -110));
}

}  // namespace
}  // namespace millrace::sim
