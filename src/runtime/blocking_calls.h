// Calls that wait for other people's servers, and so must not occupy a worker.
#pragma once

#include <stop_token>

#include "base/async.h"
#include "base/handle.h"
#include "runtime/worker_pool.h"

namespace millrace {

class BlockingCalls {
 public:
  BlockingCalls(Runtime& runtime, const char* name, size_t threads_max, int niceness = 0)
      : runtime_(runtime), threads_(name, threads_max, 0, niceness) {}

  // As offload(). `work` takes a token that says when the task has been cancelled, or has thrown
  // kUnavailable for want of `patience`.
  template <class Work, class T = std::invoke_result_t<Work&, std::stop_token>>
  Task<T> run(Work work, std::optional<Duration> patience = {}) {
    const auto outcome = std::make_shared<task_detail::Outcome<T>>();
    const Future<bool> done(runtime_);
    std::stop_source source;
    const auto stop = on_release([&source] { source.request_stop(); });
    threads_.submit(Priority::kScan, [&runtime = runtime_, outcome, done, work = std::move(work),
                                      token = source.get_token()] mutable {
      try {
        if constexpr (std::is_void_v<T>) {
          work(token);
        } else {
          outcome->return_value(work(token));
        }
      } catch (...) {
        outcome->unhandled_exception();
      }
      runtime.post([done] { done.set(true); });
    });
    const Timer timer = patience ? runtime_.after(*patience, [done] { done.set(false); }) : nullptr;
    if (!co_await done)
      throw Error(sqlstate::kUnavailable, "no answer came in {} s", patience.value_or(0s) / 1s);
    co_return outcome->take();
  }

 private:
  Runtime& runtime_;
  WorkerPool threads_;
};

}  // namespace millrace
