// A task that runs while its owner does something else.
#pragma once

#include "base/async.h"

namespace millrace::server {

// Starts `task` at once, and notifies `wake` when it ends. Destroying this cancels the task.
template <class T>
class Running {
 public:
  Running(Task<T> task, Signal& wake) { scope_.spawn(run(std::move(task), wake)); }

  bool done() const { return done_; }
  // Once it is done: its result, or its exception.
  T take() { return outcome_.take(); }

 private:
  Task<> run(Task<T> task, Signal& wake) {
    co_await task_detail::capture(std::move(task), outcome_);
    done_ = true;
    wake.notify();
  }

  task_detail::Outcome<T> outcome_;
  bool done_ = false;
  TaskScope scope_;
};

// Runs `task`, but if `stop` is notified first, cancels it and returns false.
Task<bool> unless_stopped(Signal& stop, Task<> task);

// The Error being handled, or the one that stands for another exception. Rethrows Disconnected.
Error current_error();

// Runs `task`, and returns its Error if it fails, so that the caller can wait while it reports that.
inline Task<std::optional<Error>> failure_of(Task<> task) {
  try {
    co_await task;
    co_return std::nullopt;
  } catch (...) {
    co_return current_error();
  }
}

}  // namespace millrace::server
