#include "catalog/model/dropped_receipts.h"

#include <gtest/gtest.h>

namespace millrace::catalog {
namespace {

TEST(DroppedReceiptsTest, TheOldestMakeRoomAndAreMarkedAsIncomplete) {
  const Batch third{.rows = kDroppedReceiptsMax / 3};
  State state;
  keep_receipts(state, {.table = 1});
  for (const partition::TableId table : {2, 3})
    keep_receipts(state, {.table = table, .by_partition = {{0, third}, {1, third}}});
  ASSERT_EQ(state.dropped_receipts.size(), 2);
  EXPECT_EQ(state.dropped_receipts[0]->by_partition.size(), 1);
  EXPECT_FALSE(state.dropped_receipts[0]->is_complete);
  EXPECT_EQ(state.dropped_receipts[1]->by_partition.size(), 2);
  EXPECT_TRUE(state.dropped_receipts[1]->is_complete);
}

TEST(DroppedReceipts, NoTableIsForgotten) {
  State state{.layout = 8};
  for (partition::TableId table = 1; table <= 1500; ++table)
    keep_receipts(state, {.table = table, .is_complete = false});
  EXPECT_EQ(state.dropped_receipts.front()->table, 1);
}

TEST(DroppedReceipts, TheLatestDropsWithoutAnyAreRemembered) {
  State state{.layout = 8};
  keep_receipts(state, {.table = 1, .is_complete = false});
  for (partition::TableId table = 2; table <= 300; ++table) keep_receipts(state, {.table = table});
  ASSERT_EQ(state.dropped_receipts.size(), 101);
  EXPECT_EQ(state.dropped_receipts[0]->table, 1);
  EXPECT_EQ(state.dropped_receipts[1]->table, 201);
}

}  // namespace
}  // namespace millrace::catalog
