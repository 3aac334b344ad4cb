// Many timers on one of Asio's.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <map>

#include "base/runtime.h"

namespace millrace {

// Most timers are timeouts that never fire. Here those cost neither a system call nor a turn of the loop.
class TimerQueue {
 public:
  explicit TimerQueue(boost::asio::io_context& io) : alarm_(io) {}
  ~TimerQueue();

  Timer add(Instant due, Callback callback);

 private:
  struct Entry;
  using Entries = std::multimap<Instant, Entry*>;

  void arm();
  void fire();

  boost::asio::steady_timer alarm_;
  Instant armed_for_ = Instant::max();
  Entries entries_;
};

}  // namespace millrace
