// Seeing drops and renames through.
//
// A node that has not heard of a drop goes on saving records into the dropped table, or answering by the
// dropped view or user. A statement waits for that to end, but may fail first, and its repeat finds the name
// gone. So each such change leaves a tombstone in the catalog. Whoever has waited for all that a tombstone
// owes clears it: as a rule its own statement, and otherwise a later one or the catalog's leader.
#pragma once

#include "catalog/access/lease.h"

namespace millrace::catalog {

// Leaves one in `after` if a name no longer stands for the same table, materialized view or user.
// Deterministic.
void add_tombstone(const State& before, State& after);

// The names that a change gives to relations and users.
std::set<Name> names_given_by(const Change& change);
// A schema's name ends with a dot here, which no relation's key does.
Name name_of_schema(const std::string& schema);

class Tombstones {
 public:
  Tombstones(partition::Router& router, Service& catalog, Lease& lease)
      : router_(router), catalog_(catalog), lease_(lease) {}

  // Both return once no node goes by what the tombstones took away. They fail with kUnavailable while a group
  // that this needs has no majority.
  Task<Result<>> await_named(std::set<Name> names);
  // For a change that has been made since version `after`.
  Task<Result<>> await_left_by(const Change& change, uint64_t after);

  // Clears those that their statements have left, whenever this node `leads` the catalog. Never returns.
  Task<> sweep(std::function<bool()> leads);

 private:
  Task<Result<>> see_through(std::set<uint64_t> versions);

  partition::Router& router_;
  Service& catalog_;
  Lease& lease_;
};

}  // namespace millrace::catalog
