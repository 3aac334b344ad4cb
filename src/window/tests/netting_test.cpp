#include <gtest/gtest.h>

#include "column/builder.h"
#include "window/scan/change_cursor.h"

namespace millrace::window {
namespace {

constexpr int32_t kKeys = 200'000;

std::vector<Type> types() { return {{TypeId::kInteger}, expr::kTimestamp, {TypeId::kInteger}}; }

partition::LoggedChanges entry_with(uint64_t count, int32_t value) {
  BatchBuilder rows(types());
  for (int32_t key = 0; key < kKeys; ++key) {
    rows[0].add(key);
    rows[1].add(int64_t{key});
    rows[2].add(value);
  }
  return {.count = count, .rows = to_bytes(rows.view())};
}

std::map<int32_t, int32_t> count_values(const LoggedRows& logged) {
  std::map<int32_t, int32_t> counts;
  for (const partition::LoggedChanges& entry : logged.entries) {
    const Batch rows = entry.decode_rows(logged.types);
    for (const int32_t value : rows.columns[2].as<int32_t>()) ++counts[value];
  }
  return counts;
}

TEST(Netting, LeavesTheFirstAndLastRowsOfMoreKeysThanOneShareHolds) {
  LoggedRows added{{entry_with(1, 20), entry_with(2, 30)}, types()};
  LoggedRows removed{{entry_with(1, 10), entry_with(2, 20)}, types()};
  cancel_out(added, removed, {.key = {0, 1}, .event_time = 1}, size_t{256} << 20);
  EXPECT_EQ(count_values(added), (std::map<int32_t, int32_t>{{30, kKeys}}));
  EXPECT_EQ(count_values(removed), (std::map<int32_t, int32_t>{{10, kKeys}}));
}

TEST(Netting, PassesOverRowsOutsideTheirEntrysExtent) {
  LoggedRows added{{entry_with(1, 20), entry_with(2, 30)}, types()};
  LoggedRows removed{{entry_with(1, 10), entry_with(2, 20)}, types()};
  added.entries[0].extent.end = removed.entries[0].extent.end = timestamp(100);
  cancel_out(added, removed, {.key = {0, 1}, .event_time = 1}, size_t{256} << 20);
  EXPECT_EQ(count_values(added), (std::map<int32_t, int32_t>{{30, kKeys}}));
  EXPECT_EQ(count_values(removed), (std::map<int32_t, int32_t>{{10, 100}, {20, kKeys - 100}}));
}

}  // namespace
}  // namespace millrace::window
