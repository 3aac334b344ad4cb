// Lets many callers share one call whose answer must be no older than their asking.
#pragma once

#include <map>

#include "base/async.h"

namespace millrace {

// A caller that finds a call under way for its key waits for the next, with all others who do.
template <class Key, class T>
class SharedCalls {
 public:
  using Call = std::function<Task<T>(Key)>;

  SharedCalls(Runtime& runtime, Call call) : runtime_(runtime), call_(std::move(call)) {}

  // Throws what the call throws.
  Task<T> get(Key key) {
    const Future<Result<T>> answer(runtime_);
    const auto [waiting, is_idle] = waiting_.try_emplace(key);
    waiting->second.push_back(answer);
    if (is_idle) tasks_.spawn(serve(std::move(key)));
    co_return or_throw(co_await answer);
  }

 private:
  Task<> serve(Key key) {
    while (!waiting_.at(key).empty()) {
      const std::vector<Future<Result<T>>> callers = std::exchange(waiting_.at(key), {});
      std::optional<Result<T>> answer;
      try {
        answer = co_await call_(key);
      } catch (const Error& error) {
        answer = std::unexpected(error);
      }
      for (const Future<Result<T>>& caller : callers) caller.set(*answer);
    }
    waiting_.erase(key);
  }

  Runtime& runtime_;
  Call call_;
  std::map<Key, std::vector<Future<Result<T>>>> waiting_;
  TaskScope tasks_;
};

}  // namespace millrace
