// Elections. Each begins with a trial, which a replica that has a leader refuses, so one replica's bad link
// or slow loop deposes nobody.
#include <set>

#include "base/codec.h"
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
// For a vote that has just been sent to be counted, and confirmed if it is late.
constexpr Duration kCountPatience = 300ms;
constexpr Duration kUnfitDelay = 1s;

Duration up_to(Duration limit, uint64_t random) { return Duration(random % limit.count()); }

}  // namespace

void Raft::adopt_term(Term term) {
  log_.set_term(term);
  matched_ = acknowledged_ = 0;
  stamp_ = {};
  lose_leader();
}

void Raft::lose_leader() {
  leadership_.reset();
  leader_.reset();
  withdraw();
  stand_at_ = Instant::max();
  stand_soon();
}

void Raft::withdraw() {
  candidacy_ = Candidacy::kNone;
  bid_.reset();
}

void Raft::await_count() { wait_until_ = std::max(wait_until_, world_.now() + kCountPatience); }

bool Raft::meets_floor(EntryId candidate) const {
  return awaits_rescue() || candidate >= log_.ballot().floor;
}

// A log that names a lineage was led under the present rule, so it is past every move that left no floor.
std::optional<std::vector<Address>> Raft::holders_to_ask() const {
  if (awaits_rescue() || !members().lineages.empty()) return std::nullopt;
  return holders_;
}

bool Raft::may_support(const VoteRequest& request) const {
  const auto is_asked = [&](const Address& node) { return std::ranges::count(*request.holders, node) > 0; };
  if (request.holders && !std::ranges::all_of(holders_, is_asked)) return false;
  return request.last >= log_.last() && meets_floor(request.last);
}

// Even a learner may stand: it can hold the best log, and be a voter in all the others.
bool Raft::may_stand() const {
  if (!takes_part()) return false;
  if (awaits_rescue()) return members().votes(world_.self());
  return !is_behind_floor() && (log_.last_index() > 0 || members().votes(world_.self()));
}

bool Raft::precedes(const Address& other) const {
  const std::vector<Address>& voters = members().voters;
  return std::ranges::find(voters, world_.self()) < std::ranges::find(voters, other);
}

void Raft::stand_soon() {
  Duration delay = up_to(kStagger / 5, world_.random());
  for (const Address& voter : members().voters) {
    if (voter == world_.self()) break;
    if (world_.hears(voter)) delay += kStagger;
  }
  if (world_.fitness() == Fitness::kUnfit || !members().votes(world_.self())) delay += kUnfitDelay;
  const Instant soon = world_.now() + delay;
  stand_at_ = stand_at_ == Instant{} ? soon : std::min(stand_at_, soon);
}

Duration Raft::election_patience() {
  const Duration patience = kElectionPatience * (1 << std::min(elections_failed_++, kDoublingsMax));
  return patience + up_to(patience, world_.random());
}

// A distant successor may ask for votes only after the others have elected one of themselves, who then hands
// over to it again. So each handover to it that has failed counts as an election that has.
void Raft::await_successor(const Address& successor) {
  if (std::exchange(successor_, successor) != successor) handovers_ = 0;
  elections_failed_ = std::max(elections_failed_, handovers_++);
  wait_until_ = world_.now() + election_patience();
}

void Raft::note_leader(const Address& leader) {
  leader_ = leader;
  if (leader == successor_) successor_.clear();
}

void Raft::stand(Candidacy candidacy) {
  stand_at_ = world_.now() + kTrialInterval + up_to(kTrialInterval, world_.random());
  if (!has_majority()) return;
  if (candidacy == Candidacy::kReal) {
    world_.count("raft_elections_total");
    adopt_term(awaits_rescue() || stands_in_doubt_ ? term_past_all_lost() : term() + 1);
    log_.set_vote(world_.self());
    wait_until_ = world_.now() + election_patience();
    bid_.emplace();
  }
  canvass(candidacy);
}

void Raft::canvass(Candidacy candidacy) {
  candidacy_ = candidacy;
  supporters_.clear();
  emptied_supporters_.clear();
  stood_at_ = world_.now();
  const bool trial = candidacy == Candidacy::kTrial;
  const VoteRequest request{log_.last(), trial, holders_to_ask(), trial ? 0 : bid_->round, awaits_rescue()};
  awaited_holders_ = request.holders.value_or(std::vector<Address>());
  std::set<Address> electors(members().voters.begin(), members().voters.end());
  electors.insert(awaited_holders_.begin(), awaited_holders_.end());
  if (members().voters.size() < kVotersMin) electors.insert(wanted_voters_.begin(), wanted_voters_.end());
  for (const Address& elector : electors) {
    if (request.round == 0 ? elector != world_.self() : bid_->votes.contains(elector))
      world_.send(elector, request);
  }
  tally(world_.self(), lineage(), is_emptied());
}

