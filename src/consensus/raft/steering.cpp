// What a leader decides for itself: when to step down, to whom, and how the membership moves toward the
// wanted one.
#include "consensus/raft/raft.h"

namespace millrace::consensus {
namespace {

// Long enough for a broken link to be made again.
constexpr Duration kMinorityPatience = 250ms;
// The preferred leader must have been ready this long, so that a flapping node does not drag leadership with
// it.
constexpr Duration kHandBackDelay = 2s;

}  // namespace

void Raft::steer() {
  // One that may rest keeps its majority until its next tick, however late that comes.
  majority_at_ = std::min(majority_at_, world_.now());
  if (leadership_->reaches_quorum()) {
    majority_at_ = may_rest_ ? Instant::max() : world_.now();
  } else if (world_.now() - majority_at_ > kMinorityPatience) {
    world_.count("raft_majorities_lost_total");
    resign({});
    return;
  }
  // One change at a time, and none before an entry of this term is committed. That entry is a membership too.
  const std::optional<Membership> next = may_change_members() ? moved_members() : std::nullopt;
  if (next && world_.confirm_wanted_voters(elected_at_) && change_members(next)) return;
  find_better_leader();
}

bool Raft::change_members(const std::optional<Membership>& next) {
  if (!next) return false;
  world_.count("raft_membership_changes_total");
  leadership_->change_members(*next);
  return true;
}

// Changing a lineage is like replacing a voter, so it takes two steps. In one, a deposed leader could name a
// replica that has forgotten the deposing, and commit with it.
std::optional<Membership> Raft::renamed_members() const {
  const Membership& present = members();
  std::optional<Membership> next;
  const auto edit = [&]() -> Lineages& { return (next ? *next : next.emplace(present)).lineages; };
  for (const Address& voter : present.voters) {
    const Lineage named = present.lineage_of(voter);
    if (named != kNoLineage && named != leadership_->lineage_of(voter)) edit().erase(voter);
  }
  if (next) return next;
  for (const Address& voter : present.voters) {
    if (!present.lineages.contains(voter) && leadership_->has_caught_up(voter))
      edit()[voter] = leadership_->lineage_of(voter);
  }
  return next;
}

void Raft::resign(const Address& successor) {
  for (const Address& voter : members().voters) {
    if (voter != world_.self()) world_.send(voter, Resign{successor});
  }
  lose_leader();
  if (!successor.empty()) return await_successor(successor);
  wait_until_ = world_.now() + election_patience();
}

// The successor has been sent every entry ahead of this message, so the old leader need not linger.
bool Raft::hand_over(const Address& successor) {
  if (!leadership_ || !members().votes(successor) || !leadership_->can_succeed(successor)) return false;
  world_.count("raft_handovers_total");
  resign(successor);
  return true;
}

std::optional<Membership> Raft::moved_members() const {
  if (!members().votes(world_.self())) return {};
  if (wanted_voters_.empty() || (members().voters == wanted_voters_ && members().learners.empty())) return {};
  Membership wanted{.voters = wanted_voters_};
  Membership next = members();
  if (std::erase_if(next.learners, [&](const Address& learner) { return !wanted.votes(learner); }) > 0)
    return next;

  for (const Address& node : wanted.voters) {
    if (next.votes(node)) continue;
    if (!next.includes(node)) {
      next.learners.push_back(node);
      return next;
    }
    if (!leadership_->ready_since(node) || !leadership_->has_caught_up(node)) continue;
    std::erase(next.learners, node);
    next.voters.push_back(node);
    next.lineages[node] = leadership_->lineage_of(node);
    return next;
  }
  if (!next.learners.empty()) return {};
  if (next.voters.size() == wanted.voters.size()) {
    next.voters = wanted.voters;
    return next;
  }
  if (next.voters.size() <= kVotersMin) return {};

  // A leader never removes itself: it hands over, and its successor does that.
  for (const Address& node : members().voters) {
    if (wanted.votes(node) || node == world_.self() || !leadership_->reaches_quorum(node)) continue;
    std::erase(next.voters, node);
    next.lineages.erase(node);
    next.last_removal = {term(), log_.last_index() + 1};
    return next;
  }
  return {};
}

bool Raft::has_nowhere_to_steer() const {
  const std::vector<Address>& voters = members().voters;
  const auto is_up = [&](const Address& voter) { return voter == world_.self() || world_.hears(voter); };
  return (wanted_voters_.empty() || voters == wanted_voters_) && members().learners.empty() &&
         *std::ranges::find_if(voters, is_up) == world_.self() && leadership_->reaches_quorum();
}

void Raft::find_better_leader() {
  const bool votes = members().votes(world_.self());
  const std::vector<Address>& preference =
      wanted_voters_.empty() || !votes ? members().voters : wanted_voters_;
  const bool unfit = world_.fitness() == Fitness::kUnfit || !votes;
  const bool unwanted = std::ranges::count(preference, world_.self()) == 0 && members().learners.empty();
  for (const Address& voter : preference) {
    if (const std::optional<Instant> since = leadership_->ready_since(voter)) {
      // Proposals in flight would end with an unknown outcome, so first wait for a moment without any.
      const Duration delay = log_.commit() == log_.last_index() ? kHandBackDelay : 2 * kHandBackDelay;
      const bool is_due = world_.now() - *since >= delay && (unwanted || !leadership_->is_slow(voter));
      if ((unfit || is_due) && hand_over(Address(voter))) return;
    }
    if (!unfit && !unwanted) return;
  }
}

}  // namespace millrace::consensus
