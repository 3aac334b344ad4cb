// Calls that wait for a broker or a registry, and so must not occupy a worker.
#pragma once

#include <thread>

#include "base/async.h"
#include "server/running.h"

namespace millrace::kafka {

// As offload(), on a thread of its own.
template <class Work, class T = std::invoke_result_t<Work&>>
Task<T> blocking(Runtime& runtime, Work work) {
  const Future<Result<T>> result(runtime);
  std::thread([&runtime, result, work = std::move(work)] {
    const auto give = [&](Result<T> outcome) {
      runtime.post([result, outcome = std::move(outcome)]() mutable { result.set(std::move(outcome)); });
    };
    try {
      give(work());
    } catch (...) {
      give(std::unexpected(server::current_error()));
    }
  }).detach();
  co_return or_throw(co_await result);
}

}  // namespace millrace::kafka
