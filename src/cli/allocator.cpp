#include "cli/allocator.h"

#include "base/async.h"
#include "runtime/cpu_meter.h"

extern "C" {

// Slices and panes are large, and are freed and made again every few seconds. Faulting their pages in anew
// costs more than filling them. So use huge pages, keep freed ones, and let all threads share them.
const char* malloc_conf =
    "thp:always,narenas:2,oversize_threshold:0,dirty_decay_ms:120000,background_thread:true,"
    "tcache_max:262144";  // A batch's columns are larger than the default, and would each take a lock.

// Null under the sanitizers, which have their own allocator.
[[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                          size_t new_size);
}

namespace millrace::cli {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr const char* kPurgeAllArenas = "arena.4096.purge";

}  // namespace

// The first arena of jemalloc 5.3 ignores the `oversize_threshold` above, and would give back at once every
// freed run of 8 MiB.
void tune_allocator() {
  size_t never = SIZE_MAX;
  if (mallctl != nullptr) mallctl("arena.0.oversize_threshold", nullptr, nullptr, &never, sizeof never);
}

Task<> keep_within_memory(Runtime& runtime) {
  while (mallctl != nullptr) {
    co_await sleep(runtime, kCheckInterval);
    if (resident_bytes() < runtime.memory().limit_bytes() / 100 * 85) continue;
    ++runtime.metrics()["memory_purges_total"];
    co_await offload(runtime, Priority::kFlush,
                     [] { mallctl(kPurgeAllArenas, nullptr, nullptr, nullptr, 0); });
  }
}

}  // namespace millrace::cli
