#include "catalog/model/losses.h"

#include <gmock/gmock.h>

namespace millrace::catalog {
namespace {

using Fate = Leftover::Fate;
using testing::HasSubstr;

const Address kNode = "n0:1";

State with_table(std::string name, Schema schema = {{"ts", {TypeId::kTimestamp}}}) {
  State state{.cluster = 1, .version = 2, .next_id = 2};
  state.tables[name] = std::make_shared<partition::TableDef>(partition::TableDef{
      .id = 1, .name = name, .schema = std::move(schema), .key = {0}, .partitions = {{kNode}}});
  return state;
}

State after_loss(const State& state) { return resumed(state, Resumption::after(state, 7, Timestamp(), 0)); }

TEST(Losses, NoVersionOrIdOfTheLostChangesIsUsedAgain) {
  const State lost = with_table("older");
  const State state = after_loss({.cluster = 1, .version = 1});
  EXPECT_GT(state.version, lost.version + 1'000'000);
  EXPECT_GT(state.next_id, lost.next_id + 1'000'000);
  EXPECT_EQ(carried_over({}, lost, state, kNode).at(1).fate_in(state), Fate::kLost);
}

TEST(Losses, ATableThatWasKeptOrDroppedIsNoLeftover) {
  State state = with_table("t");
  EXPECT_TRUE(carried_over({}, state, after_loss(state), kNode).empty());
  state.tables.clear();
  EXPECT_TRUE(carried_over({}, with_table("t"), after_loss(state), kNode).empty());
}

TEST(Losses, AnUpgradeComparesTheCopiesOnceAndDoubtsNoRetention) {
  State kept = with_table("newer");
  const auto table = std::make_shared<partition::TableDef>(*kept.tables.at("newer"));
  table->options.retention = 20s;
  kept.tables["newer"] = table;
  ASSERT_TRUE(Resumption::is_due_after_upgrade(kept));
  const State state = resumed(kept, Resumption::after(kept, 0, Timestamp(), 0));
  EXPECT_FALSE(Resumption::is_due_after_upgrade(state));
  EXPECT_EQ(state.tables, kept.tables);
  EXPECT_TRUE(carried_over({}, kept, state, kNode).empty());
  EXPECT_EQ(carried_over({}, with_table("older"), state, kNode).at(1).fate_in(state), Fate::kSharesId);
}

TEST(Losses, APrecautionBecomesALossOnlyThroughANodeThatWasAhead) {
  constexpr consensus::Term kTerm = 3 * consensus::kTermsSkippedInDoubt;
  State own = with_table("t");
  EXPECT_FALSE(Precaution::is_due(own, 1'000));
  ASSERT_TRUE(Precaution::is_due(own, kTerm));
  State state = resumed(own, Precaution::in(own, kTerm, Timestamp(), 0));
  EXPECT_FALSE(Precaution::is_due(state, kTerm + 1'000));
  EXPECT_EQ(state.tables, own.tables);
  EXPECT_EQ(left_behind_in(own, state), 0);

  ++own.version;
  EXPECT_EQ(left_behind_in(own, state), kTerm);
  EXPECT_TRUE(Precaution::is_all_that_followed(state, kTerm, 0));
  EXPECT_FALSE(Precaution::is_all_that_followed(state, kTerm, kTerm));
  state = resumed(state, Resumption::after(state, kTerm, Timestamp(), 0));
  EXPECT_FALSE(Precaution::is_all_that_followed(state, kTerm, 0));
}

TEST(Losses, APrecautionIsNoResumptionHoweverManyIdsItSkips) {
  for (const uint64_t random : {uint64_t{0}, UINT64_MAX}) {
    const State state = after_loss(with_table("t"));
    EXPECT_EQ(last_resumption(resumed(state, Precaution::in(state, 9, Timestamp(), random))), 7);
    EXPECT_EQ(last_resumption(resumed(state, Resumption::after(state, 9, Timestamp(), random))), 9);
  }
}

TEST(Losses, OnlyANodeThatWasAheadBringsBackALongerRetention) {
  State kept = with_table("t");
  const auto brief = std::make_shared<partition::TableDef>(*kept.tables.at("t"));
  brief->options.retention = 20s;
  kept.tables["t"] = brief;
  const State state = after_loss(kept);

  State own = with_table("t");
  own.version = kept.version - 1;
  EXPECT_TRUE(carried_over({}, own, state, kNode).empty());
  own.version = kept.version + 1;
  const Leftover leftover = carried_over({}, own, state, kNode).at(1);
  EXPECT_EQ(leftover.fate_in(state), Fate::kLacksChanges);
  EXPECT_EQ(leftover.mended(state).options.retention, std::nullopt);
}

// As 0.3.0 could leave them.
TEST(Losses, TwoTablesWithOneIdAreReportedUntilTheTableIsDropped) {
  State state = after_loss(with_table("newer"));
  const Leftovers same_shape = carried_over({}, with_table("older"), state, kNode);
  EXPECT_THAT(same_shape.at(1).describe(state), HasSubstr("took table newer for an earlier table older"));
  const Leftovers other_shape = carried_over({}, with_table("older", {{"n", {TypeId::kText}}}), state, kNode);
  EXPECT_EQ(other_shape.at(1).fate_in(state), Fate::kDiffers);

  const State before = state;
  EXPECT_EQ(carried_over(same_shape, before, state, kNode).size(), 1);
  state.tables.clear();
  EXPECT_TRUE(carried_over(same_shape, before, state, kNode).empty());
}

}  // namespace
}  // namespace millrace::catalog
