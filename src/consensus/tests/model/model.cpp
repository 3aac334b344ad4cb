#include "consensus/tests/model/model.h"

#include <utility>

namespace millrace::consensus::model {

Model::Model(Options options)
    : options_(options), empty_log_({0x111U * (options.origin == Origin::kNew ? kFirstLineage : kStruck)}) {}

Trace Model::all_steps() const {
  using enum Action;
  Trace steps;
  for (int number = 0; number <= std::to_underlying(kRecover); ++number) {
    const auto action = static_cast<Action>(number);
    const auto among = [&](auto... actions) { return ((action == actions) || ...); };
    if (among(kCommit, kDelay, kDeliver, kCrash) && !options_.fine) continue;
    if ((action == kEmptyTwoDisks && options_.bounds.losses == 0) ||
        (action == kRecover && options_.bounds.recoveries == 0))
      continue;
    const int others =
        among(kAskForVote, kAppend, kPromote, kRemove, kStrike, kName, kEmptyTwoDisks, kRecover)
            ? options_.nodes
            : 1;
    const bool varied =
        among(kStand, kLearnFloor) || (action == kAppend && options_.fine) ||
        (among(kCopyDisk, kLeaveMachine, kOldDisk, kOldMachine) && options_.bounds.copies > 1);
    for (int node = 0; node < options_.nodes; ++node) {
      for (int other = 0; other < others; ++other) {
        steps.push_back({action, node, other});
        if (varied) steps.push_back({action, node, other, 1});
      }
      if (among(kStrike, kName, kRecover)) steps.push_back({action, node, kEveryone});
    }
  }
  return steps;
}

State Model::first_state() const {
  State state{.delayed = empty_log_, .committed = empty_log_};
  for (Node& node : state.nodes) node.log = empty_log_;
  if (options_.origin != Origin::kMovedThenUpgraded) return state;
  for (const uint32_t voters : {0x111, 0x1111, 0x1110, 0x11110, 0x11100}) state.committed.push(1, {voters});
  for (const int n : {2, 3, 4}) {
    state.nodes[n].log = n == 2 ? state.committed.prefix(1) : state.committed;
    state.nodes[n].term = 1;
  }
  return state;
}

bool Model::attempt(State& state, Step step) const {
  if (state.failure != nullptr || !allows(state, step)) return false;
  take(state, step);
  return true;
}

}  // namespace millrace::consensus::model
