// A leader's side of replication, for one term: what each follower has, what to send it, and what is
// committed.
#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>

#include "consensus/raft/quorum.h"
#include "consensus/raft/surroundings.h"

namespace millrace::consensus {

class Leadership {
 public:
  // Logs `members` as the term's first entry. `lineage` is the leader's own.
  Leadership(Surroundings& world, GroupLog& log, const Membership& members, Lineage lineage);

  void prefetch() const;

  LogIndex first_index() const { return first_index_; }
  // Whether a quorum has synced that entry, counting those that await a snapshot. Every later leader then
  // has all before it.
  bool is_logged_by_quorum() const;
  void change_members(const Membership& members);

  void on_reply(const Address& from, const AppendReply& reply);
  // What the follower said earlier may no longer hold.
  void forget(const Address& follower);
  // Sends the follower something now.
  void poke(const Address& follower);
  void on_loaded(const Address& follower, LogIndex first, std::vector<Entry> entries);
  void tick(bool may_rest);
  // Whether every follower within hearing has all, and expects nothing soon.
  bool is_resting() const;
  // Commits what it can, and sends what is due.
  void flush(bool prompt_commits);

  // A round that no follower has seen yet. Once confirmed_round() reaches it, this was the leader at the
  // call.
  uint64_t start_round();
  uint64_t confirmed_round() const;

  // Whether the follower answers.
  bool reaches(const Address& follower) const;
  // Whether a quorum answers, of the voters other than `leaving`.
  bool reaches_quorum(std::string_view leaving = {}) const;
  // Whether it also has the state, so that its acknowledgements count.
  bool can_commit() const;
  // Whether it commits only with followers that are down to the reserves of their disks.
  bool needs_reserves() const;
  // The least among the voting followers that answer, since one of them is enough.
  uint8_t pressure_percent() const;

  // Whether some voter answers under another lineage than the one named, or is struck out and has caught up.
  bool has_renaming_due() const;
  // What the node last answered under. It may be the leader.
  Lineage lineage_of(const Address& node) const;
  // Whether it has synced the newest membership.
  bool has_caught_up(const Address& node) const;

  // Since when the follower has been fit and keeping up, and recognised if it votes.
  std::optional<Instant> ready_since(const Address& follower) const;
  bool is_slow(const Address& follower) const { return followers_.at(follower).slow; }
  // Whether it is ready and has been sent the whole log.
  bool can_succeed(const Address& follower) const;
  LogIndex replicated() const;
  // No follower that keeps up needs the entries through here again.
  LogIndex sent_through() const;

 private:
  struct Follower {
    LogIndex next = 0;
    LogIndex synced = 0;
    bool probing = false;  // Looking for where the logs agree, and sending no entries until then.
    bool loading = false;
    bool full = false;
    bool slow = false;
    bool down_to_reserve = false;
    bool is_emptied = false;
    uint8_t pressure_percent = 0;
    bool was_told_to_rest = false;  // By the last message.
    bool rests = false;             // And has answered that.
    bool due = true;
    bool votes = false;
    bool has_state = true;  // Until it says otherwise. It has acknowledged nothing yet.
    Lineage named = kNoLineage;
    Lineage lineage = kNoLineage;  // Taken to be the one named, until it answers.
    uint64_t attempt = 0;
    uint64_t round_sent = 0;
    uint64_t round_confirmed = 0;
    LogIndex commit_sent = 0;
    Instant sent_at;
    Instant heard_at;
    Instant asked_at;  // When the last message that it has answered was sent.
    std::optional<Instant> ready_since;

    bool is_recognised() const { return named != kNoLineage && lineage == named; }
    Quorum::Answer answer(uint64_t value) const { return {value, is_recognised(), has_state, is_emptied}; }
  };

  void note_recognition();
  bool may_commit_more() const;
  bool owes(const Follower& follower) const;
  bool must_skip_ahead(const Follower& full) const;
  void probe(Follower& follower, LogIndex next);
  void feed(const Address& address, Follower& follower);
  void send_append(const Address& address, Follower& follower, std::vector<Entry> entries);
  void send_rebase(const Address& address, Follower& follower);
  Stamp stamp(Follower& follower);
  // With this replica's answer in it, if it votes.
  Quorum start_quorum(uint64_t own) const;
  // The greatest value that a quorum has lately reached, where this replica has `own`.
  uint64_t quorum_value(uint64_t own, uint64_t Follower::* field) const;

  Surroundings& world_;
  GroupLog& log_;
  LogIndex first_index_;
  Lineage lineage_;
  Instant members_changed_at_;
  bool may_rest_ = false;
  bool votes_ = false;
  bool recognised_ = false;
  bool has_unrecognised_ = false;
  boost::container::flat_map<Address, Follower> followers_;
  uint64_t round_ = 0;
  uint64_t attempts_ = 0;
};

}  // namespace millrace::consensus
