// SQL on one node: what its sessions share, and the part that it plays in other nodes' queries.
#pragma once

#include <functional>
#include <memory>

#include "base/rpc.h"
#include "query/session.h"

namespace millrace::catalog {
class Service;
}
namespace millrace::partition {
class Host;
class Router;
}  // namespace millrace::partition
namespace millrace::window {
class Service;
}

namespace millrace::query {

// A table whose rows are computed when a statement reads it.
struct VirtualTable {
  std::string schema;  // Tables in "pg_catalog" are also found without it.
  std::string name;
  Schema columns;
  std::function<Task<Batch>(const std::string& user)> rows;
};

// A statement that is answered outside the SQL engine, as a client's catalog query may be.
struct CannedStatement {
  std::vector<Type> parameter_types;
  Schema columns;
  std::function<Task<Batch>(const std::string& user, std::vector<Column> parameters)> rows;
};

// Sees each SELECT before the planner does, on preparing and on running it. Returns nothing to pass.
using Interceptor = std::function<std::optional<CannedStatement>(const Statement&)>;

class Service {
 public:
  Service(Rpc& rpc, catalog::Service& catalog, partition::Host& partitions, partition::Router& router,
          window::Service& windows);
  ~Service();

  void add_table(VirtualTable table);
  void add_interceptor(Interceptor interceptor);

  struct State;

 private:
  friend class Session;

  std::unique_ptr<State> state_;
};

}  // namespace millrace::query
