// A final, a restatement or a heartbeat wakes all of a node's subscribers at once. This lets them go on a few
// in each turn of the event loop, so that acknowledgements and Raft do not wait for thousands.
#pragma once

#include <array>
#include <deque>

#include "base/async.h"

namespace millrace::window {

class Pacer {
 public:
  enum class For : uint8_t { kResults, kNotices };

  explicit Pacer(Runtime& runtime) : runtime_(runtime) {}

  // Before a subscriber looks for news, and again before it writes so many `bytes`.
  Task<> wait(For what, size_t bytes = 0);

 private:
  struct Waiter {
    Future<> admitted;
    size_t steps;
  };

  void admit_some();
  void await_next_turn();

  Runtime& runtime_;
  std::array<std::deque<Waiter>, 2> waiting_;  // By For.
  size_t admitted_ = 0;                        // Steps, since it last let the loop turn.
  Timer timer_;                                // While any wait.
  Instant waiting_since_;
};

}  // namespace millrace::window
