#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "column/encoded_cells.h"
#include "column/encoding.h"
#include "column/kernels.h"
#include "column/packed.h"
#include "column/tests/random_column.h"

namespace millrace {
namespace {

Type random_type(std::mt19937_64& random) { return kAllTypes[random() % std::size(kAllTypes)]; }

void expect_identical(const Column& a, const Column& b) {
  ASSERT_EQ(a.size(), b.size());
  const std::string zero(b.type.width(), '\0');
  for (size_t row = 0; row < a.size(); ++row) {
    ASSERT_TRUE(identical_values(a, row, b, row)) << a.type.name() << " row " << row;
    if (b.is_null(row)) ASSERT_EQ(b.slice(row, row + 1).values.view(), zero);
  }
}

Bytes encoded(const Column& column, Effort effort) {
  Buffer out;
  encode_values(column, effort, out);
  return out.share();
}

Column column_of(Type type, std::initializer_list<std::string_view> values) {
  ColumnBuilder builder(type);
  for (const std::string_view value : values) builder.add_string(value);
  return builder.view();
}

TEST(Encoding, ReturnsEveryValue) {
  for (uint64_t seed = 0; seed < 6000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Column whole = random_column(random, random_type(random), random() % (seed % 2 == 0 ? 70 : 2000));
    const Column column = whole.slice(whole.size() / 4, whole.size());
    for (const Effort effort : {Effort::kQuick, Effort::kThorough}) {
      Reader in(encoded(column, effort));
      expect_identical(column, decode_values(column.type, column.size(), in));
      EXPECT_EQ(in.remaining(), 0);
    }
  }
}

TEST(Encoding, ReturnsAnyStretchAlone) {
  for (uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Column column = random_column(random, random_type(random), 1 + random() % 1000);
    const EncodedColumn stored(column.type, column.size(), encoded(column, Effort::kThorough));
    const size_t begin = random() % column.size();
    const size_t end = begin + 1 + random() % (column.size() - begin);
    expect_identical(column.slice(begin, end), stored.slice(begin, end));
  }
}

TEST(Encoding, ReturnsSingleValuesInAnyOrder) {
  for (uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const Column column = random_column(random, random_type(random), 1 + random() % 1000);
    EncodedCells cells(column.type, column.size(), encoded(column, Effort::kThorough));
    for (int reads = 0; reads < 40; ++reads) {
      const size_t row = reads == 1 ? column.size() - 1 : random() % column.size();
      ASSERT_TRUE(cells.at(row) == Cell::of(column, row)) << "seed " << seed << ", row " << row;
    }
  }
}

TEST(Encoding, LeavesOutTheStringsThatNoRowUses) {
  ColumnBuilder builder({TypeId::kText});
  for (int row = 0; row < 60'000; ++row) builder.add_string(std::to_string(row / 20));
  EXPECT_EQ(without_unused_strings(builder.view().slice(0, 8000)).strings.size(), 400);
}

TEST(Sort, MergesSortedRuns) {
  for (uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Batch batch{
        {random_column(random, random_type(random), 3000), random_column(random, random_type(random), 3000)},
        3000};
    const std::vector<SortKey> both = {{0}, {1}};
    const auto keys = std::span(both).first(1 + seed % 2);
    const auto before = [&](uint32_t a, uint32_t b) {
      for (const Column& column : std::span(batch.columns).first(keys.size())) {
        if (const int order = compare_values(column, a, column, b); order != 0) return order < 0;
      }
      return a < b;
    };
    Rows rows(batch.rows);
    std::iota(rows.begin(), rows.end(), 0);
    for (auto run = rows.begin(); run != rows.end(); run += 300) std::sort(run, run + 300, before);
    const Rows order = sorted_rows(batch.take(rows), keys);
    Rows merged;
    for (const uint32_t row : order) merged.push_back(rows[row]);
    std::ranges::sort(rows, before);
    EXPECT_EQ(merged, rows);
  }
}

TEST(Encoding, DamagedBytesAreRefusedOrSafeToRead) {
  size_t refused = 0;
  for (uint64_t seed = 0; seed < 20000; ++seed) {
    std::mt19937_64 random(seed);
    const Column column = random_column(random, random_type(random), 1 + random() % 200);
    std::string bytes(encoded(column, Effort::kThorough).view());
    bytes[random() % bytes.size()] ^= 1 << random() % 8;
    try {
      Reader in(Bytes::copy_of(bytes));
      const Column decoded = decode_values(column.type, column.size(), in);
      ASSERT_EQ(decoded.size(), column.size());
      hash_rows({{decoded}, decoded.size()}, std::array{0U});
    } catch (const Error& error) {
      refused += error.is(sqlstate::kDamaged);
    }
  }
  EXPECT_GT(refused, 1000);
}

TEST(Encoding, SteadyReadingsTakeFewBits) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  ColumnBuilder meters({TypeId::kBigint});
  ColumnBuilder times({TypeId::kTimestamp});
  ColumnBuilder volts({TypeId::kDouble});
  for (int meter = 0; meter < 64; ++meter) {
    const auto id = static_cast<int64_t>(random());
    for (int64_t reading = 0; reading < 64; ++reading) {
      meters.add(id);
      times.add<int64_t>(1'700'000'000'000'000 + reading * 20'000'000 + random() % 100 * 1000);
      reading == 9 ? volts.add_null() : volts.add((2270 + random() % 60) / 10.0);
    }
  }
  const auto bits_per_row = [](const ColumnBuilder& b) {
    return 8.0 * encoded(b.view(), Effort::kThorough).size() / b.size();
  };
  EXPECT_LT(bits_per_row(meters), 1.3);
  EXPECT_LT(bits_per_row(times), 9);
  EXPECT_LT(bits_per_row(volts), 6.5);
}

TEST(PackedColumn, ReturnsAllRowsOrAnyOne) {
  Arena arena;
  for (uint64_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Column column = random_column(random, random_type(random), 1 + random() % 700);
    const PackedColumn packed(column, arena);
    expect_identical(column, packed.unpack());
    for (size_t row = 0; row < column.size(); ++row) ASSERT_TRUE(packed.at(row) == Cell::of(column, row));
  }
}

TEST(Batch, SurvivesTheWire) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  Batch batch{.rows = 300};
  EXPECT_EQ(from_bytes<Batch>(to_bytes(batch)).rows, 300);
  for (const Type type : kAllTypes) batch.columns.push_back(random_column(random, type, batch.rows));
  const auto decoded = from_bytes<Batch>(to_bytes(batch));
  for (size_t i = 0; i < batch.columns.size(); ++i) expect_identical(batch.columns[i], decoded.columns[i]);
}

TEST(Builder, AppendsRangesAndSelectionsAndKeepsOldViews) {
  for (uint64_t seed = 0; seed < 500 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const Type type = random_type(random);
    const Column first = random_column(random, type, 10 + random() % 500);
    const Column second = random_column(random, type, 1 + random() % 500);
    Rows picked(random() % 100);
    for (uint32_t& row : picked) row = random() % second.size();

    ColumnBuilder builder(type);
    builder.append(first, 3, first.size());
    const Column early = builder.view();
    builder.add_nulls(2);
    builder.truncate(early.size());
    builder.append(second, picked);
    expect_identical(first.slice(3, first.size()), early);
    expect_identical(second.take(picked), builder.view().slice(early.size(), builder.size()));
  }
}

TEST(Builder, HoldsManyDistinctStrings) {
  ColumnBuilder builder({TypeId::kText});
  for (int i = 0; i < 100'000; ++i) builder.add_string(std::to_string(i / 2));
  const Column column = builder.view();
  EXPECT_LT(column.strings.size(), 50'010);
  for (int i = 0; i < 100'000; ++i) ASSERT_EQ(column.string(i), std::to_string(i / 2));
}

TEST(Kernels, SortAgreesWithComparisonAndEqualValuesHashAlike) {
  for (uint64_t seed = 0; seed < 1500; ++seed) {
    std::mt19937_64 random(seed);
    Batch batch{.rows = random() % (seed % 10 == 0 ? 5000 : 200)};
    std::vector<SortKey> keys;
    for (uint32_t i = 0; i <= seed % 3; ++i) {
      batch.columns.push_back(random_column(random, random_type(random), batch.rows));
      keys.push_back({i, random() % 2 == 0, random() % 2 == 0});
    }
    Rows expected(batch.rows);
    std::iota(expected.begin(), expected.end(), 0);
    std::ranges::sort(expected, [&](uint32_t a, uint32_t b) {
      for (const SortKey& key : keys) {
        const Column& column = batch.columns[key.column];
        const bool flipped = column.is_null(a) || column.is_null(b) ? key.nulls_first : key.descending;
        if (const int order = compare_values(column, a, column, b); order != 0)
          return flipped ? order > 0 : order < 0;
      }
      return a < b;
    });
    ASSERT_EQ(sorted_rows(batch, keys), expected) << seed;

    const Batch sorted = batch.take(expected);
    const auto hashes = hash_rows(sorted, std::array{0U});
    for (size_t row = 1; row < sorted.rows; ++row) {
      ASSERT_EQ(compare_values(sorted.columns[0], row - 1, sorted.columns[0], row) == 0,
                hashes[row - 1] == hashes[row])
          << seed;
    }
  }
}

TEST(Kernels, UnconstrainedNumericsCompareByValue) {
  const Column values = column_of({TypeId::kNumeric}, {"-Infinity", "-10", "-9.5", "-0.01", "0", "0.5",
                                                       "0.51", "9", "10.0", "100", "Infinity", "NaN"});
  for (size_t row = 1; row < values.size(); ++row)
    EXPECT_LT(compare_values(values, row - 1, values, row), 0) << row;
  const Column tens = column_of({TypeId::kNumeric}, {"10", "10.00"});
  EXPECT_EQ(compare_values(tens, 0, tens, 1), 0);
  EXPECT_FALSE(identical_values(tens, 0, tens, 1));
}

TEST(Kernels, FindsTrueRows) {
  ColumnBuilder builder({TypeId::kBoolean});
  Rows expected;
  for (uint32_t row = 0; row < 1000; ++row) {
    row % 5 == 0 ? builder.add_null() : builder.add<uint8_t>(row % 3 == 0);
    if (row % 5 != 0 && row % 3 == 0) expected.push_back(row);
  }
  EXPECT_EQ(true_rows(builder.view()), expected);
}

}  // namespace
}  // namespace millrace
