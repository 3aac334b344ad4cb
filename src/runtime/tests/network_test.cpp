#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <sys/fsuid.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <fstream>
#include <set>
#include <thread>

#include "base/async.h"
#include "base/handle.h"
#include "base/rpc.h"
#include "runtime/endpoint.h"
#include "runtime/outbox.h"
#include "runtime/socket_owner.h"
#include "runtime/system_runtime.h"

namespace millrace {
namespace {

// On a busy machine a server's thread can be silent for seconds.
struct Echo {
  static constexpr std::string_view kName = "test.echo";
  static constexpr bool kOutlastsSilence = true;
  using Reply = std::pair<std::string, Bytes>;  // The user, and the payload.
  Bytes payload;
  Permission permission() const { return {}; }
};

struct ImpatientEcho {
  static constexpr std::string_view kName = Echo::kName;
  using Reply = Echo::Reply;
  Bytes payload;
};

class Server {
 public:
  explicit Server(TlsContext tls = nullptr, Address listen = "127.0.0.1:0")
      : runtime_({.network = {.listen = std::move(listen), .tls = std::move(tls)}}) {
    rpc_.set_gate([](const Credentials& who, std::optional<Permission>) -> Result<std::string> {
      if (who.password == "wrong") return fail(sqlstate::kNotAllowed, "no");
      return "user " + who.user;
    });
    thread_ = std::jthread([this] { runtime_.run(); });
  }
  ~Server() { runtime_.stop(); }

  Address address() const { return rpc_.self(); }

 private:
  SystemRuntime runtime_;
  Rpc rpc_{runtime_};
  std::shared_ptr<void> serving_ = rpc_.serve<Echo>(
      [](Caller caller, Echo echo) -> Task<Echo::Reply> { co_return {caller.user, echo.payload}; });
  std::jthread thread_;
};

// Who the server takes the caller for.
std::string identity(const Address& server, NetworkOptions options) {
  SystemRuntime runtime({.network = std::move(options)});
  Rpc rpc(runtime);
  const auto reply = runtime.run(rpc.call(server, Echo{}, 30s));
  return !reply ? "refused" : reply->first.empty() ? "node" : reply->first;
}

Task<> expect_echo(Rpc& rpc, Address server, size_t size) {
  std::string text(size, '\0');
  for (size_t at = 0; at < size; ++at) text[at] = static_cast<char>(at * 31 + size);
  const auto reply = co_await rpc.call(server, Echo{Bytes::copy_of(text)}, 30s);
  EXPECT_TRUE(reply && reply->second.view() == text) << size;
}

TEST(NetworkTest, CarriesMessagesOfEverySizeWithAndWithoutTls) {
  for (const TlsContext& tls : {TlsContext(), Authority("a secret of enough bytes", "salt").node_context()}) {
    const Server server(tls);
    SystemRuntime runtime({.network = {.tls = tls}});
    Rpc rpc(runtime);
    std::vector<Task<>> calls;
    for (size_t size = 0; size < 2 << 20; size += 1 + size / 8) {
      calls.push_back(expect_echo(rpc, server.address(), size));
    }
    runtime.run(when_all(runtime, std::move(calls)));
  }
}

// Passes one connection on to `target`, at 100 KB a second each way. Halfway through a reply of 100 KB, the
// way back stands still for `stall`.
class SlowLine {
 public:
  explicit SlowLine(const Address& target, Duration stall = {}) {
    acceptor_.set_option(Socket::receive_buffer_size(4096));
    thread_ = std::jthread([this, target, stall] {
      Socket near = acceptor_.accept();
      Socket far(io_);
      far.connect(resolve_address(target));
      const std::jthread back([&] { pass(far, near, stall); });
      pass(near, far, {});
    });
  }

  Address address() const { return fmt::format("127.0.0.1:{}", acceptor_.local_endpoint().port()); }

 private:
  using Socket = boost::asio::ip::tcp::socket;

