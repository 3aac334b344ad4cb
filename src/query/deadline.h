// Giving a task a time limit.
#pragma once

#include "base/async.h"

namespace millrace::query {

namespace deadline_detail {

template <class T>
Task<> run(Task<T> task, task_detail::Outcome<T>& outcome, bool& has_ended, Signal& ended) {
  co_await task_detail::capture(std::move(task), outcome);
  has_ended = true;
  ended.notify();
}

}  // namespace deadline_detail

inline Error timed_out() { return {sqlstate::kCancelled, "canceling statement due to statement timeout"}; }

// Cancels `task` at the deadline, if there is one, or as soon after it as `may_cancel` allows, and throws
// kCancelled.
template <class T>
Task<T> within(
    Runtime& runtime, std::optional<Instant> deadline, Task<T> task,
    std::function<bool()> may_cancel = [] { return true; }) {
  constexpr Duration kDeferral = 20ms;
  if (!deadline) co_return co_await task;
  task_detail::Outcome<T> outcome;
  bool has_ended = false;
  Signal ended(runtime);
  TaskScope scope;
  if (runtime.now() < *deadline)
    scope.spawn(deadline_detail::run(std::move(task), outcome, has_ended, ended));
  if (!has_ended) co_await ended.wait_until(*deadline);
  while (!has_ended) {
    if (may_cancel()) throw timed_out();
    co_await ended.wait_for(kDeferral);
  }
  co_return outcome.take();
}

// The same for a deadline that may move, but only to a later time.
template <class T>
Task<T> within_moving(Runtime& runtime, std::function<Instant()> deadline, Task<T> task) {
  task_detail::Outcome<T> outcome;
  bool has_ended = false;
  Signal ended(runtime);
  TaskScope scope;
  scope.spawn(deadline_detail::run(std::move(task), outcome, has_ended, ended));
  while (!has_ended) {
    if (runtime.now() >= deadline()) throw timed_out();
    co_await ended.wait_until(deadline());
  }
  co_return outcome.take();
}

}  // namespace millrace::query
