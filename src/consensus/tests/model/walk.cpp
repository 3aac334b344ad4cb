// Single random steps seldom finish a move, so a walk is made of episodes, each with some steps left out.
#include "consensus/tests/model/search.h"
#include "sim_runtime/random.h"

namespace millrace::consensus::model {
namespace {

using enum Action;

class Walk {
 public:
  Walk(const Model& model, const Trace& steps, sim::Random& random)
      : state(model.first_state()),
        model_(model),
        nodes_(model.options().nodes),
        steps_(steps),
        random_(random) {
    const int episodes = 8 + pick(5 * model.options().bounds.entries);
    const int laggard = 1 << pick(nodes_);
    const int lags_from = pick(4) + (one_in(2) ? 0 : pick(episodes));
    const int lags_until = lags_from + pick(episodes);
    for (int i = 0; i < episodes; ++i) {
      if (one_in(spell_)) down_ = one_in(2) ? 0 : some_nodes() & pick(1 << nodes_);
      if (i >= lags_from && i < lags_until) down_ |= laggard;
      if (i == lags_until) down_ = some_nodes() & ~laggard;
      episode();
    }
  }

  State state;
  Trace trace;

 private:
  int pick(int count) { return static_cast<int>(random_.below(count)); }
  bool one_in(int count) { return pick(count) == 0; }
  int some_nodes() { return pick(1 << nodes_); }
  bool is_down(int node) const { return (down_ >> node & 1) != 0; }

  bool attempt(Step step) {
    const bool remote = step.action == kAskForVote || step.action == kAppend;
    if (is_down(step.node) || (remote && is_down(step.other)) || one_in(care_) ||
        !model_.attempt(state, step))
      return false;
    trace.push_back(step);
    return true;
  }

  void with_each(Action action, int node) {
    for (int other = 0; other < nodes_; ++other) attempt({action, node, other});
  }

  void feed(int leader) {
    with_each(kAppend, leader);
    attempt({kCommit, leader});
  }

  void elect(int node) {
    if (!attempt({kStand, node, 0, pick(2)})) return;
    with_each(kAskForVote, node);
    if (attempt({kWin, node})) feed(node);
  }

  bool change_members(int leader) {
    if (!one_in(8) && (attempt({kStrike, leader, kEveryone}) || attempt({kName, leader, kEveryone})))
      return true;
    for (int i = 0, first = pick(nodes_); i < nodes_; ++i) {
      const int node = (first + i) % nodes_;
      if (attempt({(wanted_ >> node & 1) != 0 ? kPromote : kRemove, leader, node})) return true;
    }
    return false;
  }

  void move(int leader) {
    for (bool anew = wanted_ == 0 || one_in(4); anew; anew = std::popcount(wanted_) != 3)
      wanted_ = some_nodes();
    feed(leader);
    for (int changes = pick(5); changes >= 0 && change_members(leader); --changes) feed(leader);
  }

  void tidy() {
    for (int node = 0; node < nodes_; ++node) {
      attempt({kLearnFloor, node});
      attempt({kDrop, node});
    }
  }

  void fault() {
    const Bounds& bounds = model_.options().bounds;
    if (bounds.losses > 0 && one_in(4) && attempt({kEmptyTwoDisks, pick(nodes_), pick(nodes_)})) return;
    if (bounds.recoveries > 0 && one_in(3) &&
        attempt({kRecover, pick(nodes_), one_in(4) ? kEveryone : pick(nodes_)}))
      return;
    constexpr std::array kFaults = {kReboot, kEmptyDisk, kCopyDisk, kLeaveMachine, kOldDisk, kOldMachine};
    const Action action = kFaults[pick(kFaults.size())];
    const int copy = model_.options().bounds.copies > 1 ? pick(kCopiesMax) : 0;
    const int node = action == kOldDisk || action == kOldMachine ? state.copies[copy].of : pick(nodes_);
    if (node >= 0) attempt({action, node, 0, copy});
  }

  int some_leader() {
    for (int i = 0, first = pick(nodes_); i < nodes_; ++i) {
      const int node = (first + i) % nodes_;
      if (state.nodes[node].leads() && !is_down(node)) return node;
    }
    return -1;
  }

  void episode() {
    const int leader = some_leader();
    const int kind = pick(12);
    if (kind < 2) {
      tidy();
    } else if (kind < 5) {
      fault();
    } else if (kind < 6) {
      for (int steps = pick(noise_); steps > 0; --steps) attempt(steps_[pick(steps_.size())]);
    } else if (kind < 7 || leader < 0) {
      elect(pick(nodes_));
    } else if (kind < 8) {
      if (one_in(2)) attempt({kWrite, leader});
      feed(leader);
    } else {
      move(leader);
    }
  }

  const Model& model_;
  int nodes_;
  const Trace& steps_;
  sim::Random& random_;
  int care_ = 4 << pick(7);   // One step in so many is left out.
  int spell_ = 1 << pick(5);  // Episodes for which the same nodes tend to be down.
  int noise_ = 1 << pick(9);  // The most steps that are drawn blindly in a row.
  int down_ = 0;              // A bit a node.
  unsigned wanted_ = 0;
};

}  // namespace

Verdict walk(const Model& model, uint64_t walks) {
  const Trace steps = model.all_steps();
  sim::Random random(1);
  Verdict verdict;
  uint64_t walked = 0;
  for (; walked < walks && verdict.failure.empty(); ++walked) {
    const Walk taken(model, steps, random);
    if (model.failure_of(taken.state) != nullptr) verdict = replay(model, taken.trace);
  }
  verdict.explored = walked;
  return verdict;
}

}  // namespace millrace::consensus::model
