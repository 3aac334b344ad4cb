#include "column/runs.h"

#include <gtest/gtest.h>

#include <random>

#include "column/builder.h"
#include "column/flags.h"

namespace millrace {
namespace {

TEST(Runs, EndWhereASlotOrANullChanges) {
  ColumnBuilder values({TypeId::kInteger});
  for (int row = 0; row < 1000; ++row) row / 50 == 1 ? values.add_null() : values.add(row / 400);
  const Column column = values.view();
  const Runs runs{{5, 6, 7, 8, 9}, long_run_ends({&column, 1}).value()};
  ASSERT_EQ(runs.ends, (Rows{49, 99, 399, 799, 999}));
  Rows expanded;
  runs.expand(expanded);
  EXPECT_EQ(expanded.size(), 1000);
  EXPECT_EQ(std::ranges::count(expanded, 7), 300);
}

TEST(Selections, OfAnyDensityTakeTheirRows) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  ColumnBuilder numbers({TypeId::kBigint});
  for (int64_t row = 0; row < 3001; ++row) numbers.add(row);
  for (const unsigned percent : {0, 2, 30, 90, 99, 100}) {
    std::vector<uint8_t> flags(numbers.size());
    Rows expected;
    for (uint32_t row = 0; row < flags.size(); ++row) {
      flags[row] = random() % 100 < percent;
      if (flags[row] != 0) expected.push_back(row);
    }
    Rows rows = rows_where(flags.size(), [flag = flags.data()](size_t row) { return flag[row] != 0; });
    ASSERT_EQ(rows, expected);
    rows.insert(rows.begin(), 100, 7);
    EXPECT_TRUE(std::ranges::equal(numbers.view().take(rows).as<int64_t>(), rows));
  }
}

}  // namespace
}  // namespace millrace
