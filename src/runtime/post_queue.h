// Callbacks for the loop, from any thread.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <mutex>
#include <vector>

#include "base/runtime.h"
#include "runtime/pause_watch.h"

namespace millrace {

// Asio polls its sockets between one generation of posted handlers and the next, and a request passes through
// several generations. This runs them back to back, which saves those system calls and lets the messages that
// they send leave together.
class PostQueue {
 public:
  explicit PostQueue(boost::asio::io_context& io) : io_(io), pauses_(io) {}

  PauseWatch& pauses() { return pauses_; }

  void add(Callback callback);
  // Runs `callback` when the others of this turn have run. Only on the loop.
  void add_last(Callback callback);

  // As Runtime's.
  Timer keep_pulse(std::function<bool()> pulse);
  // Only between two callbacks.
  void pulse_if_due();

  // For a handler of Asio's: runs `action`, and then all that it has posted, without a trip through Asio.
  template <class Action>
  void take_turn(Action action) {
    note_scheduled();
    action();
    pulse_if_due();
    drain();
  }

 private:
  bool note_scheduled();
  void schedule();
  void drain();
  bool take_waiting();
  void run_taken();
  bool rest_if_idle();

  boost::asio::io_context& io_;
  PauseWatch pauses_;
  std::vector<Callback> running_;
  std::vector<Callback> last_;
  std::weak_ptr<std::function<bool()>> pulse_;
  std::chrono::steady_clock::time_point pulse_due_;
  std::atomic<bool> has_turn_posted_ = false;
  std::mutex mutex_;
  std::vector<Callback> waiting_;
  bool scheduled_ = false;
};

}  // namespace millrace
