// Runs the jobs of slow views and sets. Most are only a little slow, and their finals must not wait behind
// queries. But some never end, and those must not take all the workers that finals and writes need.
#pragma once

#include <algorithm>

#include "base/stoppable.h"
#include "window/definition/allowance.h"
#include "window/definition/turns.h"

namespace millrace::window {

// Its tasks keep it alive.
class SlowWork : public std::enable_shared_from_this<SlowWork> {
 public:
  explicit SlowWork(Runtime& runtime)
      : runtime_(runtime),
        width_(std::max<size_t>(
            std::min(runtime.memory().limit_bytes() / kBytesPerTurn, runtime.worker_count()), 1)),
        turns_(runtime, width_) {}

  const std::shared_ptr<ResultCpuBudget>& dear_results() {
    dear_results_->refill(runtime_.now());
    return dear_results_;
  }

  // As offload_stoppable(), behind other views' finals. It runs with the scans while many jobs are stuck.
  template <class Work, class T = std::invoke_result_t<Work&>>
  Task<T> run(Priority priority, Work work) {
    const std::shared_ptr<SlowWork> self = shared_from_this();
    Turns::Turn turn;
    if (priority < Priority::kScan) turn = co_await turns_.take();
    if (!turn || stuck_ >= width_) {
      turn = nullptr;
      co_return co_await offload_stoppable(runtime_, Priority::kScan, std::move(work));
    }
    const Timer timer = runtime_.after(kStuckAfter, [&] {
      ++stuck_;
      turn = on_release([this] { --stuck_; });
    });
    co_return co_await offload_stoppable(runtime_, Priority::kRevision, std::move(work));
  }

 private:
  static constexpr Duration kStuckAfter = 1s;
  // Up to twice as many jobs as turns get stuck, and the workers have that many threads to spare.
  static constexpr size_t kBytesPerTurn = size_t{64} << 20;

  Runtime& runtime_;
  size_t width_;
  Turns turns_;
  size_t stuck_ = 0;
  std::shared_ptr<ResultCpuBudget> dear_results_ = std::make_shared<ResultCpuBudget>();
};

}  // namespace millrace::window
