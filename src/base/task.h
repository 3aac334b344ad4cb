// Coroutines on the event loop.
//
// Cancellation is destruction: destroying a Task or its TaskScope unwinds the coroutine where it waits, and
// whatever it waited for then wakes nobody. So a class declares its TaskScope last, and a coroutine takes by
// value whatever its caller may not keep alive. A coroutine lambda must not capture unless it is stored.
#pragma once

#include <coroutine>
#include <exception>
#include <list>
#include <optional>
#include <utility>
#include <variant>

#include "base/error.h"

namespace millrace {

namespace task_detail {

// The value or the exception that a computation ended with.
template <class T>
class Outcome {
 public:
  void return_value(T value) { value_.emplace(std::move(value)); }
  void unhandled_exception() { exception_ = std::current_exception(); }
  T take() {
    if (exception_) std::rethrow_exception(exception_);
    return std::move(*value_);
  }

 private:
  std::optional<T> value_;
  std::exception_ptr exception_;
};

template <>
class Outcome<void> {
 public:
  void return_void() {}
  void unhandled_exception() { exception_ = std::current_exception(); }
  void take() {
    if (exception_) std::rethrow_exception(exception_);
  }

 private:
  std::exception_ptr exception_;
};

}  // namespace task_detail

// A coroutine that starts when it is awaited. Exceptions pass to the awaiter.
template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_detail::Outcome<T> {
    struct ResumeAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().awaiter;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeAwaiter final_suspend() noexcept { return {}; }

    std::coroutine_handle<> awaiter;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> awaiter) {
    handle_.promise().awaiter = awaiter;
    return handle_;
  }
  T await_resume() { return handle_.promise().take(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

namespace task_detail {

// For code outside any coroutine that runs a loop until `task` ends.
template <class T>
Task<> capture(Task<T> task, Outcome<T>& outcome) {
  try {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      outcome.return_value(co_await task);
    }
  } catch (...) {
    outcome.unhandled_exception();
  }
}

}  // namespace task_detail

// Owns tasks that nobody awaits, and cancels those still running when it is destroyed. A task must not
// destroy its own scope. An exception that leaves a task is a bug, and stops the process.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel(); }

  // Runs `task` up to its first wait before returning.
  void spawn(Task<> task) { run(std::move(task)); }
  size_t size() const { return running_.size(); }
  void cancel() {
    while (!running_.empty()) running_.back().destroy();
  }

 private:
  struct Root {
    struct promise_type {
      promise_type(TaskScope& scope, Task<>& /*task*/)
          : running(scope.running_),
            place(running.insert(running.end(), std::coroutine_handle<promise_type>::from_promise(*this))) {}
      ~promise_type() { running.erase(place); }

      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }

      std::list<std::coroutine_handle<>>& running;
      std::list<std::coroutine_handle<>>::iterator place;
    };
  };

  Root run(Task<> task) { co_await task; }

  std::list<std::coroutine_handle<>> running_;
};

}  // namespace millrace
