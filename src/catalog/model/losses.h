// How the catalog goes on after `recover` has given up replicas of its own group.
//
// Its last changes may then be lost, while nodes that were away still have them. So it skips the versions and
// ids that they can have used. Such a node is sent the whole state when it returns, and keeps what it holds
// beyond that as leftovers. Since no such node may ever return, each retention is in doubt until it is set
// again.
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

// The term of the latest loss, or zero. Precautions do not count.
consensus::Term last_resumption(const State& state);

// The term in which the catalog went on without some of the changes that `before` has, or zero.
consensus::Term left_behind_in(const State& before, const State& after);

// A table whose replicas this node held by a definition that the catalog has lost.
struct Leftover {
  enum class Fate : uint8_t {
    kSettled,       // The catalog has caught up with it, or dropped it.
    kLost,          // The catalog has no such table. Its replicas are kept, closed.
    kLacksChanges,  // The catalog's table lacks its last columns, or retention. The node makes those changes
                    // again.
    kDiffers,       // The catalog's table cannot hold its records. Its replicas are kept, closed.
    kSharesId,      // With another table, which only 0.3.0 and earlier allowed. Their records may be mixed.
  };

  Fate fate_in(const State& state) const;
  // The catalog's table, with the changes that it lacks.
  partition::TableDef mended(const State& state) const;
  // For people. Empty if it needs none.
  std::string describe(const State& state) const;

  partition::TablePtr table;
  bool is_lost = false;
  bool is_newer = false;  // From a later version of the catalog than was kept.
};

using Leftovers = std::map<partition::TableId, Leftover>;

// Those of `node`, once its copy has gone from `before` to `after`.
Leftovers carried_over(Leftovers leftovers, const State& before, const State& after, const Address& node);

}  // namespace millrace::catalog
