#include "catalog/model/room.h"

#include <gtest/gtest.h>

namespace millrace::catalog {
namespace {

State with_reference_table(uint64_t mebibytes) {
  State state;
  put(state.reference_tables, ReferenceTable{.id = 1, .name = "r", .bytes = mebibytes << 20});
  return state;
}

State with_plain_view(size_t mebibytes) {
  State state;
  put(state.plain_views, PlainView{.id = 1, .name = "v", .sql = std::string(mebibytes << 20, ' ')});
  return state;
}

TEST(RoomToRestore, TheClustersOwnRelationsCount) {
  EXPECT_NO_THROW(check_room_to_restore(with_reference_table(100), with_reference_table(28)));
  EXPECT_THROW(check_room_to_restore(with_reference_table(100), with_reference_table(29)), Error);
  EXPECT_NO_THROW(check_room_to_restore(with_plain_view(30), with_plain_view(30)));
  EXPECT_THROW(check_room_to_restore(with_plain_view(30), with_plain_view(35)), Error);
}

TEST(RoomToRestore, AnEmptyClusterTakesAllThatAnEarlierReleaseAllowed) {
  EXPECT_NO_THROW(check_room_to_restore({}, with_reference_table(200)));
  EXPECT_THROW(check_room_to_restore(with_reference_table(1), with_reference_table(200)), Error);
}

}  // namespace
}  // namespace millrace::catalog
