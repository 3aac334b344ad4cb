#include "grid/run/saboteur.h"

#include <csignal>

#include "base/error.h"

namespace millrace::grid {

void Saboteur::act(double elapsed) {
  constexpr double kReviveAfterSeconds = 10;
  LocalCluster* cluster = site_.local();
  if (cluster == nullptr) return;
  const Fault& fault = options_.fault;
  const size_t victim = fault.node - 1;

  for (const size_t node : cluster->reap()) {
    if (options_.revives_nodes) {
      fmt::print(stderr, "*** node {} is down, and will be back in {} s\n", node + 1, kReviveAfterSeconds);
      comebacks_[node] = elapsed + kReviveAfterSeconds;
    } else if (!struck_ || !fault.kill_at || node != victim || comebacks_.contains(node)) {
      throw Error(sqlstate::kInternal, "node {} ended by itself:\n{}", node + 1, cluster->last_words(node));
    } else if (fault.restart_after) {
      comebacks_[node] = *fault.kill_at + *fault.restart_after;
    }
  }
  if (const auto at = fault.kill_at ? fault.kill_at : fault.pause_at; at && !struck_ && elapsed >= *at) {
    struck_ = true;
    fmt::print(stderr, "*** node {} is {}\n", victim + 1, fault.kill_at ? "killed" : "paused");
    cluster->signal(victim, fault.kill_at ? SIGKILL : SIGSTOP);
    if (fault.pause_at && fault.restart_after) comebacks_[victim] = *at + *fault.restart_after;
  }
  for (auto& [node, time] : comebacks_) {
    if (elapsed < time) continue;
    time = std::numeric_limits<double>::infinity();
    bring_back(node);
  }
}

void Saboteur::bring_back(size_t node) {
  LocalCluster& cluster = *site_.local();
  if (cluster.pid(node) != 0) {
    cluster.signal(node, SIGCONT);
  } else {
    if (options_.fault.wipe) site_.wipe(node);
    cluster.start(node);
  }
  fmt::print(stderr, "*** node {} is back, as process {}\n", node + 1, cluster.pid(node));
}

}  // namespace millrace::grid
