// The rule of docs/internals/replication.md, as steps that can be taken in any order.
//
// A node that is down or cut off is one that takes no step. A request and its answer are one step, and what
// is done with the answers is a later one. Any node that a leader feeds is a learner, and a leader may make
// any single change, so every placement that a catalog could ask for is covered.
#pragma once

#include <vector>

#include "consensus/tests/model/state.h"

namespace millrace::consensus::model {

enum class Clause : uint8_t {
  kNone,
  kLineage,    // A voter is recognised by its lineage.
  kVote,       // A vote is cast once, and not again for the same node.
  kAll,        // All voters together are a quorum.
  kThree,      // There are never fewer than three voters.
  kAnyone,     // A replica may stand though it is no voter.
  kStrike,     // A lineage is struck out before another is named.
  kFloor,      // No log behind the floor is stood with, or voted for.
  kFloorTerm,  // The floor bounds the term too.
  kDropGuard,  // A replica whose log is past the floor is not dropped.
  kKeepVote,   // A dropped replica keeps its term and vote.
  kRelearn,    // A bad disk is mended only once it has the floor again.
  kExpiry,     // What a bad disk answered has expired by the time that the next is allowed.
  kHolders,  // Until a group that moved without a floor has one, or names a voter, all its holders must vote.
  kEmptied,  // All voters are no quorum if most are on disks that the group has not taken in.
  kIncarnation,  // A node that was given up returns only empty.
  kFew,          // Fewer than three voters need the votes of all holders, unless they are recognised.
  kPlanLineage   // A rescue holds only under the lineage that took its plan.
};

enum class Origin : uint8_t {
  kNew,
  kUpgraded,          // Every voter is struck out.
  kMovedThenUpgraded  // From A, B and C to C, D and E, without a floor. C has missed it.
};

inline constexpr Members kVotersAfterMove{0x11100};

// Of a whole history.
struct Bounds {
  int terms = 2;
  int entries = 3;
  int reboots = 0;
  int bad_disks = 1;
  int copies = 1;  // Of a disk, or machines that are left.
  int losses = 0;  // Of two disks at once.
  int recoveries = 0;
};

struct Options {
  int nodes = 3;
  Bounds bounds;
  Origin origin = Origin::kNew;
  Clause without = Clause::kNone;
  // Adds partial appends, a delayed append, late commits, crashes, and floors that voters learn.
  bool fine = false;
  bool must_heal = false;  // With all nodes up, some node must be able to win and make the group whole.
};

enum class Action : uint8_t {
  kStand,
  kAskForVote,
  kWin,
  kWrite,
  kAppend,
  kCommit,
  kPromote,
  kRemove,
  kStrike,
  kName,
  kLearnFloor,
  kDrop,
  kDelay,
  kDeliver,
  kCrash,
  kReboot,
  kCopyDisk,
  kLeaveMachine,
  kEmptyDisk,
  kOldDisk,
  kOldMachine,
  kEmptyTwoDisks,
  kRecover  // On one node, two or all. The rest are given up.
};

inline constexpr int kEveryone = kNodesMax;

struct Step {
  Action action;
  int node = 0;
  int other = 0;
  int variant = 0;  // To stand above every term, append one entry or learn the oldest floor; or which copy.
};

using Trace = std::vector<Step>;

class Model {
 public:
  explicit Model(Options options);

  const Options& options() const { return options_; }
  bool has(Clause clause) const { return options_.without != clause; }
  Trace all_steps() const;
  State first_state() const;

  // rule.cpp
  bool allows(const State& state, Step step) const;
  void take(State& state, Step step) const;
  // Takes the step if it is allowed and nothing has failed, and returns whether it did.
  bool attempt(State& state, Step step) const;

  // checks.cpp. Null if all is well.
  const char* failure_of(const State& state) const;

 private:
  // rule.cpp
  bool is_quorum(Members members, const PerNode& heard, const PerNode& emptied) const;
  int committable(const Node& leader) const;
  bool supports(const Node& voter, Mark candidate) const;
  bool awaits_rescue(const State& state, int node) const;
  Members members_of(const State& state, int node) const;
  Members electors_of(const State& state, int candidate) const;
  int next_term(const State& state, Step step) const;
  Members renamed(const Node& leader, Step step) const;
  Mark floor_to_learn(const State& state, Step step) const;
  bool may_drop(const State& state, int node) const;
  void drop(Node& node) const;
  void commit(State& state, Node& leader) const;

  // faults.cpp
  bool allows_fault(const State& state, Step step) const;
  void take_fault(State& state, Step step) const;
  void start_unvouched(State& state, int node) const;
  void empty_disk(State& state, int node) const;
  void recover(State& state, Step step) const;
  void allow_next_bad_disk(State& state) const;

  // checks.cpp
  static void check_win(State& state, const Node& winner);
  static void check_commit(State& state, const Node& leader, int index);
  bool is_whole(const State& state) const;
  bool could_read_stale(const State& state) const;
  bool can_heal(const State& state) const;

  Options options_;
  Log empty_log_;
};

}  // namespace millrace::consensus::model
