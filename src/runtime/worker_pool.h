// Threads that run jobs by priority.
#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/runtime.h"

namespace millrace {

// Threads start when they are first needed, and the one that ran last is woken first, so a light load stays
// on one warm core. Jobs of one priority start in order.
class WorkerPool {
 public:
  WorkerPool(const char* name, size_t threads_max, int niceness = 0)
      : name_(name), threads_max_(threads_max), niceness_(niceness) {}
  ~WorkerPool() { stop(); }

  void submit(Priority priority, Callback work);
  // Waits for the running jobs. No more will start.
  void stop();

 private:
  struct Job {
    uint64_t number;
    Callback work;
  };

  struct Worker {
    std::condition_variable wake;
    bool woken = false;
    std::thread thread;
  };

  void work(Worker& worker);
  Callback take();

  const char* name_;
  size_t threads_max_;
  int niceness_;

  std::mutex mutex_;
  std::array<std::deque<Job>, static_cast<size_t>(Priority::kMerge) + 1> queues_;
  uint64_t submitted_ = 0;
  uint64_t taken_ = 0;
  bool stopping_ = false;
  std::deque<Worker> workers_;
  std::vector<Worker*> idle_;
};

}  // namespace millrace
