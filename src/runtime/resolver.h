// Finds the addresses of host names, so that a name which is slow to find holds up no other.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <map>
#include <mutex>

#include "base/error.h"

namespace millrace {

class Resolver {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;
  using Done = std::function<void(Result<Addresses>)>;
  // May block. Fails with kUnavailable if the name service did not say whether the name exists.
  using LookUp = std::function<Result<Addresses>(const std::string& host)>;

  static Result<Addresses> ask_system(const std::string& host);

  explicit Resolver(boost::asio::io_context& io, LookUp look_up = ask_system);
  // Does not wait for lookups.
  ~Resolver();

  // Calls `done` on the loop, within ten seconds. While the name service is slow or down, it gets the
  // addresses that were last found.
  void resolve(const std::string& host, Done done);

 private:
  struct Waiter;
  struct Host {
    bool is_being_looked_up = false;
    Addresses last_found;
    std::vector<std::shared_ptr<Waiter>> waiters;
  };
  // What the threads of lookups share with the resolver, which they may outlive.
  struct Mailbox {
    std::mutex mutex;
    Resolver* resolver;
  };

  void start_lookup(const std::string& host);
  void finish_lookup(const std::string& host, const Result<Addresses>& found);

  boost::asio::io_context& io_;
  LookUp look_up_;
  std::map<std::string, Host> hosts_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
};

}  // namespace millrace
