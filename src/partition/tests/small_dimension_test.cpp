#include "partition/table/small_dimension.h"

#include <gtest/gtest.h>

#include <random>

#include "column/builder.h"

namespace millrace::partition {
namespace {

constexpr int64_t kKeys = 4;
constexpr int64_t kTimes = 12;
constexpr Type kKey{TypeId::kBigint};
constexpr Type kTime{TypeId::kTimestamp};
constexpr Type kText{TypeId::kText};

// By key and valid_from. An empty value stands for NULL.
using Model = std::map<std::pair<int64_t, int64_t>, std::string>;

SmallDimension dimension_of(const Model& model, std::mt19937& random, bool has_added_column = false) {
  std::vector<std::pair<Model::key_type, std::string>> rows(model.begin(), model.end());
  std::ranges::shuffle(rows, random);
  ColumnBuilder keys(kKey);
  ColumnBuilder times(kTime);
  ColumnBuilder values(kText);
  for (const auto& [key, value] : rows) {
    keys.add(key.first);
    times.add(key.second);
    value.empty() ? values.add_null() : values.add_string(value);
  }
  Batch batch{{keys.view(), times.view(), values.view()}, rows.size()};
  if (has_added_column) batch.columns.push_back(Column::all_null(kKey, batch.rows));
  return {{.key = {0, 1}}, batch};
}

void change(Model& model, std::mt19937& random) {
  const Model::key_type key(random() % kKeys, random() % kTimes);
  if (random() % 3 == 0) {
    model.erase(key);
  } else {
    model[key] = std::string(random() % 3, 'x');
  }
}

std::optional<Model::value_type> in_force(const Model& model, int64_t key, int64_t time) {
  const auto next = model.upper_bound({key, time});
  if (next == model.begin() || std::prev(next)->first.first != key) return std::nullopt;
  return *std::prev(next);
}

TEST(SmallDimension, GivesTheRowInForce) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): the test must repeat.
  for (Model model; model.size() < 25; change(model, random)) {
    ColumnBuilder keys(kKey);
    ColumnBuilder times(kTime);
    for (int64_t probe = 0; probe < (kKeys + 1) * kTimes; ++probe) {
      probe % 13 == 0 ? keys.add_null() : keys.add(probe / kTimes);
      probe % 17 == 1 ? times.add_null() : times.add(probe % kTimes);
    }
    const DimensionColumn wanted[] = {{1, kTime}, {2, kText}, {3, kKey}};
    const Batch joined =
        dimension_of(model, random).as_of({{keys.view()}, keys.size()}, times.view(), wanted);
    for (int64_t probe = 0; probe < (kKeys + 1) * kTimes; ++probe) {
      const auto row =
          probe % 13 == 0 || probe % 17 == 1 ? std::nullopt : in_force(model, probe / kTimes, probe % kTimes);
      ASSERT_EQ(joined.columns[0].is_null(probe), !row);
      ASSERT_EQ(joined.columns[0].as<int64_t>()[probe], row ? row->first.second : 0);
      ASSERT_EQ(joined.columns[1].is_null(probe) ? "" : joined.columns[1].string(probe),
                row ? row->second : "");
      ASSERT_TRUE(joined.columns[2].is_null(probe));
    }
  }
}

TEST(SmallDimension, DiffersFromAnotherJustWhereSomeKeyHasAnotherRow) {
  std::mt19937 random(2);  // NOLINT(bugprone-random-generator-seed): the test must repeat.
  Model model;
  for (int round = 0; round < 600; ++round) {
    const Model before = model;
    round % 20 == 0 ? model.clear() : change(model, random);
    const SmallDimension old = dimension_of(before, random);
    const SmallDimension present = dimension_of(model, random, round % 2 == 0);
    ASSERT_EQ(old.digest() == present.digest(), before == model);
    ASSERT_EQ(old.hash() == present.hash(), before == model);
    const std::vector<TimeRange> differences = present.differences(old);
    for (int64_t time = -1; time <= kTimes; ++time) {
      const bool differs = std::ranges::any_of(std::views::iota(int64_t{0}, kKeys), [&](int64_t key) {
        return in_force(before, key, time) != in_force(model, key, time);
      });
      ASSERT_EQ(
          std::ranges::any_of(differences, [&](TimeRange times) { return times.contains(timestamp(time)); }),
          differs);
    }
  }
}

}  // namespace
}  // namespace millrace::partition
