// Running computation whose length a client decides, such as that of an expression.
#pragma once

#include "base/async.h"
#include "base/exertion.h"
#include "base/handle.h"

namespace millrace {

// As offload(), but cancelling the task interrupts the work where it next calls note_work(). So nobody else
// may rely on what it changes.
template <class Work, class T = std::invoke_result_t<Work&>>
Task<T> offload_stoppable(Runtime& runtime, Priority priority, Work work) {
  const auto stop = std::make_shared<std::atomic<bool>>(false);
  const auto stopping = on_release([stop] { *stop = true; });
  co_return co_await offload(runtime, priority, [stop, work = std::move(work)]() mutable {
    const WorkLimit limit(*stop);
    return work();
  });
}

// What the loop may compute at a stretch: about a millisecond.
inline constexpr size_t kLoopUnitsMax = size_t{1} << 20;

// Calls `work` on the loop. If it turns out long, it is interrupted, and called again on a worker.
template <class Work, class T = std::invoke_result_t<Work&>>
Task<T> compute_here_if_short(Runtime& runtime, Priority priority, Work work) {
  if (std::optional<T> result = within_units(kLoopUnitsMax, work)) co_return std::move(*result);
  co_return co_await offload_stoppable(runtime, priority, std::move(work));
}

}  // namespace millrace
