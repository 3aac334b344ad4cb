// A whole cluster on one thread. Time, the network, disks and workers are simulated, and every choice comes
// from one seed, so a run can be repeated exactly.
//
//   sim::World world(seed);
//   sim::Machine& machine = world.add_node("a:1");
//   Rpc& rpc = machine.emplace<Rpc>(machine.runtime());
//   const auto reply = world.run(rpc.call("b:1", Request{}, 1s));
//
// Logging is off unless MILLRACE_LOG names a level, such as "debug".
#pragma once

#include <map>

#include "base/task.h"
#include "sim_runtime/links.h"
#include "sim_runtime/machine.h"

namespace millrace::sim {

struct Conditions {
  Duration latency_min = 50us;
  Duration latency_max = 500us;
  Duration job_delay_max = 2ms;  // From submit() until the work runs.
  double break_chance = 0;       // That a message breaks its link instead of arriving.
};

class World {
 public:
  // 2026-01-01 00:00 UTC: the wall time at which every run begins.
  static constexpr Timestamp kStart = timestamp(1'767'225'600'000'000);

  explicit World(uint64_t seed = 1);
  ~World();

  Conditions conditions;

  // The machine is running, with nothing in its process yet.
  Machine& add_node(const Address& address, MachineOptions options = {});
  Machine& add_client(Credentials credentials = {});
  Machine& machine(const Address& address) { return *machines_.at(address); }

  Random& random() { return random_; }
  Duration elapsed() const { return elapsed_; }
  Timestamp wall_time() const { return kStart + elapsed_; }

  // For faults and checks, which belong to no process.
  void schedule(Duration delay, Callback callback);

  void run_for(Duration duration);
  // Asks `done` after every event. False if `limit` passed first.
  bool run_until(const std::function<bool()>& done, Duration limit = 60s);

  // Runs until `task` ends, and returns or throws as it does. Throws kCancelled after `limit`.
  template <class T>
  T run(Task<T> task, Duration limit = 60s) {
    task_detail::Outcome<T> outcome;
    TaskScope scope;
    scope.spawn(task_detail::capture(std::move(task), outcome));
    if (!run_until([&] { return scope.size() == 0; }, limit)) {
      throw Error(sqlstate::kCancelled, "a task was still waiting after {} simulated ms", limit / 1ms);
    }
    return outcome.take();
  }

  // Holds up what `from` sends to `to`, and only in that direction.
  void cut(const Address& from, const Address& to) { links_.cut(from, to); }
  // Cuts both ways between one machine and all others.
  void isolate(const Address& address);
  void heal() { links_.heal(); }
  // Loses the messages in flight, and tells both ends.
  void break_link(const Address& a, const Address& b) { links_.sever(a, b); }

  uint64_t messages_sent() const { return links_.messages_sent(); }

 private:
  friend class Links;
  friend class Machine;
  friend class Process;

  struct Event {
    Duration due;
    uint64_t order;
    Process* owner;  // If any. The event waits while it is paused, and is dropped once it has ended.
    Callback callback;

    bool operator<(const Event& other) const {
      return std::tie(due, order) > std::tie(other.due, other.order);
    }
  };

  void schedule(Process* owner, Duration delay, Callback callback);
  void run_next_event();

  Random random_;
  Duration elapsed_{};
  uint64_t boots_ = 0;
  uint64_t events_scheduled_ = 0;
  std::vector<Event> events_;  // A heap.
  Links links_{*this};
  std::map<Address, std::unique_ptr<Machine>> machines_;
};

}  // namespace millrace::sim
