#include "runtime/worker_pool.h"

#include <pthread.h>
#include <unistd.h>

namespace millrace {
namespace {

// One job in this many is taken by age and not by priority, so that no class of work starves.
constexpr uint64_t kOldestEvery = 4;

}  // namespace

void WorkerPool::submit(Priority priority, Callback work) {
  std::unique_lock lock(mutex_);
  if (stopping_) return;
  queues_[static_cast<size_t>(priority)].push_back({submitted_++, std::move(work)});
  if (!idle_.empty()) {
    Worker& worker = *idle_.back();
    idle_.pop_back();
    worker.woken = true;
    lock.unlock();
    worker.wake.notify_one();
  } else if (workers_.size() < threads_max_) {
    Worker& worker = workers_.emplace_back();
    worker.thread = std::thread([this, &worker] { this->work(worker); });
  }
}

void WorkerPool::stop() {
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(stopping_, true)) return;
  }
  for (Worker& worker : workers_) {
    worker.wake.notify_one();
    worker.thread.join();
  }
  queues_ = {};
}

void WorkerPool::work(Worker& worker) {
  pthread_setname_np(pthread_self(), name_);
  if (niceness_ > 0) std::ignore = nice(niceness_);  // On Linux this affects only the calling thread.

  std::unique_lock lock(mutex_);
  while (!stopping_) {
    if (taken_ == submitted_) {
      idle_.push_back(&worker);
      worker.wake.wait(lock, [&] { return std::exchange(worker.woken, false) || stopping_; });
      continue;
    }
    Callback job = take();
    lock.unlock();
    std::exchange(job, {})();
    lock.lock();
  }
}

Callback WorkerPool::take() {
  const bool by_age = ++taken_ % kOldestEvery == 0;
  std::deque<Job>* chosen = nullptr;
  for (std::deque<Job>& queue : queues_) {
    if (queue.empty()) continue;
    if (!chosen || (by_age && queue.front().number < chosen->front().number)) chosen = &queue;
  }
  Callback job = std::move(chosen->front().work);
  chosen->pop_front();
  return job;
}

}  // namespace millrace
