// Elections. Each begins with a trial, which a replica that has a leader refuses, so one replica's bad link
// or slow loop deposes nobody.
#include "consensus/raft/raft.h"

namespace millrace::consensus {
namespace {

// Voters stand in the order of their preference, this far apart, so votes are seldom split.
constexpr Duration kStagger = 25ms;
constexpr Duration kTrialInterval = 100ms;
// An election takes two syncs in a row. The wait for it doubles with each failure, for the sake of slow
// disks.
constexpr Duration kElectionPatience = 150ms;
constexpr unsigned kDoublingsMax = 4;
constexpr Duration kUnfitDelay = 1s;

Duration up_to(Duration limit, uint64_t random) { return Duration(random % limit.count()); }

}  // namespace

void Raft::adopt_term(Term term) {
  log_.set_ballot({.term = term, .standing = log_.ballot().standing});
  matched_ = acknowledged_ = 0;
  stamp_ = {};
  lose_leader();
}

void Raft::lose_leader() {
  leadership_.reset();
  leader_.reset();
  candidacy_ = Candidacy::kNone;
  stand_at_ = Instant::max();
  stand_soon();
}

bool Raft::may_stand() const { return !recovery_ && members().votes(world_.self()); }

bool Raft::may_support(EntryId candidate) const {
  return informed() && candidate >= log_.last() && (!recovery_ || candidate >= *recovery_->floor());
}

void Raft::stand_soon() {
  Duration delay = up_to(kStagger / 5, world_.random());
  for (const Address& voter : members().voters) {
    if (voter == world_.self()) break;
    if (world_.hears(voter)) delay += kStagger;
  }
  if (world_.fitness() == Fitness::kUnfit) delay += kUnfitDelay;
  const Instant soon = world_.now() + delay;
  stand_at_ = stand_at_ == Instant{} ? soon : std::min(stand_at_, soon);
}

Duration Raft::election_patience() {
  const Duration patience = kElectionPatience * (1 << std::min(elections_failed_++, kDoublingsMax));
  return patience + up_to(patience, world_.random());
}

void Raft::stand(Candidacy candidacy) {
  stand_at_ = world_.now() + kTrialInterval + up_to(kTrialInterval, world_.random());
  if (!has_majority()) return;
  if (candidacy == Candidacy::kReal) {
    world_.count("raft_elections_total");
    adopt_term(term() + 1);
    log_.set_ballot({term(), world_.self(), log_.ballot().standing});
    wait_until_ = world_.now() + election_patience();
  }
  candidacy_ = candidacy;
  supporters_.clear();
  for (const Address& voter : members().voters) {
    if (voter != world_.self()) world_.send(voter, VoteRequest{log_.last(), candidacy == Candidacy::kTrial});
  }
  tally(world_.self());
}

void Raft::handle(const Address& from, VoteRequest& request) {
  if (request.trial && leader_ == from) lose_leader();
  if (leader_) {
    if (leadership_) leadership_->poke(from);
    return;
  }
  if (!may_support(request.last)) {
    stand_soon();
    return;
  }
  if (request.trial) {
    // Yield to this candidate for a while, unless both stand at once and this one has the better claim.
    if (candidacy_ == Candidacy::kTrial && request.last == log_.last() && world_.self() < from) return;
    if (candidacy_ == Candidacy::kTrial) candidacy_ = Candidacy::kNone;
    stand_at_ = world_.now() + kTrialInterval + up_to(kTrialInterval, world_.random());
    world_.send(from, VoteGrant{term() + 1, true});
    return;
  }
  if (!log_.ballot().vote.empty() && log_.ballot().vote != from) return;
  log_.set_ballot({term(), from, log_.ballot().standing});
  candidacy_ = Candidacy::kNone;
  wait_until_ = world_.now() + election_patience();
  world_.send(from, VoteGrant{term(), false});
}

void Raft::handle(const Address& from, VoteGrant& grant) {
  const bool trial = candidacy_ == Candidacy::kTrial;
  if (candidacy_ != Candidacy::kNone && grant.trial == trial && grant.for_term == term() + (trial ? 1 : 0)) {
    tally(from);
  }
}

void Raft::tally(const Address& voter) {
  if (members().votes(voter)) supporters_.insert(voter);
  if (supporters_.size() < majority_of(members().voters.size())) return;
  if (candidacy_ == Candidacy::kTrial) {
    stand(Candidacy::kReal);
    return;
  }
  world_.count("raft_elections_won_total");
  if (world_.applied() > log_.last_index()) {
    // Only after an accepted loss: the machine has commands that no log has. Followers get them by snapshot.
    world_.count("raft_divergences_total");
    log_.reset({{term(), world_.applied()}, world_.applied(), members()});
  }
  leadership_.emplace(world_, log_, Membership(members()));
  leader_ = world_.self();
  majority_at_ = world_.now();
  candidacy_ = Candidacy::kNone;
  elections_failed_ = 0;
  wait_until_ = {};
  forced_members_.reset();
}

}  // namespace millrace::consensus
