// Everything that a node gets from its machine. Code above this layer reaches clocks, randomness, threads,
// disks and the network only through here, so that a seeded simulation can run all of it on one thread.
#pragma once

#include <algorithm>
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

// A time in which a node stood still. Its clients may have given up meanwhile, and had another do their work.
struct Pause {
  static constexpr Duration kLengthMin = 1s;
  // For this long afterwards, input may be from before it.
  static constexpr Duration kAftermath = 1s;

  Instant began = Instant::min();
  Instant ended = Instant::min();

  // The time as of which to judge a request that is read `now`.
  Instant date_input(Instant now) const { return now - kAftermath < ended ? began : now; }
  // One that begins in the aftermath of another prolongs that.
  void add(Instant from, Instant until) { *this = {std::min(from, date_input(from)), until}; }
};

// One event loop, which owns all of a node's state, and workers beside it. Call it only on the loop, except
// where noted.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Instant now() const = 0;
  virtual Timestamp wall_time() const = 0;
  virtual uint64_t random() = 0;

  // How long the machine has run, by a clock that nothing adjusts. Only its differences mean anything.
  virtual Duration uptime() const = 0;
  // Unlike that, it keeps the pace of the wall clock, and counts the time in which the machine slept.
  virtual Duration time_since_boot() const = 0;
  // Changes before a virtual machine resumes from a snapshot, if its hypervisor tells. Costs a load.
  virtual uint64_t machine_generation() const = 0;

  // The latest, even if it has ended only just now. What was done before it has a time no later than `began`.
  virtual Pause last_pause() = 0;
  // Tells of one that has just ended, and in which the machine's own clock stood still.
  virtual void note_pause(Instant began) = 0;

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
