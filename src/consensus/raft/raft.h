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

  // The log is unreadable from `index`. The replica gives that part up, and takes a new lineage.
  void lose_from(LogIndex index);
  void carry_on_with(std::vector<Address> survivors);
  // Even while another leads. Without its log, it goes on from where the machine stands.
  void carry_on_alone(bool keep_log);
  // Empties the log if it has diverged(), and returns whether it had.
  bool discard_if_diverged();
  // One that is not among them diverges if it may_have_been_given_up_in() the `last_loss`.
  void set_voters(std::vector<Address> voters, Term last_loss = 0);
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
  Term last_logged_loss() const { return log_.last_loss(); }
  // Every member has synced the log through here.
  LogIndex replicated() const { return leadership_ ? leadership_->replicated() : replicated_; }
  Lineage lineage() const { return options_.node_lineage + log_.ballot().lapse; }
  // Whether its log is too old to lead from, by what the catalog says of the group's moves.
  bool is_behind_floor() const { return !meets_floor(log_.last()); }
  // It holds committed entries that its leader lacks. It keeps them, and takes no further part.
  bool diverged() const { return diverged_; }
  // Whether it holds commands that the group may have gone on without, at the loss in that term.
  bool may_have_been_given_up_in(Term loss) const;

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
  bool would_undo_recovery(const Address& candidate, EntryId last) const;
  void stand_soon();
  void stand(Candidacy candidacy);
  void canvass(Candidacy candidacy);
  void withdraw();
  bool is_saving_vote() const { return !log_.ballot().vote.empty() && !log_.state_synced(); }
  void await_count();
  void tally(const Address& voter, Lineage lineage);
  void win();
  Duration election_patience();

  // steering.cpp: what a leader decides for itself.
  void steer();
  bool may_change_members() const { return log_.last_membership_index() <= log_.commit(); }
  void resign(const Address& successor);
  bool change_members(const std::optional<Membership>& next);
  std::optional<Membership> renamed_members() const;
  std::optional<Membership> moved_members() const;
  void find_better_leader();

  // losses.cpp
  void take_new_lineage();
  void take_back(const Address& voter);
  bool doubts_most_logs() const;
  bool has_lost_most_logs() const;
  Term term_past_all_lost();
  bool contradicts_committed(EntryId id) const;
  bool was_given_up_for(const Entry& entry, LogIndex index) const;
  bool was_given_up_before(const Base& base) const;
  bool turns_away(const Address& leader, Term last_loss);
  bool yields_to(const Address& from, Term loss);
  void diverge();

  Surroundings& world_;
  GroupLog& log_;
  Options options_;
  std::vector<Address> wanted_voters_;
  std::vector<Address> holders_;              // See GroupOptions.
  std::optional<Membership> forced_members_;  // After an accepted loss, until there is a leader.
  Instant forced_at_;
  bool diverged_ = false;
  Term superseded_in_ = 0;  // The last loss of the leader that last found it diverged.
  Instant superseded_at_;

  std::optional<Address> leader_;
  Instant leader_heard_at_;
  Stamp stamp_;
  LogIndex matched_ = 0;  // The log is known to agree with this term's leader through here.
  Term leader_loss_ = 0;  // The last in the leader's log.
  LogIndex agreed_ = 0;   // How far it last agreed with a leader, and that one's last loss.
  Term agreed_loss_ = 0;
  LogIndex acknowledged_ = 0;
  LogIndex replicated_ = 0;
  LogIndex leader_commit_ = 0;
  LogIndex leader_membership_ = 0;
  std::optional<uint64_t> needed_bytes_;
  bool reply_due_ = false;

  Candidacy candidacy_ = Candidacy::kNone;
  std::optional<Bid> bid_;
  Lineages supporters_;
  std::set<Address> empty_supporters_;  // In the last trial.
  bool stands_in_doubt_ = false;
  bool stands_after_loss_ = false;  // One that no operator has accepted.
  std::vector<Address> awaited_holders_;
  Instant stood_at_;
  Instant stand_at_;
  Instant wait_until_;  // An election is under way, and another would only disturb it.
  unsigned elections_failed_ = 0;

  std::optional<Leadership> leadership_;
  Instant majority_at_;
  Instant elected_at_;
};

}  // namespace millrace::consensus
