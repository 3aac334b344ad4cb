// The Raft core for one replica. It takes events, changes a GroupLog in memory, and queues messages. It does
// no I/O. After a batch of events, call flush().
#pragma once

#include <set>

#include "consensus/raft/leadership.h"

namespace millrace::consensus {

class Raft {
 public:
  struct Options {
    Lineage node_lineage = kNoLineage;
    Membership first_members;  // In force while the log is empty.
    bool prompt_commits = false;
    bool predates_disk = false;  // See Host::set_first_table().
  };

  Raft(Surroundings& world, GroupLog& log, Options options);

  void on_message(const Address& from, Message message);
  void on_peer_lost(const Address& peer);
  void on_peer_found(const Address& peer);
  void on_peer_restarted(const Address& peer);
  void tick();
  // When tick() is next needed, if that is sooner than its usual 100 ms.
  std::optional<Instant> deadline() const;
  void flush();
  // As in Group.
  void set_may_rest(bool may_rest);
  // Whether tick() is needed only every kRestingTickInterval, until the next event.
  bool is_resting() const;

  // The log is unreadable from `index`. The replica gives that part up, and takes a new lineage.
  void lose_from(LogIndex index);
  // The node may have gone back in time, and has taken this lineage in place of its last.
  void renew(Lineage node_lineage);
  // The node has turned out to have forgotten nothing that it did under this earlier lineage.
  void resume(Lineage node_lineage);
  // Null takes it back.
  void set_rescue(const Rescue* rescue);
  // Gives up the log, so that a rescue goes on from where the machine stands.
  void fall_back_on_machine();
  // While it is stopped, it neither leads, follows nor votes, and its log stays as it is.
  void set_stopped(bool stopped);
  void set_voters(std::vector<Address> voters) { wanted_voters_ = std::move(voters); }
  void set_holders(std::vector<Address> holders) { holders_ = std::move(holders); }
  const std::vector<Address>& wanted_voters() const { return wanted_voters_; }
  // Steps down in favour of `successor`, if that can take over.
  bool hand_over(const Address& successor);

  // Null unless this replica leads.
  Leadership* leadership() { return leadership_ ? &*leadership_ : nullptr; }
  const Leadership* leadership() const { return leadership_ ? &*leadership_ : nullptr; }
  const std::optional<Address>& leader() const { return leader_; }
  Term term() const { return log_.ballot().term; }
  // The membership in force, which may not be committed yet.
  const Membership& members() const;
  bool has_majority() const;
  LogIndex leader_commit() const { return leader_commit_; }
  // Every member has synced the log through here.
  LogIndex replicated() const { return leadership_ ? leadership_->replicated() : replicated_; }
  Lineage lineage() const { return options_.node_lineage + log_.ballot().lapse; }
  // Whether its log is too old to lead from, by what the catalog says of the group's moves.
  bool is_behind_floor() const { return !meets_floor(log_.last()); }
  // Whether its disk is younger than the group, which has yet to take it in. If it votes, it has then lost
  // whatever it had logged. A founder that has merely logged nothing does not count.
  bool is_emptied() const { return awaits_admission() && !rescue_; }
  bool awaits_rescue() const {
    return rescue_ && std::max(log_.last_loss(), log_.ballot().floor.term) < rescue_->term;
  }
  bool takes_part() const { return !stopped_ && !(awaits_rescue() && rescue_->is_held); }

 private:
  enum class Candidacy : uint8_t { kNone, kTrial, kReal };

  // This process's bid for the present term. It outlasts the candidacy, since a slow disk's vote may too.
  struct Bid {
    Lineages votes;  // Of any age.
    uint32_t round = 0;
  };

  // raft.cpp: following.
  void handle(const Address& from, Append& append);
  void handle(const Address& from, Rebase& rebase);
  void handle(const Address& from, AppendReply& reply);
  void handle(const Address& from, Resign& resign);
  void handle(const Address& from, Hello& hello);
  void adopt_floor_term();
  void follow(const Address& leader, Stamp stamp);
  void note_match(LogIndex index);
  bool refuses_entries() const;
  bool accept(Append& append);
  LogIndex agreement_hint(LogIndex mismatch) const;
  void reply(bool accepted, LogIndex index);

  // election.cpp
  void handle(const Address& from, VoteRequest& request);
  void handle(const Address& from, VoteGrant& grant);
  void adopt_term(Term term);
  void lose_leader();
  bool meets_floor(EntryId candidate) const;
  std::optional<std::vector<Address>> holders_to_ask() const;
  bool may_stand() const;
  bool may_support(const VoteRequest& request) const;
  bool precedes(const Address& other) const;
  void stand_soon();
  void stand(Candidacy candidacy);
  void canvass(Candidacy candidacy);
  void withdraw();
  bool is_saving_vote() const { return !log_.ballot().vote.empty() && !log_.state_synced(); }
  void await_count();
  void tally(const Address& voter, Lineage lineage, bool is_emptied);
  void win();
  Duration election_patience();
  void await_successor(const Address& successor);
  void note_leader(const Address& leader);

  // steering.cpp: what a leader decides for itself.
  void steer();
  bool may_change_members() const { return log_.last_membership_index() <= log_.commit(); }
  void resign(const Address& successor);
  bool change_members(const std::optional<Membership>& next);
  std::optional<Membership> renamed_members() const;
  std::optional<Membership> moved_members() const;
  void find_better_leader();
  bool has_nowhere_to_steer() const;

  // losses.cpp
  void take_new_lineage();
  void stand_aside();
  bool awaits_admission() const { return options_.predates_disk && !log_.ballot().was_admitted; }
  void note_admission();
  bool doubts_most_logs() const;
  Term term_past_all_lost();
  bool would_undo_rescue(const VoteRequest& request) const;
  void yield_to_rescue();
  Membership log_loss();
  void outrun_log(const Membership& members);
  bool contradicts_committed(EntryId id) const;
  void diverge();

  Surroundings& world_;
  GroupLog& log_;
  Options options_;
  std::vector<Address> wanted_voters_;
  std::vector<Address> holders_;  // See GroupOptions.
  std::optional<Rescue> rescue_;
  Membership rescue_members_;
  bool stopped_ = false;
  bool may_rest_ = false;
  bool leader_rests_ = false;

  std::optional<Address> leader_;
  Instant leader_heard_at_;
  Stamp stamp_;
  LogIndex matched_ = 0;  // The log is known to agree with this term's leader through here.
  LogIndex acknowledged_ = 0;
  LogIndex replicated_ = 0;
  LogIndex leader_commit_ = 0;
  LogIndex leader_membership_ = 0;
  std::optional<uint64_t> needed_bytes_;
  std::optional<Term> rebased_in_;
  bool reply_due_ = false;

  Candidacy candidacy_ = Candidacy::kNone;
  std::optional<Bid> bid_;
  Lineages supporters_;
  std::set<Address> emptied_supporters_;
  bool stands_in_doubt_ = false;
  bool has_claimed_turn_ = false;  // Since it last had a leader.
  std::vector<Address> awaited_holders_;
  Instant stood_at_;
  Instant stand_at_;
  Instant wait_until_;  // An election is under way, and another would only disturb it.
  unsigned elections_failed_ = 0;
  Address successor_;       // Of the latest handover, until it has led.
  unsigned handovers_ = 0;  // To it.

  std::optional<Leadership> leadership_;
  Instant majority_at_;
  Instant elected_at_;
  EntryId first_led_;  // The first entry of the last term that this process won.
};

}  // namespace millrace::consensus
