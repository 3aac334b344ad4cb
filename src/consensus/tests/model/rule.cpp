// What replicas may do.
#include <algorithm>

#include "consensus/tests/model/model.h"

namespace millrace::consensus::model {
namespace {

void adopt_term(Node& node, int term) {
  if (term <= node.term) return;
  node.term = term;
  node.vote = 0;
  node.restart();
}

// Returns the index through which the node now agrees with the leader's log.
int take_entries(Node& node, int self, const Log& log, bool only_one) {
  adopt_term(node, term_of(log.last()));
  node.restart();
  const int shared = node.log.shared_with(log);
  const int through = only_one ? std::min(shared + 1, log.size()) : log.size();
  if (shared < through) node.log = log.prefix(through);
  const int listed = node.log.members()[self];
  if (listed == node.lineage || (listed == kAbsent && through == log.size())) node.is_emptied = false;
  return through;
}

void write(Node& leader, int self, Members members) {
  if (members != leader.log.members()) leader.last_change = leader.log.size() + 1;
  leader.log.push(leader.term, members);
  leader.match[self] = leader.log.size();
  if (members[self] == leader.lineage) leader.is_emptied = false;
}

// It holds the last change of the membership, which is committed.
bool has_caught_up(const Node& leader, int node) { return leader.match[node] >= leader.last_change; }

}  // namespace

bool Model::is_quorum(Members members, const PerNode& heard, const PerNode& emptied) const {
  int present = 0;
  int recognised = 0;
  int lost = 0;
  for (int n = 0; n < options_.nodes; ++n) {
    if (!members.has(n) || heard[n] == kAbsent) continue;
    ++present;
    lost += has(Clause::kEmptied) ? emptied[n] : 0;
    recognised += heard[n] == members[n] ? 1 : 0;
  }
  return 2 * recognised > members.count() ||
         (has(Clause::kAll) && present == members.count() && 2 * lost <= present);
}

int Model::committable(const Node& leader) const {
  for (int index = leader.log.size();
       index > leader.commit && term_of(leader.log.mark_at(index)) == leader.term; --index) {
    PerNode holding{};
    for (int n = 0; n < options_.nodes; ++n)
      holding[n] = leader.match[n] >= index ? leader.heard[n] : kAbsent;
    if (is_quorum(leader.log.members(), holding, leader.emptied)) return index;
  }
  return 0;
}

bool Model::supports(const Node& voter, Mark candidate) const {
  return candidate >= voter.log.last() && (!has(Clause::kFloor) || candidate >= voter.floor);
}

bool Model::awaits_rescue(const State& state, int n) const {
  const Node& node = state.nodes[n];
  return state.survivors.has(n) && term_of(std::max(node.log.last(), node.floor)) < state.rescue_term &&
         (state.survivors[n] == node.lineage || !has(Clause::kPlanLineage));
}

Members Model::members_of(const State& state, int node) const {
  if (!awaits_rescue(state, node)) return state.nodes[node].log.members();
  Members members;
  for (int n = 0; n < options_.nodes; ++n)
    members = members.with(n, state.survivors.has(n) ? kStruck : kAbsent);
  return members;
}

// Those that must all vote, besides a quorum.
Members Model::electors_of(const State& state, int self) const {
  const Node& candidate = state.nodes[self];
  const Members members = candidate.log.members();
  if (awaits_rescue(state, self)) return {};
  bool is_any_doubted = false;
  for (int n = 0; n < options_.nodes; ++n)
    is_any_doubted |= members.has(n) && candidate.heard[n] != members[n];
  if (has(Clause::kFew) && state.recoveries > 0 && members.count() < 3 && is_any_doubted)
    return {0x111111U >> 4 * (kNodesMax - options_.nodes)};
  if (options_.origin != Origin::kMovedThenUpgraded || !has(Clause::kHolders) || candidate.floor != 0)
    return {};
  return candidate.log.members().names_anyone() ? Members{} : kVotersAfterMove;
}

int Model::next_term(const State& state, Step step) const {
  int term = state.nodes[step.node].term;
  for (int n = 0; step.variant == 1 && n < options_.nodes; ++n)
    term = std::max<int>(term, state.nodes[n].term);
  return std::max<int>(term + 1, awaits_rescue(state, step.node) ? state.rescue_term : 0);
}

// The members that result from striking out, or naming, one node or all to which that applies.
Members Model::renamed(const Node& leader, Step step) const {
  Members members = leader.log.members();
  for (int n = 0; n < options_.nodes; ++n) {
    const int heard = leader.heard[n];
    if ((step.other != n && step.other != kEveryone) || !members.has(n) || heard == kAbsent ||
        heard == members[n])
      continue;
    if (step.action == Action::kStrike) {
      members = members.with(n, kStruck);
    } else if ((members[n] == kStruck || !has(Clause::kStrike)) && has_caught_up(leader, n)) {
      members = members.with(n, heard);
    }
  }
  return members;
}

// The newest floor that the catalog can hold, or the oldest that is news to the node. Zero if there is none.
Mark Model::floor_to_learn(const State& state, Step step) const {
  const Log& log = state.committed;
  Mark found = 0;
  bool after_removal = false;
  for (int index = 1; index <= log.size(); ++index) {
    after_removal |= log.removes_at(index);
    if (!after_removal || (state.commit_points >> index & 1) == 0 ||
        log.mark_at(index) <= state.nodes[step.node].floor)
      continue;
    if (!options_.fine && log.members_at(index).has(step.node)) continue;
    found = log.mark_at(index);
    if (step.variant == 1) break;
  }
  return found;
}

bool Model::may_drop(const State& state, int n) const {
  const Node& node = state.nodes[n];
  if (node.floor == 0 || awaits_rescue(state, n) || state.committed.members_at(index_of(node.floor)).has(n))
    return false;
  return node.log.size() > 0 && (node.log.last() <= node.floor || !has(Clause::kDropGuard));
}

bool Model::allows(const State& state, Step step) const {
  const auto [action, self, other, variant] = step;
  const Node& node = state.nodes[self];
  const Members members = members_of(state, self);
  const bool has_room = node.log.size() < options_.bounds.entries;
  const bool may_change = node.leads() && has_room && node.commit >= node.last_change;
  switch (action) {
    case Action::kStand:
      return (members.has(self) || (has(Clause::kAnyone) && node.log.size() > 0)) &&
             (supports(node, node.log.last()) || awaits_rescue(state, self)) &&
             next_term(state, step) <= options_.bounds.terms;
    case Action::kAskForVote:
      return node.role == Role::kCandidate && (members.has(other) || electors_of(state, self).has(other)) &&
             node.heard[other] == kAbsent && state.nodes[other].term <= node.term;
    case Action::kWin:
      for (int n = 0; n < options_.nodes; ++n) {
        if (electors_of(state, self).has(n) && node.heard[n] == kAbsent) return false;
      }
      return node.role == Role::kCandidate && has_room && is_quorum(members, node.heard, node.emptied);
    case Action::kWrite:
      return node.leads() && has_room;
    case Action::kAppend: {
      const Node& follower = state.nodes[other];
      if (!node.leads() || self == other || follower.term > node.term) return false;
      return std::min<int>(node.match[other], follower.log.size()) < node.log.size() ||
             node.heard[other] != follower.lineage;
    }
    case Action::kCommit:
      return node.leads() && committable(node) > 0;
    case Action::kPromote:
      return may_change && members.count() < 4 && !members.has(other) && has_caught_up(node, other);
    case Action::kRemove:
      return may_change && self != other && members.has(other) &&
             members.count() > (has(Clause::kThree) ? 3 : 2);
    case Action::kStrike:
      return may_change && has(Clause::kStrike) && renamed(node, step) != members;
    case Action::kName:
      return may_change && renamed(node, step) != members;
    case Action::kLearnFloor:
      return floor_to_learn(state, step) != 0;
    case Action::kDrop:
      return may_drop(state, self);
    case Action::kDelay:
      return node.leads() && state.delayed.last() != node.log.last();
    case Action::kDeliver:
      return state.delayed.size() > 0 && !node.leads() && node.term <= term_of(state.delayed.last());
    default:
      return allows_fault(state, step);
  }
}

void Model::commit(State& state, Node& leader) const {
  const int index = committable(leader);
  if (index == 0) return;
  check_commit(state, leader, index);
  leader.commit = index;
}

void Model::drop(Node& node) const {
  node.restart();
  node.log = empty_log_;
  if (has(Clause::kKeepVote)) return;
  node.term = term_of(node.floor);
  node.vote = kVoteSpent;
}

void Model::take(State& state, Step step) const {
  const auto [action, self, other, variant] = step;
  Node& node = state.nodes[self];
  const Members members = members_of(state, self);
  const int vote = has(Clause::kVote) ? kVoteSpent : self + 1;
  switch (action) {
    case Action::kStand:
      adopt_term(node, next_term(state, step));
      node.role = Role::kCandidate;
      node.vote = vote;
      node.heard[self] = node.lineage;
      node.emptied[self] = node.is_emptied && !awaits_rescue(state, self);
      break;
    case Action::kAskForVote: {
      Node& voter = state.nodes[other];
      adopt_term(voter, node.term);
      const Mark last = node.log.last();
      const bool is_fit =
          awaits_rescue(state, other)
              ? last >= voter.log.last() && (awaits_rescue(state, self) || term_of(last) >= state.rescue_term)
              : supports(voter, last);
      if ((voter.vote != 0 && voter.vote != self + 1) || !is_fit) break;
      voter.vote = vote;
      node.heard[other] = voter.lineage;
      node.emptied[other] = voter.is_emptied && !awaits_rescue(state, other);
      break;
    }
    case Action::kWin:
      check_win(state, node);
      node.restart();
      node.role = Role::kLeader;
      node.heard[self] = node.lineage;
      write(node, self, members);
      node.last_change = node.log.size();
      break;
    case Action::kWrite:
      write(node, self, members);
      break;
    case Action::kAppend:
      node.match[other] = take_entries(state.nodes[other], other, node.log, variant == 1);
      node.heard[other] = state.nodes[other].lineage;
      node.emptied[other] = state.nodes[other].is_emptied && state.survivors[other] != node.heard[other];
      break;
    case Action::kCommit:
      commit(state, node);
      break;
    case Action::kPromote:
      write(node, self, members.with(other, node.heard[other]));
      break;
    case Action::kRemove:
      write(node, self, members.with(other, kAbsent));
      node.heard[other] = node.match[other] = 0;
      break;
    case Action::kStrike:
    case Action::kName:
      write(node, self, renamed(node, step));
      break;
    case Action::kLearnFloor:
      node.floor = floor_to_learn(state, step);
      if (has(Clause::kFloor) && has(Clause::kFloorTerm)) adopt_term(node, term_of(node.floor));
      break;
    case Action::kDrop:
      drop(node);
      break;
    case Action::kDelay:
      state.delayed = node.log;
      break;
    case Action::kDeliver:
      take_entries(node, self, state.delayed, false);
      break;
    default:
      take_fault(state, step);
  }
  for (int n = 0; n < options_.nodes; ++n) {
    if (state.survivors[n] == state.nodes[n].lineage && !awaits_rescue(state, n))
      state.nodes[n].is_emptied = false;
  }
  if (!options_.fine && node.leads()) commit(state, node);
  if (state.unmended >= 0 && is_whole(state)) allow_next_bad_disk(state);
}

}  // namespace millrace::consensus::model
