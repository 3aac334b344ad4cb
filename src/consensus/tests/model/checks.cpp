// What must never happen, and what must always remain possible.
#include <algorithm>

#include "consensus/tests/model/model.h"

namespace millrace::consensus::model {

void Model::check_win(State& state, const Node& winner) {
  if ((state.terms_won >> winner.term & 1) != 0) state.failure = "two leaders win one term";
  state.terms_won |= uint64_t{1} << winner.term;
  const int first_lacked = winner.log.shared_with(state.committed) + 1;
  const uint32_t missed = state.commit_points >> first_lacked;
  if (missed != 0 && term_of(state.committed.mark_at(first_lacked + std::countr_zero(missed))) <= winner.term)
    state.failure = "a leader lacks a committed entry";
}

void Model::check_commit(State& state, const Node& leader, int index) {
  if (leader.commit == 0 && (state.terms_committed >> leader.term & 1) != 0)
    state.failure = "two leaders commit in one term";
  if (leader.log.shared_with(state.committed) < std::min(index, state.committed.size()))
    state.failure = "a committed entry is replaced";
  state.terms_committed |= uint64_t{1} << leader.term;
  state.commit_points |= 1U << index;
  if (index > state.committed.size()) state.committed = leader.log.prefix(index);
}

// What `millrace status --wait` waits for. Replicas that have missed their removal may linger.
bool Model::is_whole(const State& state) const {
  const Mark last = state.committed.last();
  const Members members = state.committed.members();
  if (last == 0 || members.count() < 3) return false;
  bool led = false;
  for (int n = 0; n < options_.nodes; ++n) {
    const Node& node = state.nodes[n];
    led |= node.leads() && node.log.last() == last;
    if (members.has(n) &&
        (node.term != term_of(last) || node.lineage != members[n] || node.log.last() != last))
      return false;
  }
  if (!led || state.unmended < 0 || members.has(state.unmended)) return led;
  const Node& repaired = state.nodes[state.unmended];
  if (repaired.log.last() == last) return true;
  if (!has(Clause::kRelearn)) return repaired.log.size() == 0;
  return repaired.floor >= state.committed.mark_at(state.committed.last_removal());
}

// Whether a leader that has missed a commit could have its leadership confirmed now.
bool Model::could_read_stale(const State& state) const {
  return std::ranges::any_of(state.nodes, [&](const Node& leader) {
    if (!leader.leads() || leader.commit == 0 || leader.commit >= state.committed.size()) return false;
    PerNode confirming{};
    PerNode emptied{};
    for (int n = 0; n < options_.nodes; ++n) {
      if (state.nodes[n].term <= leader.term) confirming[n] = state.nodes[n].lineage;
      emptied[n] = state.nodes[n].is_emptied && &state.nodes[n] != &leader;
    }
    return is_quorum(leader.log.members(), confirming, emptied);
  });
}

bool Model::can_heal(const State& from) const {
  constexpr int kRoundsMax = 8;
  Model roomy = *this;
  roomy.options_.bounds = {.terms = 60, .entries = kEntriesMax, .bad_disks = 0};
  for (int leader = 0; leader < options_.nodes; ++leader) {
    State state = from;
    const auto with_each = [&](Action action) {
      for (int other = 0; other < options_.nodes; ++other) roomy.attempt(state, {action, leader, other});
    };
    const auto spread_floors = [&] {
      for (int n = 0; n < options_.nodes; ++n) roomy.attempt(state, {Action::kLearnFloor, n});
    };
    spread_floors();
    if (!roomy.attempt(state, {Action::kStand, leader, 0, 1})) continue;
    with_each(Action::kAskForVote);
    roomy.attempt(state, {Action::kWin, leader});
    for (int round = 0; round < kRoundsMax && state.nodes[leader].leads(); ++round) {
      with_each(Action::kAppend);
      roomy.attempt(state, {Action::kCommit, leader});
      spread_floors();
      if (state.failure == nullptr && state.nodes[leader].commit > 0 && is_whole(state)) return true;
      roomy.attempt(state, {Action::kStrike, leader, kEveryone});
      roomy.attempt(state, {Action::kName, leader, kEveryone});
      if (state.nodes[leader].log.members().count() < 3) with_each(Action::kPromote);
    }
  }
  return false;
}

const char* Model::failure_of(const State& state) const {
  if (state.failure != nullptr) return state.failure;
  if (could_read_stale(state)) return "a deposed leader can read";
  if (!options_.must_heal || can_heal(state)) return nullptr;
  // Only then may it need an operator.
  if (state.losses == 0 && state.recoveries == 0) return "the group cannot heal";
  State recovered = state;
  recover(recovered, {Action::kRecover, 0, kEveryone});
  return can_heal(recovered) ? nullptr : "the group cannot be recovered";
}

}  // namespace millrace::consensus::model
