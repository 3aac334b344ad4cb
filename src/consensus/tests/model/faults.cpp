// What may happen to nodes: any number of crashes and reboots, and one bad disk at a time. A damaged log is
// an old disk. Beyond that, two disks may be lost at once, and an operator may recover the group at any time.
#include <algorithm>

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
    case Action::kEmptyTwoDisks:
      return state.unmended < 0 && state.losses < bounds.losses && step.node < step.other;
    case Action::kRecover:
      // The checker could not tell what a floor of a lost entry had let go.
      return state.recoveries < bounds.recoveries && step.node <= step.other &&
             std::ranges::all_of(state.nodes, [](const Node& node) { return node.floor == 0; });
    case Action::kLeaveMachine:
      // A stated limit: that machine's witness would vouch for a lone voter.
      if (state.recoveries > 0 && state.unmended >= 0) return false;
      [[fallthrough]];
    case Action::kCopyDisk:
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

void Model::empty_disk(State& state, int node) const {
  static_cast<Disk&>(state.nodes[node]) = {.log = empty_log_, .is_emptied = true};
  start_unvouched(state, node);
}

// What counts as committed from now on is all that some survivor could have known to be.
void Model::recover(State& state, Step step) const {
  state.survivors = {};
  int kept = 0;
  for (int n = 0; n < options_.nodes; ++n) {
    Node& node = state.nodes[n];
    state.rescue_term = std::max<int>(state.rescue_term, node.term + 1);
    if (n == step.node || n == step.other || step.other == kEveryone) {
      state.survivors = state.survivors.with(n, node.lineage);
      node.restart();
      kept = std::max(kept, node.log.shared_with(state.committed));
    } else if (has(Clause::kIncarnation)) {
      empty_disk(state, n);
    }
  }
  state.rescue_term = std::max<int>(state.rescue_term, std::bit_width(state.terms_won));
  state.commit_points &= (2U << kept) - 1;
  state.committed = state.committed.prefix(std::max<int>(std::bit_width(state.commit_points), 1) - 1);
  state.unmended = step.node;
  ++state.recoveries;
  if (!has(Clause::kIncarnation)) return;
  state.copies = {};
  state.delayed = empty_log_;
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
    case Action::kEmptyTwoDisks:
      for (const int n : {step.node, step.other}) empty_disk(state, n);
      state.unmended = step.node;
      ++state.losses;
      break;
    case Action::kRecover:
      recover(state, step);
      break;
    default:
      static_cast<Disk&>(node) =
          step.action == Action::kEmptyDisk ? Disk{.log = empty_log_, .is_emptied = true} : copy.disk;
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
    const bool is_current =
        node.leads() && node.log.last() == state.committed.last() && node.log.members().has(state.unmended);
    if (is_current || !has(Clause::kExpiry) || state.bad_disks == options_.bounds.bad_disks) continue;
    node.heard[state.unmended] = node.match[state.unmended] = 0;
  }
  state.unmended = -1;
}

}  // namespace millrace::consensus::model