  static void pass(Socket& from, Socket& to, Duration stall) {
    size_t total = 0;
    std::array<char, 1000> piece{};
    for (boost::system::error_code error; !error; std::this_thread::sleep_for(10ms)) {
      const size_t size = from.read_some(boost::asio::buffer(piece), error);
      if (!error) boost::asio::write(to, boost::asio::buffer(piece, size), error);
      total += size;
      if (total > 50'000) std::this_thread::sleep_for(std::exchange(stall, {}));
    }
    shutdown(to.native_handle(), SHUT_RDWR);
  }

  boost::asio::io_context io_;
  boost::asio::ip::tcp::acceptor acceptor_ = listen_on(io_, "127.0.0.1:0");
  std::jthread thread_;
};

// Notices a busy machine by a thread of its own, so that code which stops sending cannot pass for one.
class Starvation {
 public:
  bool was_seen() const { return was_seen_; }

 private:
  std::atomic<bool> was_seen_ = false;
  std::jthread thread_{[this](const std::stop_token& stop) {
    for (auto before = std::chrono::steady_clock::now(); !stop.stop_requested();) {
      std::this_thread::sleep_for(10ms);
      const auto now = std::chrono::steady_clock::now();
      if (now - std::exchange(before, now) > 150ms) was_seen_ = true;
    }
  }};
};

TEST(NetworkTest, AClientsCallOutlastsItsTimeoutWhileItsBytesAreOnTheirWay) {
  const Server server;
  const SlowLine line(server.address());
  const Starvation starvation;
  SystemRuntime runtime({});
  Rpc rpc(runtime);
  const auto reply =
      runtime.run(rpc.call(line.address(), ImpatientEcho{Bytes::copy_of(std::string(300'000, 'x'))}, 2s));
  EXPECT_TRUE(reply || starvation.was_seen()) << reply.error().message();
}

TEST(NetworkTest, AClientsCallOutlastsAStallInTheMiddleOfItsReply) {
  const Server server;
  const SlowLine line(server.address(), 2s);
  const Starvation starvation;
  SystemRuntime runtime({});
  Rpc rpc(runtime);
  const auto reply =
      runtime.run(rpc.call(line.address(), ImpatientEcho{Bytes::copy_of(std::string(100'000, 'x'))}, 30s));
  EXPECT_TRUE(reply || starvation.was_seen()) << reply.error().message();
}

TEST(NetworkTest, ANodeThatStoodStillDropsTheRequestsOfAClientThatHasGone) {
  SystemRuntime node({.network = {.listen = "127.0.0.1:0"}});
  Rpc rpc(node);
  int served = 0;
  const auto serving = rpc.serve<Echo>([&](Caller, Echo) -> Task<Echo::Reply> {
    ++served;
    co_return {};
  });
  rpc.set_gate([](const Credentials&, std::optional<Permission>) -> Result<std::string> { return "user"; });
  std::jthread([&] {
    SystemRuntime runtime({});
    Rpc client(runtime);
    EXPECT_FALSE(runtime.run(client.call(rpc.self(), Echo{}, 200ms)));
  }).join();
  std::this_thread::sleep_for(1500ms);
  node.run(sleep(node, 200ms));
  EXPECT_EQ(served, 0);
}

TEST(NetworkTest, AClientThatGivesUpOnANodeDropsWhatWaitsForIt) {
  boost::asio::io_context io;
  const boost::asio::ip::tcp::acceptor deaf = listen_on(io, "127.0.0.1:0");
  const Address address = fmt::format("127.0.0.1:{}", deaf.local_endpoint().port());
  SystemRuntime runtime({});
  Rpc rpc(runtime);
  const Timer timer = runtime.after(100ms, [&] { rpc.give_up_on(address); });
  EXPECT_FALSE(
      runtime.run(rpc.call(address, ImpatientEcho{Bytes::copy_of(std::string(64 << 20, 'x'))}, 30s)));
  runtime.run(sleep(runtime, 200ms));
  EXPECT_LT(runtime.network().queued_bytes(address), 1 << 20);
}

struct Word {
  static constexpr std::string_view kName = "test.word";
  static constexpr Lane kLane = Lane::kApart;
  static constexpr bool kOutlastsSilence = true;
  using Reply = bool;
  bool any = true;
};

TEST(NetworkTest, OnlyAClientCallsApartOverAConnectionOfItsOwn) {
  for (const bool is_client : {true, false}) {
    SystemRuntime server({.network = {.listen = "127.0.0.1:0"}});
    Rpc served(server);
    std::set<Address> callers;
    const auto echoes = served.serve<Echo>([&](Caller caller, Echo) -> Task<Echo::Reply> {
      callers.insert(caller.address);
      co_return {};
    });
    const auto words = served.serve<Word>([&](Caller caller, Word) -> Task<bool> {
      callers.insert(caller.address);
      co_return true;
    });
    std::jthread thread([&] { server.run(); });
    SystemRuntime runtime({.network = {.listen = is_client ? "" : "127.0.0.1:0"}});
    Rpc rpc(runtime);
    for (int round = 0; round < 2; ++round) {
      EXPECT_TRUE(runtime.run(rpc.call(served.self(), Word{}, 30s)));
      EXPECT_TRUE(runtime.run(rpc.call(served.self(), Echo{}, 30s)));
    }
    server.stop();
    thread.join();
    EXPECT_EQ(callers.size(), is_client ? 2 : 1);
  }
}

TEST(NetworkTest, AQuietClientWaitsToBeCollectedUnlessItIsInTheMiddleOfAMessage) {
  for (const TlsContext& tls : {TlsContext(), Authority("a secret of enough bytes", "salt").node_context()}) {
    SystemRuntime server({.network = {.listen = "127.0.0.1:0", .tls = tls}});
    SystemRuntime client({.network = {.tls = tls}});
    std::vector<size_t> sizes;
    Address sender;
    server.network().set_receiver({[&](const Address& from, const Bytes& message) {
                                     sender = from;
                                     sizes.push_back(message.size());
                                   },
                                   [](const Address&) {}});
    const auto settle = [&](size_t count) {
      for (int turns = 0; turns < 10 || (sizes.size() < count && turns < 10'000); ++turns) {
        client.run(sleep(client, 1ms));
        server.run(sleep(server, 1ms));
      }
    };
    const auto send = [&](size_t size) {
      client.network().send(server.network().self(), Bytes::copy_of(std::string(size, 'x')));
    };
    send(1);
    settle(1);
    server.network().set_quiet(sender, true);

    send(2);
    send(40'000);
    settle(0);
    EXPECT_EQ(sizes.size(), 1);
    server.network().collect();
    EXPECT_EQ(sizes, (std::vector<size_t>{1, 2, 40'000}));

    send(8 << 20);
    settle(0);
    server.network().collect();
    settle(4);
    send(3);
    settle(0);
    EXPECT_EQ(sizes.size(), 4);
    server.network().set_quiet(sender, false);
    settle(5);
    EXPECT_EQ(sizes, (std::vector<size_t>{1, 2, 40'000, 8 << 20, 3}));
  }
}

TEST(NetworkTest, AnUrgentMessageOvertakesOneThatIsHalfSent) {
  for (const TlsContext& tls : {TlsContext(), Authority("a secret of enough bytes", "salt").node_context()}) {
    SystemRuntime server({.network = {.listen = "127.0.0.1:0", .tls = tls}});
    SystemRuntime client({.network = {.tls = tls}});
    std::vector<Bytes> received;
    server.network().set_receiver(
        {[&](const Address&, Bytes message) { received.push_back(std::move(message)); },
         [](const Address&) {}});
    const auto run_until = [&](auto done) {
      for (int turns = 0; !done() && turns < 10'000; ++turns) {
        client.run(sleep(client, 100us));
        server.run(sleep(server, 100us));
      }
    };
    const Address address = server.network().self();
    const std::array bulk = {Bytes::copy_of("head"), Bytes(), Bytes::copy_of(std::string(32 << 20, 'x'))};
    const std::array urgent = {Bytes::copy_of(std::string(300'000, 'u')), Bytes::copy_of("tail")};
    client.network().send(address, bulk, Lane::kOrdinary);
    client.network().send(address, Bytes());
    run_until([&] { return client.network().queued_bytes(address) < 31 << 20; });
    client.network().send(address, urgent, Lane::kUrgent);
    run_until([&] { return received.size() == 3; });
    EXPECT_TRUE(received == (std::vector{joined(urgent), joined(bulk), Bytes()}));
  }
}

TEST(NetworkTest, FramesMayComeAByteAtATimeAndADamagedOneBreaksTheLink) {
  SystemRuntime server({.network = {.listen = "127.0.0.1:0"}});
  std::vector<std::string> events;
  server.network().set_receiver(
      {[&](const Address&, const Bytes& message) { events.emplace_back(message.view()); },
       [&](const Address&) { events.emplace_back("broken"); }});
  Outbox outbox;
  const std::string greeting(4 * sizeof(uint32_t) + 1, '\0');  // Four empty strings, and a flag.
  for (const std::string& message : std::vector<std::string>{greeting, "first", "", "last"})
    outbox.add(std::array{Bytes::copy_of(message)}, Lane::kUrgent);
  Parcel parcel;
  outbox.take(parcel, true);
  std::string bytes(joined(parcel.pieces()).view());
  bytes.back() ^= 1;

  boost::asio::io_context io;
  boost::asio::ip::tcp::socket client(io);
  client.connect(resolve_address(server.network().self()));
  client.set_option(boost::asio::ip::tcp::no_delay(true));
  for (const char byte : bytes) {
    boost::asio::write(client, boost::asio::buffer(&byte, 1));
    server.run(sleep(server, 100us));
  }
  for (int turns = 0; events.size() < 3 && turns < 10'000; ++turns) server.run(sleep(server, 1ms));
  EXPECT_EQ(events, (std::vector<std::string>{"first", "", "broken"}));
}

TEST(NetworkTest, ReconnectsToARestartedNode) {
  std::optional<Server> server(std::in_place);
  const Address address = server->address();
  SystemRuntime runtime;
  Rpc rpc(runtime);
  runtime.run(expect_echo(rpc, address, 10));
  server.reset();
  EXPECT_FALSE(runtime.run(rpc.call(address, Echo{}, 30s)));
  server.emplace(nullptr, address);
  runtime.run(expect_echo(rpc, address, 10));
}

TEST(NetworkTest, ANodeAnswersToAnyNameForItsPort) {
  const Server server;
  const Address alias = "localhost" + server.address().substr(server.address().find(':'));
  EXPECT_EQ(identity(alias, {.listen = "127.0.0.1:0"}), "node");
  EXPECT_EQ(identity(alias, {.credentials = {"ann"}}), "user ann");
  EXPECT_EQ(identity("not an address", {}), "refused");
}

TEST(NetworkTest, OnlyHoldersOfTheSecretAreNodes) {
  const std::string secret = "a secret of enough bytes";
  const Server server(Authority(secret, "salt").node_context());
  const Address address = server.address();
  const std::string trusted = fmt::format("{}authority-{}.pem", testing::TempDir(), getpid());
  std::ofstream(trusted) << Authority(secret, "salt").certificate();

  EXPECT_EQ(
      identity(address, {.listen = "127.0.0.1:0", .tls = Authority(secret, "another salt").node_context()}),
      "node");
  EXPECT_EQ(identity(address, {.tls = Authority(secret + "!", "salt").node_context()}), "refused");
  EXPECT_EQ(identity(address, {.listen = "127.0.0.1:0"}), "refused");
  EXPECT_EQ(identity(address, {.listen = "127.0.0.1:0", .tls = client_context(trusted)}), "refused");
  EXPECT_EQ(identity(address, {.tls = client_context(trusted), .credentials = {"ann"}}), "user ann");
  EXPECT_EQ(identity(address, {.credentials = {"ann"}}), "user ann");
  EXPECT_EQ(identity(Server().address(), {.tls = client_context(trusted)}), "refused");
  std::remove(trusted.c_str());
}

// The sockets that `make` opens on this thread belong to another account.
auto as_another_account(auto make) {
  setfsuid(65534);
  const auto restore = on_release([] { setfsuid(geteuid()); });
  return make();
}

TEST(NetworkTest, WithoutASecretOnlyOneAccountsProgramsAreNodes) {
  const Server server;
  const Address address = server.address();
  if (geteuid() != 0) GTEST_SKIP() << "needs root";

  const NetworkOptions node{.advertise = "127.0.0.1:1"};
  EXPECT_EQ(identity(address, node), "node");
  EXPECT_EQ(as_another_account([&] { return identity(address, node); }), "refused");
  EXPECT_EQ(as_another_account([&] { return identity(address, {.credentials = {"ann"}}); }), "user ann");

  boost::asio::io_context io;
  auto stranger = as_another_account([&] { return listen_on(io, "127.0.0.1:0"); });
  const Address taken = fmt::format("127.0.0.1:{}", stranger.local_endpoint().port());
  EXPECT_EQ(identity(taken, {.listen = "127.0.0.1:0"}), "refused");
  EXPECT_EQ(stranger.accept().available(), 0);
}

TEST(NetworkTest, NoRoomIsMadeForALargeMessageFromAClientThatCannotLogIn) {
  const Server server;
  SystemRuntime runtime({.network = {.credentials = {"ann", "wrong"}}});
  Rpc rpc(runtime);
  EXPECT_TRUE(runtime.run(rpc.call(server.address(), Echo{}, 30s)).error().is(sqlstate::kNotAllowed));
  const Echo large{Bytes::copy_of(std::string(1 << 20, 'x'))};
  EXPECT_TRUE(runtime.run(rpc.call(server.address(), large, 30s)).error().is(sqlstate::kUnavailable));
}

// What `action` logs, on any thread.
std::string logged_by(auto action) {
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(16);
  const auto usual = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  action();
  spdlog::set_default_logger(usual);
  return fmt::to_string(fmt::join(sink->last_formatted(), ""));
}

TEST(NetworkTest, ADiallerOfAnotherReleaseIsToldSo) {
  std::string answer;
  const std::string log = logged_by([&] {
    const Server server;
    boost::asio::io_context io;
    boost::asio::ip::tcp::socket older(io);
    older.connect(resolve_address(server.address()));
    boost::asio::write(older, boost::asio::buffer("MRC1" + std::string(8, '\0')));
    boost::system::error_code end;
    boost::asio::read(older, boost::asio::dynamic_buffer(answer), end);
  });
  EXPECT_TRUE(answer.starts_with("MRC") && !answer.starts_with("MRC1")) << answer;
  EXPECT_TRUE(log.contains("another release")) << log;
}

// The first release reads a greeting that it does not know, and hangs up. So does a node that is killed.
TEST(NetworkTest, HangingUpWithoutAGreetingIsReportedIfItIsRepeated) {
  boost::asio::io_context io;
  auto older = listen_on(io, "127.0.0.1:0");
  const Address address = fmt::format("127.0.0.1:{}", older.local_endpoint().port());
  SystemRuntime runtime;
  Rpc rpc(runtime);
  const auto dial = [&] {
    const std::jthread hanging_up([&] {
      std::array<char, 1> first{};
      older.accept().read_some(boost::asio::buffer(first));
    });
    EXPECT_FALSE(runtime.run(rpc.call(address, Echo{}, 30s)));
  };
  EXPECT_EQ(logged_by(dial), "");
  const std::string log = logged_by(dial);
  EXPECT_TRUE(log.contains("older release")) << log;
}

TEST(NetworkTest, IdleLinksMakeWayWhenThePortIsFull) {
  SystemRuntime server({.network = {.listen = "127.0.0.1:0", .guests_max = 8}});
  Rpc serving(server);
  const auto echoing =
      serving.serve<Echo>([](Caller, Echo echo) -> Task<Echo::Reply> { co_return {"", echo.payload}; });
  const std::jthread running([&] { server.run(); });
  const auto stopping = on_release([&] { server.stop(); });

  boost::asio::io_context io;
  std::vector<boost::asio::ip::tcp::socket> strangers;
  for (int i = 0; i < 6; ++i) strangers.emplace_back(io).connect(resolve_address(serving.self()));
  std::deque<SystemRuntime> clients(7);
  std::deque<Rpc> rpcs(clients.begin(), clients.end());
  for (size_t i = 0; i < clients.size(); ++i) {
    for (int tries = 0; !clients[i].run(rpcs[i].call(serving.self(), Echo{}, 30s)); ++tries) {
      ASSERT_LT(tries, 100);
      clients[i].run(sleep(clients[i], 100ms));
    }
  }
  EXPECT_EQ(identity(serving.self(), {.listen = "127.0.0.1:0"}), "node");
  EXPECT_LE(server.metrics()["network_links"], 8 + 1);
}

TEST(NetworkTest, AShortSecretIsRefused) { EXPECT_THROW(Authority("short", "salt"), Error); }

}  // namespace
}  // namespace millrace
