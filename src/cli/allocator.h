// How the program uses jemalloc.
#pragma once

#include <thread>

#include "base/runtime.h"
#include "base/task.h"

namespace millrace::cli {

// Call once, at the start.
void tune_allocator();

// Freed pages are kept for minutes. This gives them back at once whenever the process nears its memory limit.
// From then on, so does any thread before an allocation that would take it too near. It also drives the
// backstop: see base/memory_gate.h and base/refusable.h.
[[nodiscard]] std::jthread keep_within_memory(Runtime& runtime);

// Call on a worker after each job. It chooses the thread's arena, and empties its cache while memory is
// tight.
void tend_worker();

// The first touch of a huge page can take milliseconds. While the loop is busy, this has a worker touch a
// reserve of free memory ahead of it.
Task<> keep_pages_ready(Runtime& runtime);

// Tells `listener` the process's resident bytes, the more often the nearer they are to the limit. Near it,
// this also charges the budget for what is in use and counted by nobody, beyond the usual, and tells that
// too.
Task<> report_resident(Runtime& runtime, std::function<void(size_t, size_t)> listener);

}  // namespace millrace::cli
