// Everything that a node gets from its machine. Code above this layer reaches clocks, randomness, threads,
// disks and the network only through here, so that a seeded simulation can run all of it on one thread.
#pragma once

#include <functional>
#include <memory>

#include "base/disk.h"
#include "base/memory.h"
#include "base/metrics.h"
#include "base/network.h"
#include "base/time.h"

namespace millrace {

using Callback = std::move_only_function<void()>;

// The classes of work that run beside the event loop, most urgent first. kLog has a thread to itself.
enum class Priority : uint8_t { kLog, kIntake, kFlush, kPane, kRevision, kOverdueMerge, kScan, kMerge };

// Destroying it cancels the callback, if that has not run.
using Timer = std::shared_ptr<void>;

// One event loop, which owns all of a node's state, and workers beside it. Call it only on the loop, except
// where noted.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Instant now() const = 0;
  virtual Timestamp wall_time() const = 0;
  virtual uint64_t random() = 0;

  // Runs `callback` on the loop, after those posted before it. May be called from any thread.
  virtual void post(Callback callback) = 0;
  [[nodiscard]] virtual Timer after(Duration delay, Callback callback) = 0;
  // Timers and messages wait for the end of a turn, however many callbacks it has. So `pulse` is called
  // between those, about every 100 ms, and if it returns true, all that has been sent leaves at once. There
  // is one.
  [[nodiscard]] virtual Timer keep_pulse(std::function<bool()> /*pulse*/) { return nullptr; }

  // Runs `work` on a worker and then `done` on the loop. Work must own or share all that it touches, and
  // should take milliseconds: a more urgent job does not interrupt it.
  virtual void submit(Priority priority, Callback work, Callback done) = 0;
  virtual size_t worker_count() const = 0;

  // Ends the node as a crash would, as after a failed sync. In a simulation it returns, and nothing that the
  // node does afterwards takes effect.
  virtual void halt(std::string_view why) = 0;

  virtual Network& network() = 0;

  // These three may be used from any thread.
  virtual Disk& disk() = 0;
  virtual MemoryBudget& memory() = 0;
  virtual Metrics& metrics() = 0;
};

}  // namespace millrace
