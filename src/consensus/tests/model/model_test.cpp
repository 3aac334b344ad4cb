// The rule holds, and fails without any one of its clauses. The disabled tests search further, for minutes
// each:
//   consensus_test --gtest_also_run_disabled_tests --gtest_filter='Model.*'
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "consensus/tests/model/search.h"

namespace millrace::consensus::model {
namespace {

using enum Action;
enum Name : uint8_t { A, B, C, D, E };

void expect_holds(const Verdict& verdict, uint64_t explored_min) {
  EXPECT_EQ(verdict.failure, "") << verdict.story;
  EXPECT_GE(verdict.explored, explored_min);
}

TEST(Model, TheRuleHoldsInEveryStateWithABadDisk) {
  expect_holds(search(Model({.must_heal = true})), 100'000);
}

TEST(Model, TheRuleHoldsInEveryStateAfterAnUpgrade) {
  expect_holds(search(Model({.origin = Origin::kUpgraded, .must_heal = true})), 100'000);
  expect_holds(search(Model({5, {2, 6, 0, 0}, Origin::kMovedThenUpgraded, Clause::kNone, false, true})), 100);
  expect_holds(
      walk(Model({5, {8, 14, 4, 2, 2}, Origin::kMovedThenUpgraded, Clause::kNone, true, true}), 50'000),
      50'000);
}

TEST(Model, TheRuleHoldsInLongHistories) {
  expect_holds(walk(Model({.nodes = 5, .bounds = {8, 14, 4, 3, 3}, .fine = true, .must_heal = true}), 30'000),
               30'000);
}

TEST(Model, OnlyARecoveryLosesWhatWasCommittedWhenTwoDisksAreEmptied) {
  expect_holds(search(Model({.bounds = {2, 3, 0, 0, 0, 1, 1}, .must_heal = true})), 10'000);
}

TEST(Model, TheRuleHoldsInLongHistoriesWithRecoveries) {
  expect_holds(walk(Model({.bounds = {10, 14, 3, 2, 2, 1, 2}, .fine = true, .must_heal = true}), 30'000),
               30'000);
}

TEST(Model, DISABLED_TheRuleHoldsInEveryStateOfThreeTerms) {
  expect_holds(search(Model({.bounds = {3, 4, 1, 1, 1}})), 10'000'000);
}

TEST(Model, DISABLED_TheRuleHoldsInEveryStateOfAMove) {
  expect_holds(search(Model({.nodes = 4, .bounds = {2, 4, 0, 1, 1}})), 10'000'000);
}

TEST(Model, DISABLED_TheRuleHoldsInMillionsOfLongHistories) {
  expect_holds(
      walk(Model({.nodes = 6, .bounds = {12, 14, 4, 4, 4}, .fine = true, .must_heal = true}), 8'000'000),
      8'000'000);
}

TEST(Model, DISABLED_TheRuleHoldsInMillionsOfHistoriesWithRecoveries) {
  expect_holds(walk(Model({.bounds = {10, 14, 3, 2, 2, 1, 2}, .fine = true, .must_heal = true}), 2'000'000),
               2'000'000);
}

// Histories that are too deep for a quick search.
class Script {
 public:
  Script& then(std::initializer_list<Step> steps) {
    trace_.insert(trace_.end(), steps);
    return *this;
  }
  Script& feed(Name leader, std::initializer_list<Name> followers) {
    for (const Name follower : followers) then({{kAppend, leader, follower}});
    return *this;
  }
  Script& elect(Name leader, std::initializer_list<Name> voters) {
    then({{kStand, leader, 0, 1}});
    for (const Name voter : voters) then({{kAskForVote, leader, voter}});
    return then({{kWin, leader}}).feed(leader, voters);
  }
  Script& replace(Name leader, Name leaving, Name newcomer, std::initializer_list<Name> followers) {
    feed(leader, followers).then({{kPromote, leader, newcomer}}).feed(leader, followers);
    return then({{kRemove, leader, leaving}}).feed(leader, followers);
  }

  Verdict operator()(const Model& model) const { return replay(model, trace_); }

 private:
  Trace trace_;
};

Verdict some_walks(const Model& model) { return walk(model, 20'000); }

// What fails with one clause left out does not with it.
void expect_needed(Clause clause, Options options, const auto& look, std::string_view failure) {
  const Verdict with = look(Model(options));
  EXPECT_EQ(with.failure, "") << with.story;
  options.without = clause;
  const Verdict without = look(Model(options));
  EXPECT_EQ(without.failure, failure);
  fmt::print("{}  so {}\n", without.story, without.failure);
}

constexpr Bounds kOneBadDisk{4, 8, 0, 1, 1};
constexpr Bounds kSoundDisks{6, 8, 0, 0, 0};
constexpr Bounds kTwoBadDisks{6, 12, 0, 2, 1};

TEST(Model, NeedsLineages) { expect_needed(Clause::kLineage, {}, search, "two leaders win one term"); }

TEST(Model, NeedsAVoteToBeCastOnce) { expect_needed(Clause::kVote, {}, search, "two leaders win one term"); }

TEST(Model, NeedsAllVotersToBeAQuorum) {
  expect_needed(Clause::kAll, {.bounds = {2, 3, 2, 0, 0}, .must_heal = true}, search,
                "the group cannot heal");
}

TEST(Model, NeedsThreeVoters) {
  expect_needed(Clause::kThree, {4, kOneBadDisk}, some_walks, "a deposed leader can read");
}

TEST(Model, NeedsLearnersToStand) {
  expect_needed(Clause::kAnyone, {.nodes = 5, .bounds = {6, 8, 2, 1, 1}, .must_heal = true}, some_walks,
                "the group cannot heal");
}

TEST(Model, NeedsStrikingOutBeforeNaming) {
  expect_needed(Clause::kStrike, {}, search, "a deposed leader can read");
}

TEST(Model, NeedsFloors) {
  expect_needed(Clause::kFloor, {5, kSoundDisks}, some_walks, "a leader lacks a committed entry");
}

TEST(Model, NeedsTheFloorsTerm) {
  Script script;
  script.then({{kCopyDisk, B}})
      .elect(A, {B, C})
      .elect(B, {C})
      .replace(B, A, D, {C, D, E})
      .replace(B, C, E, {C, D, E});
  script.then({{kEmptyDisk, C}, {kLearnFloor, C}, {kOldDisk, B}, {kWrite, A}}).feed(A, {B, C});
  expect_needed(Clause::kFloorTerm, {5, kTwoBadDisks}, script, "a deposed leader can read");
}

TEST(Model, NeedsTheGuardOnDropping) {
  expect_needed(Clause::kDropGuard, {4, {4, 8, 0, 0, 0}}, some_walks, "a leader lacks a committed entry");
}

TEST(Model, NeedsADroppedReplicaToKeepItsTerm) {
  Script script;
  script.elect(B, {A, C}).replace(B, A, D, {A, C, D}).then({{kPromote, B, A}}).feed(B, {C, D});
  script.then({{kStand, C}, {kAskForVote, C, A}, {kAskForVote, C, D}, {kWin, C}, {kAppend, C, D}});
  script.then({{kRemove, B, C}, {kLearnFloor, A}, {kDrop, A}, {kAppend, B, A}, {kAppend, C, B}});
  expect_needed(Clause::kKeepVote, {4, kSoundDisks}, script, "a committed entry is replaced");
}

TEST(Model, NeedsARepairedNodeToLearnItsFloorsAgain) {
  Script script;
  script.then({{kCopyDisk, A}}).elect(A, {B}).replace(A, C, D, {B, D, E}).replace(A, B, E, {B, D, E});
  script.then({{kEmptyDisk, B}, {kOldDisk, A}}).elect(A, {B, C});
  expect_needed(Clause::kRelearn, {5, kTwoBadDisks}, script, "a leader lacks a committed entry");
}

TEST(Model, NeedsAnswersToExpire) {
  Script script;
  script.then({{kCopyDisk, B}}).elect(A, {B, C}).elect(B, {C}).replace(B, A, D, {C, D}).elect(D, {B, C});
  script.then({{kOldDisk, B}, {kWrite, A}, {kAppend, A, B}, {kAppend, D, B}});
  script.then({{kStrike, D, B}}).feed(D, {B, C}).then({{kName, D, B}}).feed(D, {B, C});
  script.then({{kEmptyDisk, C}, {kAppend, A, C}});
  expect_needed(Clause::kExpiry, {4, kTwoBadDisks}, script, "a committed entry is replaced");
}

TEST(Model, NeedsAllHoldersToVoteAfterAnUpgrade) {
  expect_needed(Clause::kHolders, {5, {2, 6, 0, 0}, Origin::kMovedThenUpgraded}, search,
                "a committed entry is replaced");
}

TEST(Model, NeedsToKnowEmptiedDisks) {
  expect_needed(Clause::kEmptied, {.bounds = {2, 3, 0, 0, 0, 1}}, search, "two leaders win one term");
}

TEST(Model, NeedsIncarnations) {
  Script script;
  script.elect(A, {B}).then({{kRecover, C, C}}).elect(C, {}).then({{kWrite, A}}).feed(A, {B});
  expect_needed(Clause::kIncarnation, {3, {4, 8, 0, 0, 0, 0, 1}}, script, "a committed entry is replaced");
}

// A lone survivor's disk is copied, and put back long after the group has three voters again.
Script regrown(bool is_copied_before_the_election) {
  Script script;
  script.then({{kRecover, A, A}});
  if (is_copied_before_the_election) script.then({{kCopyDisk, A}});
  script.elect(A, {}).then({{kName, A, A}});
  if (!is_copied_before_the_election) script.then({{kCopyDisk, A}});
  script.feed(A, {B}).then({{kPromote, A, B}}).feed(A, {B, C}).then({{kPromote, A, C}}).feed(A, {B, C});
  return script.then({{kOldDisk, A}}).elect(A, {});
}

TEST(Model, NeedsFewDoubtedVotersToAskAllHolders) {
  expect_needed(Clause::kFew, {3, {4, 8, 0, 1, 1, 0, 1}}, regrown(false), "a committed entry is replaced");
}

TEST(Model, NeedsAPlanToLapseWithItsLineage) {
  expect_needed(Clause::kPlanLineage, {3, {4, 8, 0, 1, 1, 0, 1}}, regrown(true),
                "a committed entry is replaced");
}

}  // namespace
}  // namespace millrace::consensus::model
