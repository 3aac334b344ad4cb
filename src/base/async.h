// Things for a Task to wait for. A waiter is always woken from the loop, never inside the call that wakes it.
#pragma once

#include <vector>

#include "base/runtime.h"
#include "base/task.h"

namespace millrace {

// A value that arrives later, for one waiter. Copies share it, and only the first set() counts.
template <class T = std::monostate>
class Future {
 public:
  explicit Future(Runtime& runtime) : state_(std::make_shared<State>(&runtime)) {}

  bool ready() const { return state_->value.has_value(); }

  void set(T value = {}) const {
    if (ready()) return;
    state_->value.emplace(std::move(value));
    if (!state_->waiter) return;
    state_->runtime->post([state = state_] {
      if (state->waiter) std::exchange(state->waiter, {}).resume();
    });
  }

  auto operator co_await() const {
    struct Awaiter {
      std::shared_ptr<State> state;

      ~Awaiter() { state->waiter = {}; }
      bool await_ready() const { return state->value.has_value(); }
      void await_suspend(std::coroutine_handle<> waiter) { state->waiter = waiter; }
      T await_resume() { return std::move(*state->value); }
    };
    return Awaiter{state_};
  }

 private:
  struct State {
    Runtime* runtime;
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };

  std::shared_ptr<State> state_;
};

inline Task<> sleep(Runtime& runtime, Duration delay) {
  const Future<> woken(runtime);
  const Timer timer = runtime.after(delay, [woken] { woken.set(); });
  co_await woken;
}

// From half of `delay` to one and a half, so that those who failed together do not try again together.
inline Duration jittered(Runtime& runtime, Duration delay) {
  return delay / 2 + Duration(runtime.random() % (delay.count() + 1));
}

// A condition variable: wakes all who wait at the time of notify().
class Signal {
 public:
  explicit Signal(Runtime& runtime) : runtime_(&runtime) {}

  void notify() {
    for (const Future<bool>& waiter : waiters_) waiter.set(true);
    waiters_.clear();
  }

  Future<bool> wait() {
    if (waiters_.size() == waiters_.capacity()) std::erase_if(waiters_, std::mem_fn(&Future<bool>::ready));
    return waiters_.emplace_back(*runtime_);
  }

  // False if the deadline came first.
  Task<bool> wait_until(Instant deadline) {
    const Future<bool> woken = wait();
    const Timer timer = runtime_->after(deadline - runtime_->now(), [woken] { woken.set(false); });
    co_return co_await woken;
  }

  Task<bool> wait_for(Duration timeout) { return wait_until(runtime_->now() + timeout); }

 private:
  Runtime* runtime_;
  std::vector<Future<bool>> waiters_;
};

// Runs `work` on a worker, and returns its result or throws its exception. Work that has been submitted runs
// even if the awaiting task is cancelled, so it must capture by value.
template <class Work, class T = std::invoke_result_t<Work&>>
Task<T> offload(Runtime& runtime, Priority priority, Work work) {
  const auto outcome = std::make_shared<task_detail::Outcome<T>>();
  const Future<> done(runtime);
  runtime.submit(
      priority,
      [outcome, work = std::move(work)]() mutable {
        try {
          if constexpr (std::is_void_v<T>) {
            work();
          } else {
            outcome->return_value(work());
          }
        } catch (...) {
          outcome->unhandled_exception();
        }
      },
      [done] { done.set(); });
  co_await done;
  co_return outcome->take();
}

// Runs tasks side by side until all have ended. The first exception cancels the rest and is rethrown.
inline Task<> when_all(Runtime& runtime, std::vector<Task<>> tasks) {
  const Future<std::exception_ptr> ended(runtime);
  size_t left = tasks.size();
  const auto run = [&](Task<> task) -> Task<> {
    try {
      co_await task;
      if (--left == 0) ended.set(nullptr);
    } catch (...) {
      ended.set(std::current_exception());
    }
  };
  if (tasks.empty()) co_return;
  TaskScope scope;
  for (Task<>& task : tasks) scope.spawn(run(std::move(task)));
  if (const std::exception_ptr failure = co_await ended) std::rethrow_exception(failure);
}

// Calls `visit(i)`, a Task<>, for each i below `count`, with at most `width` of them running at once.
template <class Visit>
Task<> for_each_index(Runtime& runtime, size_t count, size_t width, Visit visit) {
  size_t next = 0;
  const auto work = [&]() -> Task<> {
    while (next < count) co_await visit(next++);
  };
  std::vector<Task<>> lanes;
  while (lanes.size() < std::min(count, width)) lanes.push_back(work());
  co_await when_all(runtime, std::move(lanes));
}

}  // namespace millrace
