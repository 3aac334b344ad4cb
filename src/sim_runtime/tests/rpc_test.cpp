#include "base/rpc.h"

#include <gtest/gtest.h>

#include "base/handle.h"
#include "sim_runtime/world.h"

namespace millrace {
namespace {

struct Echo {
  static constexpr std::string_view kName = "test.echo";
  using Reply = std::string;
  std::string text;
  Duration delay{};
};

struct WhoAmI {
  static constexpr std::string_view kName = "test.who";
  using Reply = std::string;
  uint32_t table = 0;
  Permission permission() const { return {Right::kRead, table}; }
};

struct Note {
  static constexpr std::string_view kName = "test.note";
  int number = 0;
};

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    b.emplace<std::shared_ptr<void>>(server.serve<Echo>([this](Caller, Echo echo) -> Task<std::string> {
      if (echo.text.empty()) throw Error(sqlstate::kInvalidParameter, "nothing to echo");
      ++running;
      const auto ended = on_release([this] { --running; });
      co_await sleep(b.runtime(), echo.delay);
      co_return echo.text;
    }));
  }

  Result<std::string> echo(Echo request, Duration timeout = 30s) {
    return world.run(client.call("b:1", request, timeout));
  }

  int running = 0;
  sim::World world;
  sim::Machine& a = world.add_node("a:1");
  sim::Machine& b = world.add_node("b:1");
  Rpc& client = a.emplace<Rpc>(a.runtime());
  Rpc& server = b.emplace<Rpc>(b.runtime());
};

TEST_F(RpcTest, ACallersTimeToAskForMoreStartsWhenItsReplyHasLeft) {
  ASSERT_TRUE(echo({"hello"}));
  world.cut("b:1", "a:1");
  server.send("a:1", Note{});
  bool has_lapsed = false;
  const Timer timer = lapse_after(b.runtime(), "a:1", 1s, [&] { has_lapsed = true; });
  world.run_for(2s);
  world.heal();
  world.run_for(500ms);
  EXPECT_FALSE(has_lapsed);
  EXPECT_TRUE(world.run_until([&] { return has_lapsed; }, 3s));
}

TEST_F(RpcTest, ReturnsTheReplyOrTheError) {
  EXPECT_EQ(echo({"hello"}).value(), "hello");
  EXPECT_EQ(world.run(server.call("b:1", Echo{"myself"}, 1s)).value(), "myself");
  EXPECT_TRUE(echo({""}).error().is(sqlstate::kInvalidParameter));
  EXPECT_TRUE(world.run(client.call("b:1", WhoAmI{}, 1s)).error().is(sqlstate::kUnavailable));
}

TEST_F(RpcTest, WhatIsTooLargeToSendFailsAlone) {
  const Echo huge{std::string(Network::kMessageBytesMax, 'x')};
  EXPECT_TRUE(world.run(client.call("b:1", huge, 1s)).error().is(sqlstate::kLimitExceeded));
  client.send("b:1", huge);
  const auto failing = server.serve<WhoAmI>([&](Caller, WhoAmI) -> Task<std::string> {
    co_return or_throw(Result<std::string>(fail(sqlstate::kInvalidParameter, "{}", huge.text)));
  });
  EXPECT_TRUE(world.run(client.call("b:1", WhoAmI{}, 1s)).error().is(sqlstate::kLimitExceeded));
  EXPECT_EQ(echo({"hello"}).value(), "hello");
}

TEST_F(RpcTest, ASlowHandlerIsNotSilence) { EXPECT_EQ(echo({"slow", 10s}).value(), "slow"); }

TEST_F(RpcTest, ATimeoutCancelsTheHandler) {
  EXPECT_FALSE(echo({"slow", 10s}, 100ms));
  EXPECT_EQ(running, 1);
  world.run_for(10ms);
  EXPECT_EQ(running, 0);
}

TEST_F(RpcTest, AKilledPeerFailsCallsAtOnce) {
  world.schedule(10ms, [&] { b.kill(); });
  EXPECT_FALSE(echo({"slow", 10s}));
  EXPECT_LT(world.elapsed(), 20ms);
  EXPECT_TRUE(client.suspects("b:1"));
}

TEST_F(RpcTest, SuspicionFollowsAPause) {
  b.pause();
  EXPECT_FALSE(echo({"hello"}));
  EXPECT_LT(world.elapsed(), 1500ms);
  EXPECT_TRUE(client.suspects("b:1"));
  b.resume();
  EXPECT_TRUE(world.run_until([&] { return !client.suspects("b:1"); }, 1s));
}

struct PatientEcho {
  static constexpr std::string_view kName = Echo::kName;
  static constexpr bool kOutlastsSilence = true;
  using Reply = Echo::Reply;
  Echo echo;
};

