#include "cli/allocator.h"

#include <sys/prctl.h>

#include "base/async.h"
#include "base/memory_gate.h"
#include "base/refusable.h"
#include "runtime/cpu_meter.h"

extern "C" {

// Slices and panes are large, and are freed and made again every few seconds. Faulting their pages in anew
// costs more than filling them. So use huge pages, keep freed ones, and let all threads share them.
const char* malloc_conf =
    "thp:always,narenas:1,oversize_threshold:0,dirty_decay_ms:120000,background_thread:true,"
    "lg_extent_max_active_fit:64,"   // Lets small requests use the reserve below.
    "tcache_gc_incr_bytes:4194304,"  // Otherwise a thread's cache is emptied between two beats.
    "tcache_max:262144";  // A batch's columns are larger than the default, and would each take a lock.

// Null under the sanitizers, which have their own allocator.
[[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                          size_t new_size);
[[gnu::weak]] void* mallocx(size_t size, int flags);
[[gnu::weak]] void dallocx(void* memory, int flags);
[[gnu::weak]] void* real_new(size_t bytes) asm("__real__Znwm");
[[gnu::weak]] int real_memalign(void** memory, size_t alignment, size_t bytes) asm("__real_posix_memalign");
}

namespace millrace::cli {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kExcessKeptFor = 5s;
constexpr size_t kReserveBytesMax = 32 << 20;
constexpr size_t kSmallNodeBytes = 512 << 20;
constexpr size_t kCachedBytesPerCore = 96 << 20;  // By the threads of all pools.
constexpr size_t kPageBytes = 4096;
constexpr int kInLoopArena = 1 << 20;  // MALLOCX_ARENA(0), where every thread begins.

// What all threads together may allocate before one of them looks at the process's size, and may have
// allocated and not touched yet.
constexpr size_t kUnseenBytesMax = 128 << 20;
constexpr size_t kLookEveryBytesMin = 1 << 20;
// A request with less than this part of a full node, or so many bytes, is not what has filled it.
constexpr size_t kSmallRequestShare = 128;
constexpr size_t kSmallRequestBytes = 2 << 20;

std::atomic<bool> memory_is_tight = false;
// Beyond this the process does not grow while the allocator has free pages.
std::atomic<size_t> resident_bytes_max = SIZE_MAX;
std::atomic<size_t> bytes_after_purge = 0;  // Only then is all that is resident known to be in use.
std::atomic<size_t> full_bytes = SIZE_MAX;  // See MemoryMarks.
std::atomic<size_t> brink_bytes = SIZE_MAX;
std::atomic<Metrics::Value*> in_use_gauge = nullptr;

const uint64_t& counter_of_this_thread(const char* name) {
  uint64_t* counter = nullptr;
  size_t size = sizeof counter;
  mallctl(name, static_cast<void*>(&counter), &size, nullptr, 0);
  return *counter;
}

uint64_t bytes_allocated_by_this_thread() {
  thread_local const uint64_t& bytes = counter_of_this_thread("thread.allocatedp");
  return bytes;
}

int64_t bytes_kept_by_this_thread() {
  thread_local const uint64_t& freed = counter_of_this_thread("thread.deallocatedp");
  return static_cast<int64_t>(bytes_allocated_by_this_thread() - freed);
}

void note_in_use(size_t bytes) {
  Refusable::set_at_brink(bytes >= brink_bytes);
  if (Metrics::Value* const gauge = in_use_gauge) *gauge = static_cast<int64_t>(bytes);
}

// The allocator takes fresh pages only if no freed ones will do, so this is cheap while the last run is
// whole.
void leave_touched_run(size_t bytes) {
  void* const run = mallocx(bytes, kInLoopArena);
  if (run == nullptr) return;
  for (size_t at = 0; at < bytes; at += kPageBytes) static_cast<volatile char*>(run)[at] = 0;
  dallocx(run, kInLoopArena);
}

unsigned new_arena() {
  unsigned arena = 0;
  size_t size = sizeof arena;
  mallctl("arenas.create", &arena, &size, nullptr, 0);
  return arena;
}

// The loop shares its arena with the write path, so that a new leader's rows go where its entries were. The
// threads of scans would crowd that one's lock.
void choose_arena() {
  std::array<char, 16> pool{};
  prctl(PR_GET_NAME, pool.data());
  if (mallctl == nullptr || std::string_view(pool.data()) != "background") return;
  static const std::array kBackgroundArenas = {new_arena(), new_arena()};
  static std::atomic<size_t> threads = 0;
  unsigned arena = kBackgroundArenas[threads++ % kBackgroundArenas.size()];
  mallctl("thread.arena", nullptr, nullptr, &arena, sizeof arena);
}

// A thread keeps up to tens of megabytes that it has freed.
void trim_thread_cache() {
  if (memory_is_tight) mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
}

void purge() {
  mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);  // All arenas.
  note_in_use(bytes_after_purge = resident_bytes());
}

void purge_from(size_t bytes_max) {
  mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
  // The allocator would let a second thread go on while the first one's pages are still resident.
  static std::mutex purging;
  const std::scoped_lock lock(purging);
  if (resident_bytes() >= bytes_max) purge();
}

// Free pages often do not suit a request, and busy workers touch tens of megabytes sooner than any other
// thread would notice. So whoever allocates makes the room. Returns how much it may allocate before it looks
// again.
[[gnu::noinline]] size_t make_room_for(size_t bytes, bool may_throw) {
  const size_t bytes_max = resident_bytes_max;
  if (bytes_max == SIZE_MAX) return kLookEveryBytesMin;
  do {
    const size_t coming = std::max(bytes, Refusable::note_allocation(bytes));
    if (const size_t needed = resident_bytes() + coming; needed < bytes_max)
      return std::max(kLookEveryBytesMin, (bytes_max - needed) / 64);
    purge_from(bytes_max - std::min(coming, bytes_max));
  } while (Refusable::make_room(static_cast<int64_t>(full_bytes - resident_bytes()),
                                std::max(full_bytes / kSmallRequestShare, kSmallRequestBytes), may_throw));
  // Many workers would together pass the last mark unseen.
  return resident_bytes() < full_bytes ? kLookEveryBytesMin : Refusable::kRefusedBytesMin;
}

void before_allocating(size_t bytes, bool may_throw) {
  thread_local size_t allowed_bytes = 0;
  allowed_bytes = bytes < allowed_bytes ? allowed_bytes - bytes : make_room_for(bytes, may_throw);
}

bool is_near_limit(Runtime& runtime, size_t percent) {
  return resident_bytes() >= runtime.memory().limit_bytes() / 100 * percent;
}

// Emptying them after every job is dear when jobs are short. A large node has room for all that they can
// hold.
bool has_room_for_caches(Runtime& runtime) {
  const size_t bytes = std::max(kSmallNodeBytes, runtime.worker_count() * kCachedBytesPerCore);
  return resident_bytes() + bytes < runtime.memory().limit_bytes() / 100 * 80;
}

// How soon a busy node could touch all the memory that it has left.
Duration time_to_fill(Runtime& runtime) {
  constexpr int64_t kBytesPerMicro = 2000;
  const auto left = static_cast<int64_t>(runtime.memory().limit_bytes() - resident_bytes());
  return std::clamp<Duration>(Duration(left / kBytesPerMicro), 10ms, kCheckInterval);
}

}  // namespace

