// Keeping a node with an old catalog from saving records by it.
//
// Ingest goes on while the catalog has no majority, so a write cannot ask the catalog. Instead it names the
// table's epoch under which it was parsed and authorised, and each partition logs the oldest epoch that it
// still accepts.
#pragma once

#include "catalog/service.h"
#include "partition/routing/router.h"

namespace millrace::catalog {

// The message of a kUnavailable begins so if the change has been committed all the same.
inline constexpr std::string_view kChangeIsMade = "the change is made";

// The state after a change from the catalog's log. A table's epoch rises if writes to it could mean something
// else than before, if a user loses a right on it or on one of its views or may see other rows of them, or if
// one of those is replaced, renamed or dropped, or a colocated dimension is dropped.
Result<State> replayed(const State& before, Bytes logged_change);

// Also true if the change only repeats a REVOKE, whose first try may not have been seen through.
bool may_take_a_right(const State& before, const State& after);

// Returns once no remaining partition can save a write that was parsed or authorised under `before` and would
// not be under `after`, and no record can be deleted by the retention of `before`. Fails with kUnavailable if
// a group that this needs has no majority; it gets there by itself when it has.
Task<Result<>> await_fences(partition::Router& router, std::shared_ptr<const State> before,
                            std::shared_ptr<const State> after);

// The same for what a tombstone of `state` owes. No partition of a dropped table can save a write then.
Task<Result<>> await_fences(partition::Router& router, const Tombstone& tombstone,
                            std::shared_ptr<const State> state);

}  // namespace millrace::catalog