void Raft::handle(const Address& from, VoteRequest& request) {
  if (request.trial && leader_ == from) lose_leader();
  if (leader_) {
    if (leadership_) leadership_->poke(from);
    return;
  }
  if (!may_support(request) || would_undo_rescue(request)) {
    stand_soon();
    return;
  }
  if (request.trial) {
    // The answer would leave together with the vote, and start another election before that is counted.
    if (is_saving_vote()) return;
    // Voters notice a silence up to a tick apart, which undoes their stagger. The preferred one is the one
    // that is ready to lead, so it claims its turn, once.
    const bool is_preferred = request.last == log_.last() && precedes(from);
    if (is_preferred && deadline() && world_.now() >= wait_until_ && world_.fitness() == Fitness::kFit &&
        !std::exchange(has_claimed_turn_, true))
      return stand(Candidacy::kTrial);
    // Yield to this candidate for a while, unless both stand at once and this one has the better claim. A
    // trial that has lingered is no claim: it may never succeed, and the other may need every vote.
    const bool at_once = candidacy_ == Candidacy::kTrial && world_.now() - stood_at_ < kTrialInterval / 2;
    if (at_once && is_preferred) return;
    if (candidacy_ == Candidacy::kTrial) candidacy_ = Candidacy::kNone;
    stand_at_ = world_.now() + kTrialInterval + up_to(kTrialInterval, world_.random());
    world_.send(from, VoteGrant{term() + 1, true, lineage(), 0, is_emptied()});
    return;
  }
  if (request.round > 0) {
    if (log_.ballot().vote != from) return;
    await_count();
    return world_.send(from, VoteGrant{term(), false, lineage(), request.round, is_emptied()});
  }
  // Not even to the same node twice: it may have won this term already, and forgotten.
  if (!log_.ballot().vote.empty()) return;
  log_.set_vote(from);
  candidacy_ = Candidacy::kNone;
  wait_until_ = world_.now() + election_patience();
  world_.send(from, VoteGrant{term(), false, lineage(), 0, is_emptied()});
}

void Raft::handle(const Address& from, VoteGrant& grant) {
  if (grant.trial) {
    if (candidacy_ != Candidacy::kTrial || grant.for_term != term() + 1) return;
    return tally(from, grant.lineage, grant.is_emptied);
  }
  if (!bid_ || grant.for_term != term()) return;
  if (grant.round == 0) bid_->votes.try_emplace(from, grant.lineage);
  if (!bid_->votes.contains(from) || bid_->votes.at(from) != grant.lineage) return;
  // Votes of different ages must not be added up. One that its voter confirms, under the same lineage, is as
  // good as if it had been given just then.
  const bool is_fresh = world_.now() - stood_at_ <= kAnswerLifetime;
  if (is_fresh && candidacy_ == Candidacy::kReal && grant.round == bid_->round) {
    tally(from, grant.lineage, grant.is_emptied);
  } else if (grant.round == 0 && may_stand()) {
    world_.count("raft_late_votes_total");
    ++bid_->round;
    await_count();
    canvass(Candidacy::kReal);
  }
}

void Raft::tally(const Address& voter, Lineage lineage, bool is_emptied) {
  supporters_[voter] = lineage;
  if (is_emptied) emptied_supporters_.insert(voter);
  Quorum quorum;
  for (const Address& node : members().voters) {
    const auto vote = supporters_.find(node);
    quorum.add(vote == supporters_.end() ? Quorum::Answer{}
                                         : Quorum::Answer{1, members().recognises(node, vote->second), true,
                                                          emptied_supporters_.contains(node)});
  }
  const auto has_voted = [&](const Address& node) { return supporters_.contains(node); };
  if (quorum.value() == 0 || !std::ranges::all_of(awaited_holders_, has_voted)) return;
  // Fewer voters, as after a rescue, are no quorum merely by being all. One disk may be a copy from before
  // the group grew back, and the other a replica that has missed that.
  const auto is_recognised = [&](const Address& node) {
    return members().recognises(node, supporters_.at(node));
  };
  if (members().voters.size() < kVotersMin && !awaits_rescue() &&
      !std::ranges::all_of(members().voters, is_recognised) &&
      !std::ranges::all_of(wanted_voters_, has_voted))
    return;
  if (candidacy_ != Candidacy::kTrial) return win();
  stands_in_doubt_ = doubts_most_logs();
  stand(Candidacy::kReal);
}

void Raft::win() {
  world_.count("raft_elections_won_total");
  const Membership first = awaits_rescue() ? log_loss() : members();
  if (world_.applied() > log_.last_index()) outrun_log(first);
  stands_in_doubt_ = false;
  leadership_.emplace(world_, log_, first, lineage());
  first_led_ = log_.last();
  note_leader(world_.self());
  elected_at_ = majority_at_ = world_.now();
  withdraw();
  elections_failed_ = 0;
  wait_until_ = {};
}

}  // namespace millrace::consensus
