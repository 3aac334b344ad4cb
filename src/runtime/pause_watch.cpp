#include "runtime/pause_watch.h"

#include <spdlog/spdlog.h>

namespace millrace {

void PauseWatch::start() {
  if (!ran_at_) ran_at_ = now();
  timer_.expires_after(Pause::kLengthMin / 5);
  timer_.async_wait([this](boost::system::error_code cancelled) {
    if (cancelled) return;
    last_pause();
    start();
  });
}

Pause PauseWatch::last_pause() {
  if (!ran_at_) return last_;
  const Instant before = *std::exchange(ran_at_, now());
  if (*ran_at_ - before > Pause::kLengthMin) {
    last_.add(before, *ran_at_);
    spdlog::info("this node stood still for {} ms", (*ran_at_ - before) / 1ms);
  }
  return last_;
}

bool PauseWatch::is_in_aftermath() {
  const Pause pause = last_pause();
  const Instant time = ran_at_.value_or(now());
  return pause.date_input(time) < time;
}

}  // namespace millrace
