// The cores of one process: when its loop and its workers are next free, given what each has been charged.
#pragma once

#include <vector>

#include "base/metrics.h"
#include "sim_runtime/costs.h"

namespace millrace::sim {

// Times are since the simulation began.
class Processor {
 public:
  Processor(Costs costs, Metrics& metrics);

  const Costs& costs() const { return costs_; }

  void charge_loop(Duration now, Cost cost);
  void charge_workers(Duration now, Cost cost);
  // Charges the workers for what the priced metrics have counted since the last call.
  void charge_counted(Duration now);

  Duration loop_free_at() const { return std::chrono::floor<Duration>(loop_free_at_); }
  Duration workers_free_at() const { return std::chrono::floor<Duration>(workers_free_at_); }

 private:
  struct Counter {
    const Metrics::Value* value;
    Cost price;
    int64_t charged;
  };

  Costs costs_;
  std::vector<Counter> counters_;
  Cost loop_free_at_{};
  Cost workers_free_at_{};
  Cost used_{};
  Metrics::Value& used_micros_;
};

}  // namespace millrace::sim
