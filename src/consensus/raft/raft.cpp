#include "consensus/raft/raft.h"

#include "base/error.h"

namespace millrace::consensus {
namespace {

template <class... Bodies>
bool is(const Message& message) {
  return (std::holds_alternative<Bodies>(message.body) || ...);
}

}  // namespace

Raft::Raft(Surroundings& world, GroupLog& log, Options options)
    : world_(world), log_(log), options_(std::move(options)) {
  adopt_floor_term();
  for (const Address& voter : members().voters) {
    if (voter != world_.self()) world_.send(voter, Hello{});
  }
  stand_soon();
}

const Membership& Raft::members() const {
  if (awaits_rescue()) return rescue_members_;
  const Membership& logged = log_.members_at(log_.last_index());
  return logged.voters.empty() ? options_.first_members : logged;
}

bool Raft::has_majority() const {
  if (leadership_) return leadership_->can_commit();
  if (!takes_part()) return false;
  if (leader_) return true;
  // Only an election shows under which lineages the others answer.
  const Membership& members = this->members();
  Quorum quorum;
  for (const Address& voter : members.voters) {
    if (voter == world_.self()) {
      quorum.add({1, members.recognises(voter, lineage())});
    } else {
      quorum.add({world_.hears(voter), members.lineages.contains(voter)});
    }
  }
  return quorum.value() > 0;
}

// A leader that was deposed before the floor was laid could otherwise commit with replicas that have left.
void Raft::adopt_floor_term() {
  if (log_.ballot().floor.term > term()) adopt_term(log_.ballot().floor.term);
}

void Raft::on_message(const Address& from, Message message) {
  if (!takes_part()) return;
  adopt_floor_term();
  // A replica that was removed, and does not know it, must not depose the leader.
  const bool from_stranger = is<Hello, VoteRequest>(message) && leader_ && !members().includes(from);
  if (message.term > term() && !from_stranger) adopt_term(message.term);

  if (message.term != term() && is<Append, Rebase, AppendReply, Resign, VoteRequest>(message)) {
    if (message.term < term() && is<Append, Rebase, VoteRequest>(message)) world_.send(from, Hello{});
    return;
  }
  std::visit([&](auto& body) { handle(from, body); }, message.body);
}

void Raft::on_peer_lost(const Address& peer) {
  if (leader_ == peer) lose_leader();
}

void Raft::on_peer_found(const Address& peer) {
  if (!members().includes(peer)) return;
  Hello hello;
  handle(peer, hello);
}

void Raft::on_peer_restarted(const Address& peer) {
  if (leadership_) leadership_->forget(peer);
  on_peer_lost(peer);
}

void Raft::tick() {
  const Instant now = world_.now();
  if (leadership_) {
    leadership_->tick(may_rest_);
    steer();
  } else if (leader_) {
    const Duration silence = now - leader_heard_at_;
    if (leader_rests_ && !may_rest_ && silence > kKeepAliveInterval) world_.send(*leader_, Hello{});
    if (!world_.hears(*leader_) ||
        silence > (leader_rests_ && may_rest_ ? kRestingSilenceMax : kGroupSilenceMax))
      lose_leader();
  }
  if (!leader_ && is_saving_vote()) await_count();
  if (const auto due = deadline(); due && now >= *due) stand(Candidacy::kTrial);
}

void Raft::set_may_rest(bool may_rest) {
  // The leader has had no reason to speak so far.
  if (std::exchange(may_rest_, may_rest) && !may_rest && leader_rests_)
    leader_heard_at_ = std::max(leader_heard_at_, world_.now() - kKeepAliveInterval);
}

bool Raft::is_resting() const {
  if (!may_rest_ || !leader_ || !members().recognises(world_.self(), lineage())) return false;
  return leadership_ ? leadership_->is_resting() && has_nowhere_to_steer() : leader_rests_;
}

std::optional<Instant> Raft::deadline() const {
  // While its own vote is on its way to disk, an election has not begun.
  if (leader_ || !may_stand() || !log_.state_synced()) return std::nullopt;
  return std::max(stand_at_, wait_until_);
}

void Raft::flush() {
  adopt_floor_term();
  if (awaits_admission()) note_admission();
  if (leadership_) {
    leadership_->flush(options_.prompt_commits);
    // This does not wait for a tick, since until it is done the group survives no further failure.
    if (leadership_->has_renaming_due() && may_change_members() && change_members(renamed_members()))
      leadership_->flush(options_.prompt_commits);
  } else if (leader_ && (reply_due_ || std::min(matched_, log_.synced()) > acknowledged_)) {
    reply(true, matched_);
  }
}

void Raft::follow(const Address& leader, Stamp stamp) {
  invariant(!leadership_, "a term has one leader");
  if (awaits_rescue() && !rescue_members_.votes(world_.self())) yield_to_rescue();
  reply_due_ |= !leader_ || stamp.round != stamp_.round || stamp.attempt != stamp_.attempt;
  if (!leader_) note_leader(leader);
  leader_heard_at_ = world_.now();
  stamp_ = stamp;
  withdraw();
  elections_failed_ = 0;
  wait_until_ = {};
  stands_in_doubt_ = has_claimed_turn_ = false;
}

void Raft::handle(const Address& from, Append& append) {
  follow(from, append.stamp);
  leader_commit_ = append.commit;
  leader_rests_ = append.rests;
  leader_membership_ = append.membership;
  needed_bytes_ = append.needed_bytes;
  if (!append.entries.empty() && refuses_entries()) {
    world_.count("raft_appends_dropped_total");
    append.entries.clear();
  }
  if (!accept(append)) {
    if (leader_) reply(false, agreement_hint(append.previous.index));
    return;
  }
  note_match(append.previous.index + append.entries.size());
  log_.commit_through(std::min(append.commit, matched_));
  replicated_ = append.replicated;
  // New entries are answered when they have been synced.
  reply_due_ |= append.entries.empty();
}

void Raft::note_match(LogIndex index) { matched_ = std::max(matched_, index); }

// A new leader answers no read until its first entry is committed, and a group leaves full disks only by
// changing its members. So there is always room for the way to those.
bool Raft::refuses_entries() const {
  if (needed_bytes_ && world_.reserve_holds(*needed_bytes_)) return false;
  const bool lacks_membership = log_.last().term < term() || log_.last_index() < leader_membership_;
  return !(lacks_membership && leader_commit_ <= log_.last_index()) && world_.is_full();
}

bool Raft::accept(Append& append) {
  if (!log_.holds(append.previous)) {
    if (contradicts_committed(append.previous)) diverge();
    // The base is committed, so what lies before it agrees.
    if (stopped_ || append.previous.index >= log_.base().last.index) return false;
  }
  LogIndex index = append.previous.index;
  for (Entry& entry : append.entries) {
    ++index;
    if (index <= log_.last_index()) {
      const bool contradicts = contradicts_committed({entry.term, index});
      if (!contradicts && (index < log_.base().last.index || log_.holds({entry.term, index}))) continue;
      if (contradicts) {
        diverge();
        return false;
      }
      world_.count("raft_log_truncations_total");
      log_.truncate_from(index);
    }
    if (needed_bytes_) {
      world_.spend_reserve(entry.data.size());
      *needed_bytes_ -= std::min<uint64_t>(*needed_bytes_, entry.data.size());
    }
    log_.append(std::move(entry));
  }
  return true;
}

// Skips the whole of a conflicting term, rather than take a round trip for each of its entries.
LogIndex Raft::agreement_hint(LogIndex mismatch) const {
  if (mismatch > log_.last_index() || mismatch <= log_.commit()) return log_.last_index();
  const Term conflicting = log_.id_at(mismatch).term;
  LogIndex hint = mismatch - 1;
  while (hint > log_.commit() && log_.id_at(hint).term == conflicting) --hint;
  return hint;
}

void Raft::handle(const Address& from, Rebase& rebase) {
  follow(from, rebase.stamp);
  const EntryId last = rebase.base.last;
  if (contradicts_committed(last)) return diverge();
  if (last.index > log_.commit() && !log_.holds(last)) {
    // It costs a write, and frees nothing if the log has been restarted in this term already.
    const bool is_in_vain =
        log_.last_index() == log_.base().last.index && (log_.last().term == term() || rebased_in_ == term());
    if (is_in_vain && !rebase.is_needed && world_.is_full()) return reply(false, log_.last_index());
    world_.count("raft_rebases_total");
    log_.reset(std::move(rebase.base));
    rebased_in_ = term();
  }
  note_match(last.index);
  reply_due_ = true;
}

void Raft::reply(bool accepted, LogIndex index) {
  reply_due_ = false;
  acknowledged_ = std::min(matched_, log_.synced());
  const Fitness fitness = world_.fitness();
  world_.send(*leader_, AppendReply{stamp_, accepted, index, acknowledged_, lineage(), world_.has_state(),
                                    fitness <= Fitness::kSlow, refuses_entries(), fitness == Fitness::kSlow,
                                    world_.is_down_to_reserve(), is_emptied(), world_.pressure_percent()});
}

void Raft::handle(const Address& from, AppendReply& reply) {
  if (leadership_) leadership_->on_reply(from, reply);
}

void Raft::handle(const Address& from, Resign& resign) {
  if (leader_ != from) return;
  lose_leader();
  if (resign.successor == world_.self() && may_stand()) {
    stand(Candidacy::kReal);
  } else if (!resign.successor.empty()) {
    await_successor(resign.successor);
  }
}

void Raft::handle(const Address& from, Hello& /*hello*/) {
  if (leadership_) leadership_->poke(from);
  if (!leader_) stand_soon();
}

}  // namespace millrace::consensus