TEST_F(RpcTest, ARequestMayOutlastAPauseUntilItsTimeout) {
  b.pause();
  world.schedule(7s, [&] { b.resume(); });
  EXPECT_FALSE(world.run(client.call("b:1", PatientEcho{{"hello"}}, 4s)));
  EXPECT_TRUE(client.suspects("b:1"));
  EXPECT_EQ(world.run(client.call("b:1", PatientEcho{{"again"}}, 4s)).value_or(""), "again");
}

TEST_F(RpcTest, APeerThatTalksButLeavesPingsUnansweredIsDoubted) {
  const auto wait = [&]() -> Task<> { std::ignore = co_await client.call("b:1", Echo{"never", 1h}, 1h); };
  const auto talk = [&]() -> Task<> {
    for (;; co_await sleep(b.runtime(), 50ms)) server.send("a:1", Note{});
  };
  TaskScope tasks;
  tasks.spawn(wait());
  tasks.spawn(talk());
  EXPECT_FALSE(world.run_until([&] { return world.elapsed() > 100ms && client.doubts("b:1"); }, 5s));
  world.cut("a:1", "b:1");
  EXPECT_TRUE(world.run_until([&] { return client.doubts("b:1"); }, 1s));
}

TEST_F(RpcTest, ALateReplyDoesNotVouchForAPeerThatHasGoneDeaf) {
  const auto call_early = [this]() -> Task<> {
    EXPECT_TRUE(co_await client.call("b:1", Echo{"early", 950ms}, 30s));
  };
  TaskScope early;
  early.spawn(call_early());
  world.run_for(10ms);
  world.cut("a:1", "b:1");
  const Duration began = world.elapsed();
  EXPECT_TRUE(echo({"unheard"}).error().is(sqlstate::kUnavailable));
  EXPECT_LT(world.elapsed() - began, 1900ms);
}

TEST_F(RpcTest, NorDoesAReplyToACallThatWasGivenUp) {
  std::optional<Duration> failed_at;
  const auto wait = [&]() -> Task<> {
    if (!co_await client.call("b:1", Echo{"never", 1h}, 1h)) failed_at = world.elapsed();
  };
  const auto give_up = [&](Duration delay) -> Task<> {
    std::ignore = co_await client.call("b:1", Echo{"late", delay}, 100ms);
  };
  TaskScope calls;
  calls.spawn(wait());
  for (const Duration delay : {700ms, 1400ms}) calls.spawn(give_up(delay));
  world.run_for(50ms);
  world.cut("a:1", "b:1");
  ASSERT_TRUE(world.run_until([&] { return failed_at.has_value(); }));
  EXPECT_LE(*failed_at, 2100ms);
}

TEST_F(RpcTest, ARebootBreaksTheLinkOnItsNextUse) {
  world.schedule(10ms, [&] {
    b.lose_power();
    b.start();
  });
  EXPECT_EQ(echo({"slow", 10s}).error().message(), "no connection to node b:1");
}

TEST_F(RpcTest, MessagesKeepTheirOrderThroughAShortCut) {
  std::vector<int> numbers;
  const auto listening =
      server.listen<Note>([&](const Address&, Note note) { numbers.push_back(note.number); });
  world.cut("a:1", "b:1");
  for (int number = 0; number < 4; ++number) client.send("b:1", Note{number});
  world.run_for(1s);
  EXPECT_TRUE(numbers.empty());
  world.heal();
  world.run_for(1s);
  EXPECT_EQ(numbers, std::vector({0, 1, 2, 3}));
}

TEST_F(RpcTest, TheGateJudgesClientsAndNotNodes) {
  server.set_gate([](const Credentials& who, std::optional<Permission> needed) -> Result<std::string> {
    if (!needed || needed->relation > 1) return fail(sqlstate::kNotAllowed, "no");
    return who.user;
  });
  const auto serving =
      server.serve<WhoAmI>([](Caller caller, WhoAmI) -> Task<std::string> { co_return caller.user; });
  sim::Machine& laptop = world.add_client({"ann", "secret"});
  Rpc& ann = laptop.emplace<Rpc>(laptop.runtime());

  EXPECT_EQ(world.run(ann.call("b:1", WhoAmI{1}, 1s)).value(), "ann");
  EXPECT_TRUE(world.run(ann.call("b:1", WhoAmI{2}, 1s)).error().is(sqlstate::kNotAllowed));
  EXPECT_TRUE(world.run(ann.call("b:1", Echo{"hello"}, 1s)).error().is(sqlstate::kNotAllowed));
  EXPECT_TRUE(echo({"hello"}));
}

}  // namespace
}  // namespace millrace
