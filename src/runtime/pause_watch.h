// Notices when the loop has stood still.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "base/runtime.h"

namespace millrace {

class PauseWatch {
 public:
  explicit PauseWatch(boost::asio::io_context& io) : timer_(io) {}

  // Until then it notices nothing, and costs no wake-ups.
  void start();

  // As Runtime's.
  Pause last_pause();
  void note_pause(Instant began) { last_.add(began, now()); }

  // Whether input that is read now may be from before the last pause.
  bool is_in_aftermath();

 private:
  static Instant now() { return std::chrono::floor<Duration>(std::chrono::steady_clock::now()); }

  boost::asio::steady_timer timer_;
  std::optional<Instant> ran_at_;
  Pause last_;
};

}  // namespace millrace
