// Many timers on one of Asio's.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <map>

#include "runtime/post_queue.h"

namespace millrace {

// Most timers are timeouts that never fire. Here those cost neither a system call nor a turn of the loop.
class TimerQueue {
 public:
  TimerQueue(boost::asio::io_context& io, PostQueue& posts) : posts_(posts), alarm_(io) {}
  ~TimerQueue();

  Timer add(Instant due, Callback callback);

 private:
  struct Entry;
  using Entries = std::multimap<Instant, Entry*>;

  void remove(Entries::iterator place);
  void arm_soon();
  void arm();
  void fire();

  PostQueue& posts_;
  boost::asio::steady_timer alarm_;
  Instant armed_for_ = Instant::max();
  bool arming_ = false;
  Entries entries_;
};

}  // namespace millrace
