// The object stores of a real process.
#pragma once

#include <stop_token>

#include "backup/store/object_store.h"
#include "base/handle.h"
#include "runtime/worker_pool.h"

namespace millrace::backup {

// Gives a variable's value, which is empty if it is not set.
using Environment = std::function<std::string(const char* name)>;

// Of a path or an s3:// URL. Throws kInvalidParameter.
Location parse_location(const std::string& text, const Environment& environment);

// It must outlive its stores. Their calls can block for long, so they have threads of their own.
class SystemStores {
 public:
  explicit SystemStores(Runtime& runtime) : runtime_(runtime) {}

  Runtime& runtime() const { return runtime_; }
  std::unique_ptr<ObjectStore> open(const Location& location) {
    return std::visit([this](const auto& held) { return open_store(held); }, location);
  }

  // As offload(). `work` takes a token that says when the task has been cancelled.
  template <class Work, class T = std::invoke_result_t<Work&, std::stop_token>>
  Task<T> run(Work work) {
    const Future<Result<T>> done(runtime_);
    std::stop_source source;
    const auto stop = on_release([&source] { source.request_stop(); });
    threads_.submit(Priority::kScan, [&runtime = runtime_, done, work, token = source.get_token()] mutable {
      Result<T> result = attempt<T>([&] { return work(token); });
      runtime.post(
          [done = std::move(done), result = std::move(result)] mutable { done.set(std::move(result)); });
    });
    co_return or_throw(co_await done);
  }

 private:
  static constexpr size_t kThreadsMax = 32;
  static constexpr int kNiceness = 10;

  template <class T>
  static Result<T> attempt(auto work) {
    try {
      if constexpr (std::is_void_v<T>) {
        work();
        return {};
      } else {
        return work();
      }
    } catch (const std::exception& error) {
      return fail(sqlstate::kStoreFailed, "{}", error.what());
    }
  }

  std::unique_ptr<ObjectStore> open_store(const Directory& directory);
  std::unique_ptr<ObjectStore> open_store(const Bucket& bucket);

  Runtime& runtime_;
  WorkerPool threads_{"backup", kThreadsMax, 0, kNiceness};
};

}  // namespace millrace::backup
