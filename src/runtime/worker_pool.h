// Threads that run jobs by priority.
#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "base/runtime.h"

namespace millrace {

// Threads start when they are first needed, and the one that ran last is woken first, so a light load stays
// on one warm core. Jobs of one priority start in order.
//
// A job that notes its work and turns out slow steps aside: it keeps its thread, and another takes its place.
class WorkerPool {
 public:
  // `memory_bytes` is the node's, of which the pool's jobs share a part for the values that they compute.
  WorkerPool(const char* name, size_t threads_max, size_t memory_bytes, int niceness = 0);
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
    bool has_ended = false;
    std::thread thread;
  };

  class Watch;

  void call_worker(std::unique_lock<std::mutex>& lock);
  void add_worker();
  // False if too many have done so.
  bool step_aside();
  void work(Worker& worker);
  Callback take();

  const char* name_;
  size_t threads_max_;
  size_t aside_max_;
  size_t scratch_bytes_max_;
  int niceness_;
  std::atomic<size_t> scratch_bytes_ = 0;

  std::mutex mutex_;
  std::array<std::deque<Job>, static_cast<size_t>(Priority::kMerge) + 1> queues_;
  uint64_t submitted_ = 0;
  uint64_t taken_ = 0;
  bool stopping_ = false;
  std::list<Worker> workers_;
  size_t in_place_ = 0;
  size_t aside_ = 0;
  size_t called_ = 0;  // Woken or started, and yet to look at the queues.
  std::vector<Worker*> idle_;
};

}  // namespace millrace
