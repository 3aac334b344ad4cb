#include "partition/admission/job_batcher.h"

#include <atomic>

namespace millrace::partition {

// Only `jobs` is seen by workers.
struct JobBatcher::Batch : std::enable_shared_from_this<Batch> {
  struct Jobs {
    std::vector<Callback> all;
    std::atomic<size_t> next = 0;
  };

  Batch(Runtime& runtime, Priority priority) : runtime(runtime), priority(priority) {}

  void start() {
    is_started = true;
    add_worker();
    if (ends.size() == 1) return;
    impatience = runtime.after(kPatience, [this] {
      for (size_t job = jobs->next; job < ends.size(); ++job) add_worker();
    });
  }

  void add_worker() {
    const auto ran = std::make_shared<std::vector<std::pair<size_t, std::exception_ptr>>>();
    runtime.submit(
        priority,
        [jobs = jobs, ran] {
          for (size_t job = jobs->next++; job < jobs->all.size(); job = jobs->next++) {
            std::exception_ptr& error = ran->emplace_back(job, nullptr).second;
            try {
              std::exchange(jobs->all[job], {})();
            } catch (...) {
              error = std::current_exception();
            }
          }
        },
        [self = shared_from_this(), ran] {
          for (const auto& [job, error] : *ran) self->ends[job].set(error);
        });
  }

  Runtime& runtime;
  Priority priority;
  std::shared_ptr<Jobs> jobs = std::make_shared<Jobs>();
  std::vector<Future<std::exception_ptr>> ends;
  bool is_started = false;
  Timer impatience;
};

Task<> JobBatcher::run(Callback work) {
  std::shared_ptr<Batch> batch = open_.lock();
  if (!batch || batch->is_started) {
    open_ = batch = std::make_shared<Batch>(runtime_, priority_);
    runtime_.post([batch] { batch->start(); });
  }
  batch->jobs->all.push_back(std::move(work));
  const Future<std::exception_ptr> ended = batch->ends.emplace_back(runtime_);
  batch = nullptr;
  if (const std::exception_ptr error = co_await ended) std::rethrow_exception(error);
}

}  // namespace millrace::partition
