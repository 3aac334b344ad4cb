// Giving a task a time limit.
#pragma once

#include "base/async.h"

namespace millrace::query {

namespace deadline_detail {

template <class T>
Task<> run(Task<T> task, task_detail::Outcome<T>& outcome, Future<bool> ended) {
  co_await task_detail::capture(std::move(task), outcome);
  ended.set(true);
}

}  // namespace deadline_detail

// Cancels `task` at the deadline, if there is one, and throws kCancelled.
template <class T>
Task<T> within(Runtime& runtime, std::optional<Instant> deadline, Task<T> task) {
  if (!deadline) co_return co_await task;
  task_detail::Outcome<T> outcome;
  const Future<bool> ended(runtime);
  const Timer timer = runtime.after(*deadline - runtime.now(), [ended] { ended.set(false); });
  TaskScope scope;
  if (runtime.now() < *deadline) scope.spawn(deadline_detail::run(std::move(task), outcome, ended));
  if (!co_await ended) throw Error(sqlstate::kCancelled, "canceling statement due to statement timeout");
  co_return outcome.take();
}

}  // namespace millrace::query
