// A node's share of every VACUUM, and those that nobody has asked for.
#pragma once

#include <memory>

namespace millrace::catalog {
class Service;
}
namespace millrace::consensus {
class Host;
}
namespace millrace::partition {
class Host;
class Router;
}  // namespace millrace::partition

namespace millrace::erasure {

class Service {
 public:
  Service(catalog::Service& catalog, consensus::Host& groups, partition::Host& partitions,
          partition::Router& router);
  ~Service();

 private:
  class Impl;

  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::erasure
