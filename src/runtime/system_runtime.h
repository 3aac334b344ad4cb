// The Runtime of a real process: an Asio loop, worker threads, a directory and TCP.
#pragma once

#include "base/runtime.h"
#include "base/task.h"
#include "runtime/limits.h"
#include "runtime/posix_disk.h"
#include "runtime/tcp_network.h"

namespace millrace {

// The defaults suit a client, which has no disk and does not listen.
struct RuntimeOptions {
  std::string data_directory;  // Created if it is missing, and locked.
  NetworkOptions network;
  size_t threads = 0;            // Zero for one on each core that the process may use.
  size_t memory_bytes = 0;       // Zero for half of the memory that the process may use.
  void (*after_work)() = [] {};  // Called on a worker after each job.
  std::string witness_directory = kWitnessDirectory;
};

// A process may have several, each run by its own thread.
class SystemRuntime final : public Runtime {
 public:
  // Throws Error if the directory or the port cannot be had.
  explicit SystemRuntime(RuntimeOptions options = {});
  // Waits for the jobs that are running, and drops the rest.
  ~SystemRuntime() override;

  // For sockets of other protocols. Their handlers run on the loop.
  boost::asio::io_context& io();

  // Runs the loop on this thread until stop(), which may come from any thread.
  void run();
  void stop();

  // Runs the loop until `task` ends, and returns or throws as it does. Throws kCancelled after stop().
  template <class T>
  T run(Task<T> task) {
    task_detail::Outcome<T> outcome;
    TaskScope scope;
    scope.spawn(task_detail::capture(std::move(task), outcome));
    while (scope.size() > 0) {
      if (!run_one()) throw Error(sqlstate::kCancelled, "interrupted");
    }
    return outcome.take();
  }

  // From now on, SIGINT and SIGTERM call `handler` on the loop instead of ending the process.
  void on_interrupt(std::function<void()> handler);
  // Likewise for one other signal.
  void on_signal(int number, std::function<void()> handler);

  Instant now() const override;
  Timestamp wall_time() const override;
  uint64_t random() override;
  Duration uptime() const override;
  Duration time_since_boot() const override;
  uint64_t machine_generation() const override;
  Pause last_pause() override;
  void note_pause(Instant began) override;
  void post(Callback callback) override;
  Timer after(Duration delay, Callback callback) override;
  Timer keep_pulse(std::function<bool()> pulse) override;
  void submit(Priority priority, Callback work, Callback done) override;
  size_t worker_count() const override;
  [[noreturn]] void halt(std::string_view why) override;
  Network& network() override;
  Disk& disk() override;
  MemoryBudget& memory() override;
  Metrics& metrics() override;

 private:
  bool run_one();

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace millrace
