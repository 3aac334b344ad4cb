#include "partition/table/dimension_index.h"

#include <gtest/gtest.h>

#include <random>

#include "column/borrowed_row.h"
#include "column/tests/random_column.h"
#include "lsm/rows/keys.h"
#include "partition/table/perfect_hash.h"

namespace millrace::partition {
namespace {

constexpr Type kInteger{TypeId::kInteger};
constexpr Type kText{TypeId::kText};
constexpr Type kTime{TypeId::kTimestamp};

using Key = std::pair<int32_t, int64_t>;

// A dimension of a name, a series and valid_from, and a map that has the same rows.
class DimensionIndexTest : public testing::TestWithParam<TypeId> {
 protected:
  static Type series_type() { return {GetParam()}; }

  static void add_series(ColumnBuilder& column, int32_t series) {
    series_type() == kText ? column.add_string(std::to_string(series)) : column.add(series);
  }

  // A few series have long histories.
  Key draw_key() {
    return {static_cast<int32_t>(below(4) == 0 ? below(3) : below(3000)) - 1, below(100) - 50};
  }
  int64_t below(int64_t end) { return std::uniform_int_distribution<int64_t>(0, end - 1)(random_); }

  static Batch batch_of(const std::map<Key, std::string>& rows) {
    BatchBuilder batch(std::array{kText, series_type(), kTime});
    for (const auto& [key, name] : rows) {
      name.empty() ? batch[0].add_null() : batch[0].add_string(name);
      add_series(batch[1], key.first);
      batch[2].add(key.second);
    }
    return batch.view();
  }

  std::map<Key, std::string> draw_rows(int64_t count) {
    std::map<Key, std::string> rows;
    while (count-- > 0) rows[draw_key()] = std::string(below(5), 'x');
    return rows;
  }

  void expect_rows(const Dimension& index, const std::map<Key, std::string>& rows) {
    const std::map<Key, std::string> probes = draw_rows(500);
    const Batch asked = batch_of(probes);
    const Batch found = index.as_of(
        lsm::project(asked, std::array{1U}), asked.columns[2],
        std::to_array<DimensionColumn>({{0, kText}, {1, series_type()}, {2, kTime}, {3, kInteger}}));
    for (size_t row = 0; const Key& probe : std::views::keys(probes)) {
      const auto next = rows.upper_bound(probe);
      const bool has_row = next != rows.begin() && std::prev(next)->first.first == probe.first;
      ASSERT_EQ(found.columns[1].is_null(row), !has_row);
      ASSERT_EQ(found.columns[2].is_null(row), !has_row);
      ASSERT_EQ(found.columns[2].as<int64_t>()[row], has_row ? std::prev(next)->first.second : 0);
      ASSERT_EQ(found.columns[0].is_null(row) ? "" : found.columns[0].string(row),
                has_row ? std::prev(next)->second : "");
      ASSERT_TRUE(found.columns[3].is_null(row++));
    }
  }

  const std::vector<uint32_t> key{1, 2};

