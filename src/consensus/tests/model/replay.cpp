// Turns a failing history into a short one that can be read.
#include <fmt/format.h>

#include "consensus/tests/model/search.h"
#include "sim_runtime/random.h"

namespace millrace::consensus::model {
namespace {

constexpr int kShrinkingTries = 20'000;

// In the order of Action.
constexpr std::array kPhrases = {"{} stands",
                                 "{} asks {} for a vote",
                                 "{} wins",
                                 "{} writes",
                                 "{} appends to {}",
                                 "{} commits",
                                 "{} promotes {}",
                                 "{} removes {}",
                                 "{} strikes out {}",
                                 "{} names {}",
                                 "{} learns the floor",
                                 "{} drops its replica",
                                 "{} sends an append that is delayed",
                                 "{} gets the delayed append",
                                 "{} crashes",
                                 "{} reboots",
                                 "{}'s disk is copied",
                                 "{} moves to a new machine",
                                 "{} gets an EMPTY disk",
                                 "{} gets its OLD disk",
                                 "{} returns to its OLD MACHINE",
                                 "{} and {} get EMPTY disks",
                                 "{} and {} are RECOVERED"};

std::string name_of(int node) { return node == kEveryone ? "all" : std::string(1, 'A' + node); }

// "term 2, 3 entries, A0 B- C1" has the voters A and C under their lineages 0 and 1, and B struck out.
std::string describe(const Node& node) {
  std::string text = fmt::format("term {}, {} entries,", node.term, node.log.size());
  const Members members = node.log.members();
  for (int n = 0; n < kNodesMax; ++n) {
    if (members.has(n))
      text += " " + name_of(n) + (members[n] == kStruck ? "-" : std::to_string(members[n] - kFirstLineage));
  }
  return text;
}

// Leaves in the trace only the steps that could be taken.
const char* failure_of(const Model& model, Trace& trace) {
  State state = model.first_state();
  Trace taken;
  for (const Step step : trace) {
    if (model.attempt(state, step)) taken.push_back(step);
  }
  trace = std::move(taken);
  return model.failure_of(state);
}

void shrink(const Model& model, Trace& trace) {
  sim::Random random(1);
  for (int tries = 0; tries < kShrinkingTries; ++tries) {
    Trace shorter = trace;
    for (uint64_t cuts = 1 + random.below(4); cuts > 0 && !shorter.empty(); --cuts)
      shorter.erase(shorter.begin() + random.below(shorter.size()));
    if (failure_of(model, shorter) != nullptr) trace = std::move(shorter);
  }
}

}  // namespace

Verdict replay(const Model& model, Trace trace) {
  if (failure_of(model, trace) == nullptr) return {};
  shrink(model, trace);
  Verdict verdict{.failure = failure_of(model, trace)};
  State state = model.first_state();
  for (const Step step : trace) {
    const int committed = state.committed.size();
    model.take(state, step);
    const std::string phrase = fmt::format(fmt::runtime(kPhrases.at(static_cast<size_t>(step.action))),
                                           name_of(step.node), name_of(step.other));
    verdict.story += fmt::format("  {:34} {}{}\n", phrase, describe(state.nodes[step.node]),
                                 state.committed.size() > committed ? "  (committed)" : "");
  }
  return verdict;
}

}  // namespace millrace::consensus::model
