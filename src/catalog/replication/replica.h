// One replica of the catalog's Raft group.
#pragma once

#include "catalog/replication/announcer.h"
#include "catalog/replication/copy.h"
#include "catalog/replication/parcels.h"
#include "catalog/replication/stale_requests.h"
#include "consensus/small_group.h"

namespace millrace::catalog {

// Passes all that it applies to the node's copy. While it leads, it also sends that to every other node.
class CatalogReplica : private consensus::SmallMachine {
 public:
  static constexpr consensus::GroupId kGroup{kKeepers, 0};
  using Verdict = Result<std::optional<Error>>;

  // What only the layers above can do, since it takes reading the views' plans.
  struct Rules {
    std::function<State(State)> upgrade;  // Converts a state that another program has left.
    // Throws if a transaction has made something invalid.
    std::function<void(const State& before, const State& after)> check_validity;
  };

  CatalogReplica(Rpc& rpc, consensus::Host& groups, Copy& copy, Announcer& announcer, Rules rules,
                 const State& state);

  // As partition::must_hold().
  static bool must_hold(consensus::Host& groups, const State& state, const Address& self);
  // Deletes what a former keeper has stored.
  static void erase(consensus::Host& groups);

  consensus::Group& group() const { return group_.group(); }
  bool leading() const { return group().leading() && is_current() && has_resumed() && is_upgraded(); }

  // Returns the refusal of the change, if there is one. Fails if this replica does not lead.
  Task<Verdict> propose(Proposal proposal, Address origin);
  // Whether the log may yet commit a proposal whose sender has been told that it is in doubt.
  bool has_overdue_proposal() const;
  // A node has had changes that the catalog went on without, in `term`.
  void hear_of_loss(consensus::Term term);

 private:
  struct Stored {
    StatePtr state;                                                  // Null until the first command.
    std::deque<std::pair<uint64_t, std::optional<Error>>> outcomes;  // Of the latest proposals, by id.
    Since<6> since_6;
    std::vector<Bytes> pieces;  // Of the change that is being logged.
  };

  // Every replica learns its origin, so that a new leader does not take it for another node's second try.
  struct Proposed {
    uint64_t id = 0;
    Address origin;
    Bytes change;
  };

  // A large change is logged in pieces, one after the other, since heartbeats wait behind an entry on a link.
  // The last one makes it. The first drops what is left of an earlier change, and may do just that.
  struct Piece {
    uint64_t id = 0;
    uint32_t index = 0;
    uint32_t count = 0;
    Bytes bytes;
    Address origin;
  };

  // A proposal that this leader has logged and not yet applied.
  struct Pending {
    explicit Pending(Instant expires_at) : expiry(expires_at) {}
    Pending(const Pending&) = delete;
    ~Pending();  // Fails those who still wait.

    void answer(const Verdict& verdict) const;

    Instant expiry;
    Address origin;
    bool is_statement = false;
    std::optional<uint64_t> judged_at;  // As in Proposal, for a statement.
    std::vector<Future<Verdict>> waiters;
  };

  // The first state is logged too, so that the log alone can rebuild a replica. Before layout 6 a proposal
  // was only its id and its change.
  using Command = std::variant<StatePtr, std::pair<uint64_t, Bytes>, Resumption, Precaution, Piece, Proposed>;

  Bytes apply(consensus::LogIndex index, Bytes command) override;
  void apply_piece(Piece piece);
  void apply_proposal(const Proposed& proposed);
  std::optional<Error> apply_once(const Proposed& proposed);
  Result<State> if_valid(const Bytes& change) const;
  bool is_stale(std::optional<uint64_t> judged_at, const Address& origin) const;
  const std::optional<Error>* outcome_of(uint64_t id) const;
  Bytes save() const override { return to_stored(stored_); }
  void load(Bytes saved) override;
  void on_leading(bool leading) override;

  bool is_current() const { return stored_.state && stored_.state->version >= copy_.newest()->version; }
  bool is_upgraded() const { return !stored_.state->needs_conversion(); }
  // The term of a loss that the state does not allow for yet.
  std::optional<consensus::Term> pending_loss() const;
  bool has_resumed() const { return !pending_loss() && !Precaution::is_due(*stored_.state, group().term()); }
  Task<> log_large_changes();
  Task<> log_in_pieces(uint64_t id, Bytes change);
  Task<> gather_copies();
  Task<> catch_up();
  Task<> upgrade();
  Task<> lead();

  Rpc& rpc_;
  Copy& copy_;
  Announcer& announcer_;
  Rules rules_;
  Stored stored_;
  LastStatements last_statements_;
  consensus::Term proven_loss_ = 0;
  std::map<uint64_t, Pending> pending_;                   // By id.
  std::deque<std::pair<uint64_t, Bytes>> large_changes_;  // Pending, and not begun.
  PieceSize piece_size_;
  Instant piece_size_until_;
  Signal large_change_came_{rpc_.runtime()};
  consensus::SmallGroup group_;
  TaskScope leading_;
};

}  // namespace millrace::catalog
