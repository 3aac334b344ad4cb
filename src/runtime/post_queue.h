// Callbacks for the loop, from any thread.
#pragma once

#include <boost/asio/io_context.hpp>
#include <mutex>
#include <vector>

#include "base/runtime.h"

namespace millrace {

// Asio polls its sockets between one generation of posted handlers and the next, and a request passes through
// several generations. This runs them back to back, which saves those system calls and lets the messages that
// they send leave together.
class PostQueue {
 public:
  explicit PostQueue(boost::asio::io_context& io) : io_(io) {}

  void add(Callback callback);

 private:
  void schedule();
  void drain();
  bool take_waiting();

  boost::asio::io_context& io_;
  std::vector<Callback> running_;
  std::mutex mutex_;
  std::vector<Callback> waiting_;
  bool scheduled_ = false;
};

}  // namespace millrace
