// How the catalog goes on after its own group may have lost entries.
//
// Nodes that were away may still have its last changes, and clients may have seen them. So it skips the
// versions and ids that those can have used. One of them may have lengthened a retention, so each is in doubt
// until it is set again.
//
// Keepers whose disks are old look like ones that have rebooted. So the catalog skips ahead after those too,
// as a precaution, and counts a loss once a node turns out to have had a version that it skipped.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

// The first entry after a loss.
struct Resumption {
  // For the leader that is elected after the loss in `term`.
  static Resumption after(const State& state, consensus::Term term, Timestamp now, uint64_t random);

  // Whether one with no term is due. Up to 0.2.0 a loss left no record, so the nodes' copies may differ at
  // one version, and nothing else would ever compare them.
  static bool is_due_after_upgrade(const State& state) {
    return state.first_lineages.empty() && state.losses.empty();
  }

  consensus::Term term = 0;
  uint64_t version = 0;
  uint32_t skipped = 0;  // Ids, and each table's versions and epochs.
  Since<6> since_6;
  bool locks_logins = false;
};

// The first entry after an election that may have lost some, though nothing shows it. The tables stay as they
// are.
struct Precaution {
  static Precaution in(const State& state, consensus::Term term, Timestamp now, uint64_t random);

  // For the leader of `term`.
  static bool is_due(const State& state, consensus::Term term);
  // Whether one was taken in `term`, and no resumption has followed from it. `last_loss` is the group's.
  static bool is_all_that_followed(const State& state, consensus::Term term, consensus::Term last_loss);

  Resumption skip;
};

// Both are deterministic.
State resumed(State state, const Resumption& resumption);
State resumed(State state, const Precaution& precaution);

// The term in which the catalog went on without some of the changes that `before` has, or zero.
consensus::Term left_behind_in(const State& before, const State& after);

}  // namespace millrace::catalog
