// A client's tasks, each of which runs inside some node's process.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

class Errands {
 public:
  using Errand = std::function<Task<>(size_t at)>;

  explicit Errands(Stage& stage) : stage_(stage) {}

  void start(size_t at, Errand errand) {
    const Process process{at, stage_.nodes.run(at)};
    running_.insert(process);
    stage_.nodes.spawn(at, [this, process, errand = std::move(errand)] { return run(process, errand); });
  }

  // On any node, unless one is still running.
  void start_alone(Errand errand) {
    if (const auto at = are_done() ? stage_.draw_node() : std::nullopt) start(*at, std::move(errand));
  }

  // Each has returned, or has ended with its process.
  bool are_done() const {
    return std::ranges::none_of(running_, [&](Process process) {
      return stage_.nodes.node(process.first) && stage_.nodes.run(process.first) == process.second;
    });
  }

 private:
  using Process = std::pair<size_t, uint64_t>;  // A node, and its run.

  Task<> run(Process process, Errand errand) {
    co_await errand(process.first);
    running_.extract(process);
  }

  Stage& stage_;
  std::multiset<Process> running_;
};

}  // namespace millrace::simulation
