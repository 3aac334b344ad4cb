// What may happen to nodes: any number of crashes and reboots, and one bad disk at a time. A damaged log is
// an old disk.
#include "consensus/tests/model/model.h"

namespace millrace::consensus::model {

bool Model::allows_fault(const State& state, Step step) const {
  const Bounds& bounds = options_.bounds;
  const Copy& copy = state.copies[step.variant];
  const bool may_lose_disk = state.unmended < 0 && state.bad_disks < bounds.bad_disks;
  switch (step.action) {
    case Action::kCrash:
      return state.nodes[step.node].role != Role::kFollower;
    case Action::kReboot:
      return state.reboots < bounds.reboots;
    case Action::kCopyDisk:
    case Action::kLeaveMachine:
      return state.copies_made < bounds.copies && state.bad_disks < bounds.bad_disks;
    case Action::kEmptyDisk:
      return may_lose_disk;
    default:
      return may_lose_disk && copy.of == step.node && (step.action == Action::kOldDisk || copy.with_witness);
  }
}

void Model::start_unvouched(State& state, int node) const {
  state.nodes[node].restart();
  if (has(Clause::kLineage)) state.nodes[node].lineage = kFirstLineage + ++state.lineages_drawn[node];
}

void Model::take_fault(State& state, Step step) const {
  Node& node = state.nodes[step.node];
  Copy& copy = state.copies[step.variant];
  switch (step.action) {
    case Action::kCrash:
      node.restart();
      break;
    case Action::kReboot:
      ++state.reboots;
      start_unvouched(state, step.node);
      break;
    case Action::kCopyDisk:
    case Action::kLeaveMachine:
      ++state.copies_made;
      copy = {node, static_cast<int8_t>(step.node), step.action == Action::kLeaveMachine};
      if (copy.with_witness) start_unvouched(state, step.node);
      break;
    default:
      static_cast<Disk&>(node) = step.action == Action::kEmptyDisk ? Disk{empty_log_} : copy.disk;
      node.restart();
      if (step.action == Action::kOldMachine) {
        copy.with_witness = false;  // The witness moves on from here.
      } else {
        start_unvouched(state, step.node);
      }
      state.unmended = step.node;
      if (++state.bad_disks < options_.bounds.bad_disks) break;
      state.copies = {};
      state.copies_made = 0;
  }
}

// The last bad disk's answers never expire, so a history with only one assumes nothing about time.
void Model::allow_next_bad_disk(State& state) const {
  for (Node& node : state.nodes) {
    const bool is_current = node.leads() && node.log.last() == state.committed.last();
    if (is_current || !has(Clause::kExpiry) || state.bad_disks == options_.bounds.bad_disks) continue;
    node.heard[state.unmended] = node.match[state.unmended] = 0;
  }
  state.unmended = -1;
}

}  // namespace millrace::consensus::model
