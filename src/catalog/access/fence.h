// Keeping a node with an old catalog from saving records by it.
//
// Ingest goes on while the catalog has no majority, so a write cannot ask the catalog. Instead it names the
// table's epoch under which it was parsed and authorised, and each partition logs the oldest epoch that it
// still accepts.
#pragma once

#include <deque>

#include "catalog/access/lease.h"
#include "catalog/service.h"
#include "partition/routing/router.h"

namespace millrace::catalog {

// The state after a change from the catalog's log. A table's epoch rises if writes to it could mean something
// else than before, if a user loses a right on it or on one of its views, or if one of those is replaced,
// renamed or dropped.
Result<State> replayed(const State& before, Bytes logged_change);

// Also true if the change only repeats a REVOKE, whose first try may not have been seen through.
bool may_take_a_right(const State& before, const State& after);

// Returns once no partition can save a write that was parsed or authorised under `before` and would not be
// under `after`, and no record can be deleted by the retention of `before`. Fails with kUnavailable if a
// group that this needs has no majority; it gets there by itself when it has.
Task<Result<>> await_fences(partition::Router& router, std::shared_ptr<const State> before,
                            std::shared_ptr<const State> after);

// To all nodes, from the one that has seen through the removal of these names between two versions.
struct Removed {
  static constexpr std::string_view kName = "catalog.removed";

  uint64_t after = 0;
  uint64_t through = 0;
  std::set<Name> names;
};

// Those that no longer stand for the same table, materialized view or user.
Removed removed_between(const State& before, const State& after);

// A drop or a rename that is repeated finds its name gone, yet has to wait as its first try did. So each node
// remembers for a while which names it has seen go, and which fences went with them.
class Removals {
 public:
  explicit Removals(partition::Router& router) : router_(router) {}

  // Call it with each state that the node passes to.
  void note(const State& before, const State& after);
  // As await_fences(), for all that took away one of these names. If one is a user's, it outlasts the leases
  // too.
  Task<Result<>> await(std::set<Name> names, std::shared_ptr<const State> state, Lease& lease);
  bool remembers(const Name& name) const;
  // Only once the node has come as far.
  void forget(const Removed& removed);

 private:
  struct Removal {
    uint64_t after = 0;
    uint64_t version = 0;
    Instant forgotten_at;
    std::set<Name> names;
    std::vector<partition::TablePtr> dropped;
    std::set<partition::TableId> fenced;
  };

  partition::Router& router_;
  std::deque<Removal> removals_;
};

}  // namespace millrace::catalog
