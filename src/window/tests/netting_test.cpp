#include <gtest/gtest.h>

#include "column/builder.h"
#include "sim_runtime/random.h"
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

using Values = std::map<int32_t, int32_t>;  // By key.

partition::LoggedChanges entry_of(uint64_t count, const Values& values) {
  BatchBuilder rows(types());
  for (const auto& [key, value] : values) {
    rows[0].add(key);
    rows[1].add(int64_t{key});
    rows[2].add(value);
  }
  return {.count = count, .rows = to_bytes(rows.view())};
}

Values values_in(const LoggedRows& logged) {
  Values values;
  for (const partition::LoggedChanges& entry : logged.entries) {
    const Batch rows = entry.decode_rows(logged.types);
    for (size_t row = 0; row < rows.rows; ++row)
      EXPECT_TRUE(
          values.emplace(rows.columns[0].as<int32_t>()[row], rows.columns[2].as<int32_t>()[row]).second);
  }
  return values;
}

TEST(Netting, LeavesTheDifferenceWhateverKeysComeAndGo) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    int32_t last_value = 0;
    Values first;
    for (int32_t key = 0; key < 40; key += 2) first[key] = ++last_value;
    Values stored = first;
    LoggedRows added{.types = types()};
    LoggedRows removed = added;
    for (uint64_t count = 1; count <= 1 + seed % 9; ++count) {
      Values came;
      Values went;
      for (int32_t key = 0; key < 40; ++key) {
        if (random.below(2 + seed % 20) > 0) continue;
        went.insert(stored.extract(key));
        if (random.below(3) > 0) came[key] = stored[key] = ++last_value;
      }
      if (!came.empty()) added.entries.push_back(entry_of(count, came));
      if (!went.empty()) removed.entries.push_back(entry_of(count, went));
    }
    // A small node takes several shares, of which some have no removed row.
    cancel_out(added, removed, {.key = {0, 1}, .event_time = 1}, seed % 2 == 0 ? 8 << 10 : 256 << 20);
    const auto only_in = [](const Values& one, const Values& other) {
      Values values;
      std::ranges::set_difference(one, other, std::inserter(values, values.end()));
      return values;
    };
    ASSERT_EQ(values_in(added), only_in(stored, first));
    ASSERT_EQ(values_in(removed), only_in(first, stored));
  }
}

}  // namespace
}  // namespace millrace::window