// The first arena of jemalloc 5.3 ignores the `oversize_threshold` above, and would give back at once every
// freed run of 8 MiB.
void tune_allocator() {
  size_t never = SIZE_MAX;
  if (mallctl != nullptr) mallctl("arena.0.oversize_threshold", nullptr, nullptr, &never, sizeof never);
}

// On a thread of its own, since the loop and the workers are at their slowest just when it is needed.
std::jthread keep_within_memory(Runtime& runtime) {
  const size_t limit = runtime.memory().limit_bytes();
  if (mallctl == nullptr) return {};
  full_bytes = MemoryMarks(limit).full_bytes;
  brink_bytes = MemoryMarks(limit).brink_bytes;
  Refusable::measure_with(bytes_kept_by_this_thread);
  resident_bytes_max = limit - std::min(limit / 4, kUnseenBytesMax);
  // A huge page is resident once any of it is touched, which a small node cannot afford.
  if (limit <= kSmallNodeBytes) prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  return std::jthread([&runtime](const std::stop_token& stop) {
    Metrics::Value& stopped = runtime.metrics()["memory_requests_stopped_total"];
    in_use_gauge = &runtime.metrics()[kMemoryInUse];
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(time_to_fill(runtime));
      stopped = Refusable::stopped_count();
      memory_is_tight = is_near_limit(runtime, 40) && !has_room_for_caches(runtime);
      if (is_near_limit(runtime, 80)) {
        ++runtime.metrics()["memory_purges_total"];
        purge();
      } else {
        note_in_use(resident_bytes());
      }
    }
    in_use_gauge = nullptr;
  });
}

Task<> report_resident(Runtime& runtime, std::function<void(size_t, size_t)> listener) {
  const MemoryBudget& budget = runtime.memory();
  MemoryCharge excess(runtime.memory());
  Instant measured_at;
  // The sanitizers keep far more than they are asked for.
  for (; mallctl != nullptr; co_await sleep(runtime, time_to_fill(runtime))) {
    const size_t usual = budget.used_bytes() - excess.bytes() + budget.limit_bytes() / 100 * 15;
    const size_t bytes = std::max(bytes_after_purge.exchange(0), usual) - usual;
    if (bytes >= excess.bytes() || runtime.now() - measured_at > kExcessKeptFor) {
      excess.set(bytes);
      measured_at = runtime.now();
    }
    listener(resident_bytes(), excess.bytes());
  }
}

void tend_worker() {
  thread_local bool has_chosen = false;
  if (!std::exchange(has_chosen, true)) choose_arena();
  trim_thread_cache();
}

Task<> keep_pages_ready(Runtime& runtime) {
  const size_t bytes = std::min<size_t>(kReserveBytesMax, runtime.memory().limit_bytes() / 64);
  while (mallctl != nullptr) {
    const uint64_t before = bytes_allocated_by_this_thread();
    co_await sleep(runtime, kCheckInterval);
    trim_thread_cache();
    const bool busy = bytes_allocated_by_this_thread() - before >= bytes;
    if (busy && !is_near_limit(runtime, 75))
      co_await offload(runtime, Priority::kMerge, [bytes] { leave_touched_run(bytes); });
  }
}

}  // namespace millrace::cli

// The linker sends the program's calls of `operator new` and posix_memalign() here.
void* wrapped_new(size_t bytes) asm("__wrap__Znwm");
void* wrapped_new(size_t bytes) {
  millrace::cli::before_allocating(bytes, true);
  return real_new(bytes);
}

int wrapped_memalign(void** memory, size_t alignment, size_t bytes) asm("__wrap_posix_memalign");
int wrapped_memalign(void** memory, size_t alignment, size_t bytes) {
  millrace::cli::before_allocating(bytes, false);
  return real_memalign(memory, alignment, bytes);
}
