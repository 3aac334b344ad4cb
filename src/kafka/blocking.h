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

// Closing a client waits for the brokers too, whichever thread lets go last.
template <class Client, class... Args>
std::shared_ptr<Client> closing_aside(Args&&... args) {
  return {std::make_unique<Client>(std::forward<Args>(args)...).release(),
          [](Client* client) { std::thread([owned = std::unique_ptr<Client>(client)] {}).detach(); }};
}

}  // namespace millrace::kafka
