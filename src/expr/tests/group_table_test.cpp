#include "expr/group_table.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "column/builder.h"
#include "expr/columns.h"
#include "expr/tests/notation.h"

namespace millrace::expr {
namespace {

using testing::ElementsAre;
using Key = std::vector<std::optional<std::string>>;

Key key_at(const Batch& keys, size_t row) {
  Key key;
  for (const Column& column : keys.columns) key.emplace_back(bytes_of(column, row));
  return key;
}

Batch draw_keys(std::span<const Type> types, size_t rows, int bits, std::mt19937_64& random) {
  BatchBuilder out(types);
  for (size_t row = 0; row < rows; ++row) {
    for (size_t i = 0; i < types.size(); ++i) {
      // Few values, however wide their range.
      const int64_t value = static_cast<int64_t>(random() % 300 * 0x9e3779b97f4a7c15) >> (64 - bits);
      if (random() % 20 == 0) {
        out[i].add_null();
      } else if (types[i] == kText) {
        out[i].add_string(value == 0 ? "" : std::to_string(value));
      } else {
        with_slot_type(types[i].layout(), [&]<class T>(T) {
          out[i].add(static_cast<T>(types[i] == kBoolean ? value & 1 : value));
        });
      }
    }
  }
  return out.view();
}

// The keys' range widens with each batch, so that the table passes through all its modes.
TEST(GroupTable, NumbersKeysLikeAMapAsTheirRangeGrows) {
  const std::vector<std::vector<Type>> shapes = {
      {kInteger},        {kBigint}, {kText}, {kDouble}, {{TypeId::kUuid}}, {kInteger, kText, kBoolean},
      {kBigint, kBigint}};
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (const auto& types : shapes) {
    GroupTable table(types);
    std::map<Key, uint32_t> model;
    Rows groups;
    for (const int bits : {1, 3, 3, 7, 12, 18, 25, 31, 40, 62, 64, 2}) {
      const Batch keys = draw_keys(types, 1 + random() % 3000, bits, random);
      table.find(keys, groups);
      for (size_t row = 0; row < keys.rows; ++row) {
        const auto found = model.find(key_at(keys, row));
        ASSERT_EQ(groups[row], found == model.end() ? GroupTable::kNoGroup : found->second);
      }
      table.assign(keys, groups);
      for (size_t row = 0; row < keys.rows; ++row) {
        ASSERT_EQ(groups[row], model.try_emplace(key_at(keys, row), model.size()).first->second);
      }
    }
    const Batch stored = GroupTable(table).keys();
    ASSERT_EQ(stored.rows, model.size());
    for (const auto& [key, group] : model) ASSERT_EQ(key_at(stored, group), key);
  }
}

void check_numbering(const Batch& keys, GroupTable& table, std::map<Key, uint32_t>& model) {
  Rows found;
  Rows groups;
  const size_t known = table.size();
  table.find(keys, found);
  table.assign(keys, groups);
  for (size_t row = 0; row < groups.size(); ++row) {
    ASSERT_EQ(groups[row], model.try_emplace(key_at(keys, row), model.size()).first->second);
    ASSERT_EQ(found[row], groups[row] < known ? groups[row] : GroupTable::kNoGroup);
  }
}

// Each batch has values between the steps of those before it.
TEST(GroupTable, NumbersKeysLikeAMapAsTheirStepsShrink) {
  constexpr uint64_t kHour = 3'600'000'000;
  const std::vector<Type> types = {kBigint, kInteger};
  const std::vector<std::vector<uint64_t>> series = {
      {0, 24 * kHour, kHour, kHour / 4, 3, 1},
      {1ULL << 63, 1ULL << 62, 3ULL << 59, 1ULL << 32, UINT64_MAX / 9}};
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (size_t round = 0; round < 40; ++round) {
    GroupTable table(types);
    std::map<Key, uint32_t> model;
    const uint64_t origin = random() >> (round / 2 * 3);
    for (const uint64_t step : series[round % 2]) {
      BatchBuilder keys(types);
      for (int row = 0; row < 50; ++row) {
        random() % 20 == 0 ? keys[0].add_null() : keys[0].add<int64_t>(origin + random() % 10 * step);
        keys[1].add<int32_t>(random() % 3 * 6 - 6);
      }
      ASSERT_NO_FATAL_FAILURE(check_numbering(keys.view(), table, model));
    }
  }
}

TEST(GroupTable, NumbersKeysLikeAMapWhileOneColumnAllButDecidesTheOthersAndAfter) {
  const std::vector<Type> types = {kInteger, kBigint, kInteger};
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  GroupTable table(types);
  std::map<Key, uint32_t> model;
  for (const uint64_t exceptions_percent : {0, 3, 10, 3, 90, 90, 90, 3}) {
    BatchBuilder keys(types);
    for (int row = 0; row < 10'000; ++row) {
      const auto store = static_cast<int32_t>(random() % 2000);
      keys[0].add<int32_t>(store / 40);
      store == 0 ? keys[1].add_null() : keys[1].add<int64_t>(store);
      keys[2].add<int32_t>(random() % 100 < exceptions_percent ? random() % 20 : 0);
    }
    ASSERT_NO_FATAL_FAILURE(check_numbering(keys.view(), table, model));
  }
}

Rows groups_of(std::string_view column) {
  const Batch keys = parse_notation(column).input;
  Rows groups;
  GroupTable({keys.columns[0].type}).assign(keys, groups);
  return groups;
}

TEST(GroupTable, ComparesByValue) {
  EXPECT_THAT(groups_of("{0,-0,NaN,NULL,NaN}::float8"), ElementsAre(0, 0, 1, 2, 1));
  EXPECT_THAT(groups_of("{1.0,10,1,1.00}::numeric"), ElementsAre(0, 1, 0, 0));
  EXPECT_THAT(groups_of("{1 day,24 hours,1 mon}::interval"), ElementsAre(0, 0, 1));
  EXPECT_THAT(groups_of("{[1.0],[1],[10]}::jsonb"), ElementsAre(0, 0, 1));
  EXPECT_THAT(groups_of("{9223372036854775807,-9223372036854775808,NULL,0}::int8"), ElementsAre(0, 1, 2, 3));
}

TEST(GroupTable, SpellsAKeyTheSameInAnyOrder) {
  for (const char* values : {"{1.0,1.00,1}::numeric", "{1,1.0,1.00}::numeric"}) {
    GroupTable table({kNumeric});
    Rows groups;
    table.assign(parse_notation(values).input, groups);
    EXPECT_EQ(table.keys().columns[0].string(0), "1.00");
  }
}

TEST(GroupTable, HasOneGroupWithoutKeys) {
  GroupTable table({});
  Rows groups;
  table.assign({.rows = 3}, groups);
  EXPECT_THAT(groups, ElementsAre(0, 0, 0));
  EXPECT_EQ(table.keys().rows, 1U);
}

}  // namespace
}  // namespace millrace::expr
