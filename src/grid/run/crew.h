// Threads that stop together.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"

namespace millrace::grid {

class Crew {
 public:
  ~Crew() { stop(); }

  void start(std::function<void(const std::stop_token&)> work) {
    ++running_;
    threads_.emplace_back([this, work = std::move(work)](const std::stop_token& stop) {
      try {
        work(stop);
      } catch (...) {
        const std::scoped_lock lock(mutex_);
        if (!failure_ && !stop.stop_requested()) failure_ = std::current_exception();
      }
      --running_;
    });
  }

  bool done() const { return running_ == 0; }

  // Throws what ended a thread before it was asked to stop.
  void check() const {
    const std::scoped_lock lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
  }

  void stop() {
    for (std::jthread& thread : threads_) thread.request_stop();
    threads_.clear();
  }

 private:
  mutable std::mutex mutex_;
  std::exception_ptr failure_;
  std::atomic<int> running_ = 0;
  std::vector<std::jthread> threads_;
};

// False if it was stopped first.
inline bool sleep_until(Instant time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace millrace::grid
