#include "runtime/post_queue.h"

#include <boost/asio/post.hpp>

namespace millrace {
namespace {

// After this long, sockets and timers get their turn before the next generation.
constexpr Duration kDrainTimeMax = 200us;
constexpr Duration kPulseInterval = 100ms;

}  // namespace

void PostQueue::add(Callback callback) {
  std::unique_lock lock(mutex_);
  waiting_.push_back(std::move(callback));
  if (std::exchange(scheduled_, true)) return;
  lock.unlock();
  schedule();
}

void PostQueue::add_last(Callback callback) {
  last_.push_back(std::move(callback));
  if (!note_scheduled()) schedule();
}

Timer PostQueue::keep_pulse(std::function<bool()> pulse) {
  auto kept = std::make_shared<std::function<bool()>>(std::move(pulse));
  pulse_ = kept;
  return kept;
}

void PostQueue::pulse_if_due() {
  const auto now = std::chrono::steady_clock::now();
  if (now < pulse_due_) return;
  pulse_due_ = now + kPulseInterval;
  const auto pulse = pulse_.lock();
  if (!pulse || !(*pulse)()) return;
  for (Callback& callback : std::exchange(last_, {})) callback();
}

// Returns whether a drain was under way or to come already.
bool PostQueue::note_scheduled() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(scheduled_, true);
}

// Every turn that leaves work asks for another. If each got its own, a busy loop would poll ever more seldom.
void PostQueue::schedule() {
  if (has_turn_posted_.exchange(true)) return;
  boost::asio::post(io_, [this] {
    has_turn_posted_ = false;
    take_turn([] {});
  });
}

void PostQueue::drain() {
  const auto deadline = std::chrono::steady_clock::now() + kDrainTimeMax;
  while (take_waiting()) {
    run_taken();
    if (std::chrono::steady_clock::now() < deadline) continue;
    running_.swap(last_);
    run_taken();
    if (!rest_if_idle()) schedule();
    return;
  }
}

void PostQueue::run_taken() {
  for (Callback& callback : running_) {
    std::exchange(callback, {})();
    pulse_if_due();
  }
  running_.clear();
}

bool PostQueue::rest_if_idle() {
  const std::scoped_lock lock(mutex_);
  scheduled_ = !waiting_.empty() || !last_.empty();
  return !scheduled_;
}

bool PostQueue::take_waiting() {
  const std::scoped_lock lock(mutex_);
  running_.swap(waiting_.empty() ? last_ : waiting_);
  scheduled_ = !running_.empty();
  return scheduled_;
}

}  // namespace millrace
