#include "catalog/model/losses.h"

#include <gmock/gmock.h>

namespace millrace::catalog {
namespace {

const Address kNode = "n0:1";

State with_table(std::string name) {
  State state{.cluster = 1, .version = 2, .next_id = 2};
  state.tables[name] = std::make_shared<partition::TableDef>(partition::TableDef{
      .id = 1, .name = name, .schema = {{"ts", {TypeId::kTimestamp}}}, .key = {0}, .partitions = {{kNode}}});
  return state;
}

State after_loss(const State& state) { return resumed(state, Resumption::after(state, 7, Timestamp(), 0)); }

TEST(Losses, NoVersionOrIdOfTheLostChangesIsUsedAgain) {
  const State lost = with_table("older");
  const State state = after_loss({.cluster = 1, .version = 1});
  EXPECT_GT(state.version, lost.version + 1'000'000);
  EXPECT_GT(state.next_id, lost.next_id + 1'000'000);
  EXPECT_EQ(left_behind_in(lost, state), 7);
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

}  // namespace
}  // namespace millrace::catalog
