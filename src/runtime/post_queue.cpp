#include "runtime/post_queue.h"

#include <boost/asio/post.hpp>

namespace millrace {
namespace {

// After this long, sockets and timers get their turn before the next generation.
constexpr Duration kDrainTimeMax = 200us;

}  // namespace

void PostQueue::add(Callback callback) {
  std::unique_lock lock(mutex_);
  waiting_.push_back(std::move(callback));
  if (std::exchange(scheduled_, true)) return;
  lock.unlock();
  schedule();
}

void PostQueue::schedule() {
  boost::asio::post(io_, [this] { drain(); });
}

void PostQueue::drain() {
  const auto deadline = std::chrono::steady_clock::now() + kDrainTimeMax;
  while (take_waiting()) {
    for (Callback& callback : running_) std::exchange(callback, {})();
    running_.clear();
    if (std::chrono::steady_clock::now() >= deadline) return schedule();
  }
}

bool PostQueue::take_waiting() {
  const std::scoped_lock lock(mutex_);
  running_.swap(waiting_);
  scheduled_ = !running_.empty();
  return scheduled_;
}

}  // namespace millrace
