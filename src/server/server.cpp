#include "server/server.h"

#include <csignal>
#include <set>

#include "feed/client.h"
#include "runtime/limits.h"
#include "server/http/port.h"
#include "server/oidc/provider.h"
#include "server/pg/port.h"
#include "server/remote.h"
#include "server/running.h"

namespace millrace::server {

class Server::Impl {
 public:
  Impl(boost::asio::io_context& io, Services services, const Options& options)
      : services_(std::move(services)),
        sql_listener_(io, services_.runtime, options.sql),
        http_listener_(io, services_.runtime, options.http),
        sql_(services_, options.tls, connections_max()),
        http_(services_, options.tls) {
    services_.provider = &provider_;
    std::ignore = std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to sockets with plain write().
    tasks_.spawn(accept_forever(sql_listener_, sql_, "sql", connections_max() + kSpareSqlConnections));
    tasks_.spawn(accept_forever(http_listener_, http_, "http", connections_max()));
  }

 private:
  // Beside the sessions, so that a request to cancel is still read, and a login gets its refusal.
  static constexpr size_t kSpareSqlConnections = 8;

  // A port's connections.
  struct Crowd {
    size_t size_max;
    std::set<Socket*> sockets;
    Metrics::Value& count;
    Signal one_left;
  };

  size_t connections_max() const {
    constexpr size_t kMemoryForEach = 128 << 10;
    return std::min(port_connections_max(), services_.runtime.memory().limit_bytes() / kMemoryForEach);
  }

  // Closes the connection that has been idle longest, or waits for one to be idle or to end.
  Task<> make_room(Crowd& crowd) const {
    constexpr Duration kIdleMin = 1s;
    const auto idle_since = [](const Socket* socket) { return socket->idle_since().value_or(kNoDeadline); };
    while (crowd.sockets.size() >= crowd.size_max) {
      Socket* const idlest = *std::ranges::min_element(crowd.sockets, {}, idle_since);
      if (idle_since(idlest) <= services_.runtime.now() - kIdleMin) {
        idlest->set_idle(false);
        idlest->hang_up();
      }
      co_await crowd.one_left.wait_for(100ms);
    }
  }

  template <class Port>
  Task<> accept_forever(Listener& listener, Port& port, std::string_view name, size_t size_max) {
    Runtime& runtime = services_.runtime;
    Crowd crowd{.size_max = size_max,
                .count = runtime.metrics()[fmt::format("client_connections{{port=\"{}\"}}", name)],
                .one_left = Signal(runtime)};
    TaskScope connections;
    while (true) {
      std::unique_ptr<Socket> socket = co_await listener.accept();
      co_await make_room(crowd);
      connections.spawn(serve(port, std::move(socket), crowd));
    }
  }

  template <class Port>
  Task<> serve(Port& port, std::unique_ptr<Socket> socket, Crowd& crowd) {
    constexpr size_t kIdleBytes = 16 << 10;  // Its session and tasks.
    MemoryCharge charge(services_.runtime.memory());
    charge.set(kIdleBytes);
    crowd.sockets.insert(socket.get());
    ++crowd.count;
    socket->set_idle(true);
    try {
      co_await failure_of(port.serve(*socket));
      socket->set_idle(true);
      co_await socket->close_gently(0);
    } catch (const Disconnected&) {  // NOLINT(bugprone-empty-catch): how most connections end.
    }
    crowd.sockets.erase(socket.get());
    --crowd.count;
    crowd.one_left.notify();
  }

  Services services_;
  oidc::Provider provider_{services_.feeds.router().rpc(), services_.catalog};
  Listener sql_listener_;
  Listener http_listener_;
  pg::Port sql_;
  http::Port http_;
  RemoteViews remote_{services_.feeds.router().rpc(), services_};
  TaskScope tasks_;
};

Server::Server(boost::asio::io_context& io, Services services, const Options& options)
    : impl_(std::make_unique<Impl>(io, std::move(services), options)) {}

Server::~Server() = default;

}  // namespace millrace::server
