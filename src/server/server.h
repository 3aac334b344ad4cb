// A node's ports for users: PostgreSQL's protocol on one, and HTTP with the console on the other.
#pragma once

#include <functional>
#include <memory>

#include "audit/event.h"
#include "base/runtime.h"
#include "partition/admission/slowdown.h"
#include "partition/host/table_metrics.h"
#include "runtime/tls.h"

namespace boost::asio {
class io_context;
}
namespace millrace::catalog {
class Service;
}
namespace millrace::feed {
class Client;
}
namespace millrace::window {
class Service;
}
namespace millrace::query {
class Service;
}

namespace millrace::server {

namespace oidc {
class Provider;
}

// What the ports serve. All of it outlives the Server.
struct Services {
  Runtime& runtime;
  catalog::Service& catalog;
  feed::Client& feeds;
  window::Service& windows;
  query::Service& queries;
  // Until this is true, requests are told to try again.
  std::function<bool()> ready;
  // While there are any, /health fails, and nothing else does.
  std::function<size_t()> replicas_unable_to_vote = [] { return size_t{0}; };
  // The feeds of a table that this node keeps waiting.
  std::function<std::vector<partition::Slowdown>(partition::TableId)> slowdowns = [](auto) {
    return std::vector<partition::Slowdown>();
  };
  // Throws if the node has stopped, since its history is not its cluster's.
  std::function<void()> check_running = [] {};
  // What this node has measured of a table.
  std::function<partition::TableFigures(const partition::TableDef&)> figures = [](const auto&) {
    return partition::TableFigures();
  };
  audit::Log* audit = nullptr;
  oidc::Provider* provider = nullptr;  // The Server has its own.
};

struct Options {
  Address sql;
  Address http;
  // With it, both ports take TLS as well. Clients that are not on loopback must use it.
  TlsContext tls;
};

class Server {
 public:
  // `io` is the runtime's event loop. Listens at once, and throws if it cannot.
  Server(boost::asio::io_context& io, Services services, const Options& options);
  // Closes every connection.
  ~Server();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::server
