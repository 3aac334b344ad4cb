#include "sim_runtime/processor.h"

#include <utility>

namespace millrace::sim {

Processor::Processor(Costs costs, Metrics& metrics)
    : costs_(std::move(costs)), used_micros_(metrics["process_cpu_micros_total"]) {
  for (const auto& [name, price] : costs_.counted)
    counters_.push_back({&metrics[name], price, metrics[name]});
}

void Processor::charge_loop(Duration now, Cost cost) {
  loop_free_at_ = std::max<Cost>(loop_free_at_, now) + cost;
  if (costs_.cores == 1) workers_free_at_ = std::max<Cost>(workers_free_at_, now) + cost;
  used_micros_ = (used_ += cost) / 1us;
}

void Processor::charge_workers(Duration now, Cost cost) {
  const int64_t cores = std::max<int64_t>(costs_.cores - 1, 1);
  workers_free_at_ = std::max<Cost>(workers_free_at_, now) + cost / cores;
  used_micros_ = (used_ += cost) / 1us;
}

void Processor::charge_counted(Duration now) {
  for (auto& [value, price, charged] : counters_) {
    if (const int64_t count = *value; count > charged)
      charge_workers(now, price * (count - std::exchange(charged, count)));
  }
}

}  // namespace millrace::sim
