#include "runtime/system_runtime.h"

#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <random>

#include "base/log.h"
#include "base/reserving_disk.h"
#include "runtime/cpu_meter.h"
#include "runtime/posix_disk.h"
#include "runtime/post_queue.h"
#include "runtime/timer_queue.h"
#include "runtime/vm_clock.h"
#include "runtime/worker_pool.h"

namespace millrace {
namespace {

namespace asio = boost::asio;

// Flushes, scans and merges get about a quarter of a core that they share with anything more urgent.
constexpr int kBackgroundNiceness = 5;

std::mt19937_64 seeded_engine() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

void await_signal(asio::signal_set& signals, std::function<void()> handler) {
  signals.async_wait([&signals, handler = std::move(handler)](boost::system::error_code error, int) {
    if (error) return;
    await_signal(signals, handler);
    handler();
  });
}

}  // namespace

// In the order of construction. Callbacks that never ran may own timers, files and memory, so the loop and
// the pools, which hold those callbacks, are destroyed before the rest.
struct SystemRuntime::Parts {
  explicit Parts(const RuntimeOptions& options)
      : threads(options.threads > 0 ? options.threads : usable_cores()),
        after_work(options.after_work),
        memory(options.memory_bytes > 0 ? options.memory_bytes : usable_memory_bytes() / 2),
        network(make_tcp_network(io, posts, metrics, options.network)) {
    if (!options.data_directory.empty())
      disk =
          with_reserve(open_posix_disk(options.data_directory, network->self(), options.witness_directory));
    if (options.network.listen.empty()) return;
    posts.pauses().start();
    vm_clock.emplace();
  }

  size_t threads;
  void (*after_work)();
  MemoryBudget memory;
  Metrics metrics;
  CpuMeter cpu{metrics};
  std::mt19937_64 engine = seeded_engine();
  std::optional<VmClock> vm_clock;
  std::unique_ptr<Disk> disk;
  asio::io_context io{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{io.get_executor()};
  PostQueue posts{io};
  TimerQueue timers{io, posts};
  std::optional<asio::signal_set> signals;
  std::optional<asio::signal_set> other_signal;
  std::unique_ptr<Network> network;
  WorkerPool log{"log", 1, memory.limit_bytes()};
  // These jobs wait for syncs, so on a slow disk they would take every worker from the finals.
  WorkerPool flushes{"flush", std::max<size_t>(threads, 2), memory.limit_bytes(), kBackgroundNiceness};
  // Two at least, so that a long job does not hold up a final.
  WorkerPool foreground{"worker", std::max<size_t>(threads, 2), memory.limit_bytes()};
  // They get as much of the processors as writes do, and one that hangs takes no other work's thread.
  WorkerPool overdue{"overdue", threads, memory.limit_bytes()};
  // Threads of their own, because an unprivileged thread cannot take back the priority that it gave up.
  // Long queries fill one more than `threads`. The rest are there so that a short one finds a thread.
  WorkerPool background{"background", 2 * threads + 1, memory.limit_bytes(), kBackgroundNiceness};
};

SystemRuntime::SystemRuntime(RuntimeOptions options) : parts_(std::make_unique<Parts>(options)) {}

SystemRuntime::~SystemRuntime() {
  for (WorkerPool* pool :
       {&parts_->background, &parts_->overdue, &parts_->foreground, &parts_->flushes, &parts_->log})
    pool->stop();
}

asio::io_context& SystemRuntime::io() { return parts_->io; }

void SystemRuntime::run() { parts_->io.run(); }

bool SystemRuntime::run_one() { return parts_->io.run_one() > 0; }

void SystemRuntime::stop() { parts_->io.stop(); }

void SystemRuntime::on_interrupt(std::function<void()> handler) {
  await_signal(parts_->signals.emplace(parts_->io, SIGINT, SIGTERM), std::move(handler));
}

void SystemRuntime::on_signal(int number, std::function<void()> handler) {
  await_signal(parts_->other_signal.emplace(parts_->io, number), std::move(handler));
}

Instant SystemRuntime::now() const { return std::chrono::floor<Duration>(std::chrono::steady_clock::now()); }

Timestamp SystemRuntime::wall_time() const {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now());
}

uint64_t SystemRuntime::random() { return parts_->engine(); }

// A time service may speed up the steady clock by several percent.
Duration SystemRuntime::uptime() const { return read_clock(CLOCK_MONOTONIC_RAW); }

Duration SystemRuntime::time_since_boot() const { return read_clock(CLOCK_BOOTTIME); }

uint64_t SystemRuntime::machine_generation() const {
  return parts_->vm_clock ? parts_->vm_clock->generation() : 0;
}

Pause SystemRuntime::last_pause() { return parts_->posts.pauses().last_pause(); }

void SystemRuntime::note_pause(Instant began) { parts_->posts.pauses().note_pause(began); }

void SystemRuntime::post(Callback callback) { parts_->posts.add(std::move(callback)); }

Timer SystemRuntime::after(Duration delay, Callback callback) {
  return parts_->timers.add(now() + std::clamp<Duration>(delay, 0s, 1'000'000h), std::move(callback));
}

Timer SystemRuntime::keep_pulse(std::function<bool()> pulse) {
  return parts_->posts.keep_pulse(std::move(pulse));
}

void SystemRuntime::submit(Priority priority, Callback work, Callback done) {
  WorkerPool& pool = priority == Priority::kLog            ? parts_->log
                     : priority == Priority::kFlush        ? parts_->flushes
                     : priority == Priority::kOverdueMerge ? parts_->overdue
                     : priority < Priority::kScan          ? parts_->foreground
                                                           : parts_->background;
  pool.submit(priority,
              [&parts = *parts_, priority, work = std::move(work), done = std::move(done)]() mutable {
                std::exchange(work, {})();
                if (done) parts.posts.add(std::move(done));
                parts.after_work();
                parts.cpu.charge(priority);
              });
}

size_t SystemRuntime::worker_count() const { return parts_->threads; }

void SystemRuntime::halt(std::string_view why) {
  logger().critical("stopping: {}", why);
  logger().flush();
  _exit(EXIT_FAILURE);
}

Network& SystemRuntime::network() { return *parts_->network; }

Disk& SystemRuntime::disk() {
  invariant(parts_->disk != nullptr, "the runtime was given a directory");
  return *parts_->disk;
}

MemoryBudget& SystemRuntime::memory() { return parts_->memory; }

Metrics& SystemRuntime::metrics() { return parts_->metrics; }

}  // namespace millrace