 private:
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
};

TEST_P(DimensionIndexTest, EveryStateKeepsItsOwnRows) {
  for (const int64_t base_rows : {0, 1, 4000}) {
    std::map<Key, std::string> rows = draw_rows(base_rows);
    const DimensionIndex::BasePtr base = DimensionIndex::build(key, batch_of(rows));
    DimensionIndex::Layers layers;
    std::vector<std::pair<DimensionIndex, std::map<Key, std::string>>> states{{DimensionIndex(base), rows}};
    for (int change = 0; change < 40; ++change) {
      const auto deleted = draw_rows(below(200));
      const auto added = draw_rows(change % 10 == 0 ? 5000 : below(20));
      for (const auto& [gone, name] : deleted) rows.erase(gone);
      for (const auto& [put, name] : added) rows[put] = name;
      DimensionIndex::add_change(layers, 0, key, lsm::project(batch_of(deleted), key), batch_of(added));
      states.emplace_back(DimensionIndex(base, layers), rows);
    }
    for (const auto& [index, expected] : states) expect_rows(index, expected);
  }
}

// If each lookup walked back over all the deleted rows, this would take hours.
TEST_P(DimensionIndexTest, LookupsLeapOverALongRunOfDeletedRows) {
  constexpr int64_t kRows = 400'000;
  constexpr int64_t kKept = kRows / 2;
  std::map<Key, std::string> rows;
  for (int64_t time = 0; time < kRows; ++time) rows[{1, time}] = "x";
  const Batch all = batch_of(rows);
  rows.erase({1, kKept});
  DimensionIndex::Layers layers;
  DimensionIndex::add_change(layers, 0, key, lsm::project(batch_of(rows), key), batch_of({}));
  const Batch found =
      DimensionIndex(DimensionIndex::build(key, all), layers)
          .as_of(lsm::project(all, std::array{1U}), all.columns[2], std::array{DimensionColumn{2, kTime}});
  for (int64_t time = 0; time < kRows; ++time) {
    ASSERT_EQ(found.columns[0].is_null(time), time < kKept);
    ASSERT_EQ(found.columns[0].as<int64_t>()[time], time < kKept ? 0 : kKept);
  }
}

TEST_P(DimensionIndexTest, NullJoinsNothing) {
  const DimensionIndex index(DimensionIndex::build(key, batch_of({{{0, -1}, "zero"}})));
  BatchBuilder asked(std::array{series_type(), kTime});
  add_series(asked[0], 0);
  add_series(asked[0], 0);
  asked[0].add_null();
  asked[1].add(int64_t{0});
  asked[1].add_null();
  asked[1].add(int64_t{0});
  const Batch found =
      index.as_of({{asked[0].view()}, 3}, asked[1].view(), std::array{DimensionColumn{0, kText}});
  EXPECT_EQ(found.columns[0].nulls.view(), std::string_view("\0\1\1", 3));
}

INSTANTIATE_TEST_SUITE_P(Series, DimensionIndexTest, testing::Values(TypeId::kInteger, TypeId::kText));

// Some columns fit beside the key and the others do not, and a layer's rows have values that the base lacks.
TEST(DimensionIndexValues, EveryTypeComesBackAsItWas) {
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const size_t count = 2 + random() % 600;
    ColumnBuilder series({TypeId::kBigint});
    ColumnBuilder times(kTime);
    for (size_t row = 0; row < count; ++row) {
      series.add(static_cast<int64_t>(row / (1 + seed % 3)) - 5);
      times.add(static_cast<int64_t>(row * 1000 + random() % 1000) - 100'000);
    }
    Batch rows{{series.view(), times.view()}, count};
    std::vector<DimensionColumn> columns{{1, kTime}};
    for (size_t more = random() % 6; more > 0; --more) {
      const Type type = kAllTypes[random() % std::size(kAllTypes)];
      columns.emplace_back(rows.columns.size(), type);
      rows.columns.push_back(random_column(random, type, count));
    }
    const size_t in_base = random() % 2 == 0 ? count - 1 : random() % count;
    DimensionIndex::Layers layers;
    DimensionIndex::add_change(layers, 0, {0, 1}, {}, rows.slice(in_base, count));
    const Batch found = DimensionIndex(DimensionIndex::build({0, 1}, rows.slice(0, in_base)), layers)
                            .as_of({{rows.columns[0]}, count}, rows.columns[1], columns);
    for (size_t i = 0; i < columns.size(); ++i) {
      for (size_t row = 0; row < count; ++row)
        ASSERT_TRUE(Cell::of(found.columns[i], row) == Cell::of(rows.columns[i + 1], row)) << "seed " << seed;
    }
  }
}

TEST(PerfectHash, GivesEachWordAPlaceOfItsOwn) {
  for (const uint64_t step : {uint64_t{1}, uint64_t{1} << 32, uint64_t{1'000'003}}) {
    for (const size_t count : {0, 1, 2, 3, 17, 1000, 50'000}) {
      std::vector<uint64_t> words(count);
      for (size_t i = 0; i < count; ++i) words[i] = i * step;
      const PerfectHash hash(words);
      Rows places(count);
      hash.places_of(words, places.data());
      std::vector<bool> is_taken(hash.places());
      for (size_t i = 0; i < count; ++i) {
        ASSERT_EQ(places[i], hash.place_of(words[i]));
        ASSERT_FALSE(is_taken.at(places[i]));
        is_taken[places[i]] = true;
      }
    }
  }
}

TEST(DimensionIndexSize, AMeterTakesAtMost24Bytes) {
  constexpr int64_t kMeters = 100'000;
  BatchBuilder rows(std::array{Type{TypeId::kBigint}, kTime, kInteger});
  for (int64_t meter = 0; meter < kMeters; ++meter) {
    rows[0].add(meter * 1'000'003);
    rows[1].add(meter);
    rows[2].add(static_cast<int32_t>(meter % 20'000));
  }
  size_t taken = 0;
  DimensionIndex::build({0, 1}, rows.view(), [&](size_t bytes) {
    taken = bytes;
    return nullptr;
  });
  EXPECT_GE(taken, DimensionIndex::kRowBytesMin * kMeters);
  EXPECT_LE(taken, 24 * kMeters);
}

}  // namespace
}  // namespace millrace::partition
