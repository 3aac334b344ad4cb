#include "runtime/worker_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/exertion.h"
#include "runtime/cpu_meter.h"

namespace millrace {
namespace {

// One job in this many is taken by age and not by priority, so that no class of work starves.
constexpr uint64_t kOldestEvery = 4;
// A job of several steps ends after this long.
constexpr Duration kTurn = 5ms;
// In processor time, so that a busy machine does not make jobs look slow.
constexpr Duration kSlowJob = 200ms;
// So much work in one piece may take that long with no chance to say so.
constexpr size_t kSlowUnits = size_t{1} << 26;
// These divide a node's memory.
constexpr size_t kBytesPerSlowJob = size_t{32} << 20;
constexpr size_t kScratchShare = 8;
constexpr size_t kSlowJobsMax = 256;

}  // namespace

class WorkerPool::Watch final : public Supervisor {
 public:
  explicit Watch(WorkerPool& pool) : pool_(pool) {}

  bool is_aside() const { return is_aside_; }

  void note_progress(size_t units) override {
    if (is_aside_) return;
    const Duration now = thread_cpu_time();
    if (!began_) began_ = now;
    is_aside_ = (units >= kSlowUnits || now - *began_ >= kSlowJob) && pool_.step_aside();
  }

  bool has_had_its_turn() const override { return std::chrono::steady_clock::now() >= turn_ends_; }
  Duration processor_time() const override { return thread_cpu_time(); }

  bool set_scratch(size_t bytes) override {
    const size_t change = bytes - scratch_bytes_;
    const size_t all = pool_.scratch_bytes_ += change;
    if (all > pool_.scratch_bytes_max_ && bytes > scratch_bytes_) {
      pool_.scratch_bytes_ -= change;
      return false;
    }
    scratch_bytes_ = bytes;
    return true;
  }

 private:
  WorkerPool& pool_;
  std::optional<Duration> began_;
  std::chrono::steady_clock::time_point turn_ends_ = std::chrono::steady_clock::now() + kTurn;
  bool is_aside_ = false;
  size_t scratch_bytes_ = 0;
};

WorkerPool::WorkerPool(const char* name, size_t threads_max, size_t memory_bytes, int niceness)
    : name_(name),
      threads_max_(threads_max),
      aside_max_(std::min(memory_bytes / kBytesPerSlowJob, kSlowJobsMax)),
      scratch_bytes_max_(memory_bytes / kScratchShare),
      niceness_(niceness) {}

void WorkerPool::submit(Priority priority, Callback work) {
  std::unique_lock lock(mutex_);
  if (stopping_) return;
  queues_[static_cast<size_t>(priority)].push_back({submitted_++, std::move(work)});
  call_worker(lock);
}

// One at a time: it calls the next if it finds more jobs than its own. A burst of short jobs then wakes a few
// threads, and not one for each. It releases the lock.
void WorkerPool::call_worker(std::unique_lock<std::mutex>& lock) {
  Worker* called = nullptr;
  if (taken_ < submitted_ && called_ == 0) {
    if (!idle_.empty()) {
      called = idle_.back();
      idle_.pop_back();
      called->woken = true;
      ++called_;
    } else if (in_place_ < threads_max_) {
      add_worker();
    }
  }
  lock.unlock();
  if (called != nullptr) called->wake.notify_one();
}

void WorkerPool::add_worker() {
  workers_.remove_if([](Worker& worker) {
    if (worker.has_ended) worker.thread.join();
    return worker.has_ended;
  });
  Worker& worker = workers_.emplace_back();
  worker.thread = std::thread([this, &worker] { this->work(worker); });
  ++in_place_;
  ++called_;
}

bool WorkerPool::step_aside() {
  const std::scoped_lock lock(mutex_);
  if (stopping_ || aside_ == aside_max_) return false;
  ++aside_;
  --in_place_;
  // Now, since a new thread starts as nice as the one that makes it.
  add_worker();
  if (niceness_ > 0) std::ignore = nice(niceness_);
  return true;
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
  // On Linux this affects only the calling thread.
  if (niceness_ > 0) setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, getpid()) + niceness_);

  std::unique_lock lock(mutex_);
  --called_;
  while (!stopping_) {
    if (taken_ == submitted_) {
      idle_.push_back(&worker);
      worker.wake.wait(lock, [&] { return std::exchange(worker.woken, false) || stopping_; });
      --called_;
      continue;
    }
    Callback job = take();
    call_worker(lock);
    Watch watch(*this);
    std::exchange(job, {})();
    lock.lock();
    if (!watch.is_aside()) continue;
    --aside_;
    worker.has_ended = true;
    return;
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
