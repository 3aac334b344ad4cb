// What the replicas of a group say to each other. Any message may be lost.
#pragma once

#include <variant>

#include "consensus/raft/group_log.h"

namespace millrace::consensus {

// A trial (Raft's pre-vote) asks about the term after the sender's, and changes nothing.
struct VoteRequest {
  EntryId last;
  bool trial = false;
  // Only if its membership names no lineage: the nodes whose votes it will await, besides its voters'.
  std::optional<std::vector<Address>> holders;
  // Above zero, it asks for no vote but whether one still stands that the sender has received.
  uint32_t round = 0;
  bool is_rescue = false;  // The winner will log a loss.
};

// Refusals are not sent.
struct VoteGrant {
  Term for_term = 0;
  bool trial = false;
  Lineage lineage = kNoLineage;
  uint32_t round = 0;  // The request's.
  bool is_emptied = false;
};

// Echoed by the follower, to say which of the leader's messages it has seen.
struct Stamp {
  uint64_t round = 0;    // Of confirming leadership.
  uint64_t attempt = 0;  // Of finding where the logs agree.
  Instant sent_at;  // By the leader's clock. No answer to it is older, however long it waited to be read.
};

struct Append {
  Stamp stamp;
  EntryId previous;
  std::vector<Entry> entries;
  LogIndex commit = 0;
  LogIndex replicated = 0;  // Every member has synced this.
  LogIndex membership = 0;  // The leader's newest.
  // Only if no quorum has room: the size of the leader's entries after `previous`. It adds no more records.
  std::optional<uint64_t> needed_bytes;
  bool rests = false;  // The next may take kRestingKeepAliveInterval.
};

// The leader no longer has what the follower lacks. The follower restarts its log here, and its machine
// fetches a snapshot by itself.
struct Rebase {
  Stamp stamp;
  Base base;
  bool is_needed = false;  // For a quorum, so even a full follower must take it.
};

struct AppendReply {
  Stamp stamp;
  bool accepted = false;
  LogIndex index = 0;   // If accepted, the logs agree through here. Otherwise they may.
  LogIndex synced = 0;  // The part of that which is on disk.
  Lineage lineage = kNoLineage;
  bool has_state = false;  // False while it awaits a snapshot.
  bool ready = false;      // It could lead at once.
  bool full = false;       // It has no room, and drops the entries that it is sent.
  bool slow = false;       // Its last write was.
  bool down_to_reserve = false;
  bool is_emptied = false;
  uint8_t pressure_percent = 0;  // Of its node's log. See Host::log_pressure().
};

// The sender no longer leads. If it names a successor, that should stand without a trial.
struct Resign {
  Address successor;
};

// The sender has just opened the group, or wants the receiver to see its term.
struct Hello {};

struct Message {
  using Body = std::variant<VoteRequest, VoteGrant, Append, Rebase, AppendReply, Resign, Hello>;

  Term term = 0;  // The sender's.
  Body body;
};

}  // namespace millrace::consensus
