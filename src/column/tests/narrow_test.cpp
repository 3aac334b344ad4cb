#include "column/narrow.h"

#include <gtest/gtest.h>

#include "column/kernels.h"
#include "column/tests/random_column.h"

namespace millrace {
namespace {

// Each piece has its own range, NULLs, decimal places and strings, so later ones outgrow the first's form.
TEST(NarrowColumn, GivesBackWhatItWasGiven) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (int round = 0; round < 3000; ++round) {
    const Type type = kAllTypes[round % std::size(kAllTypes)];
    std::vector<Column> parts;
    Rows sizes(1 + random() % 3);
    for (uint32_t& size : sizes)
      parts.push_back(random_column(random, type, size = 1 + random() % (round % 7 == 0 ? 300 : 9)));
    const ColumnPieces pieces{type, sizes, [&](size_t piece) { return parts[piece]; }};
    Rows rows(100);
    for (uint32_t& row : rows) row = random() % pieces.rows();

    const NarrowColumn narrow(pieces);
    const Column expected = pieces.join().take(rows);
    const Column taken = narrow.take(rows);
    for (size_t i = 0; i < rows.size(); ++i) {
      ASSERT_TRUE(identical_values(taken, i, expected, i)) << round;
      if (taken.is_null(i)) {
        ASSERT_EQ(taken.slice(i, i + 1).values.view(), std::string(type.width(), '\0')) << round;
      } else if (type.layout() == Layout::kString) {
        ASSERT_EQ(narrow.string(rows[i]), expected.string(i)) << round;
      }
    }
  }
}

TEST(NarrowColumn, TakesAByteForCloseValuesFarFromZero) {
  ColumnBuilder builder({TypeId::kBigint});
  for (int64_t i = 0; i < 256; ++i) builder.add(-1'000'000'000'100 + i);
  const Rows sizes{256};
  const NarrowColumn narrow({builder.type(), sizes, [&](size_t) { return builder.view(); }});
  EXPECT_EQ(narrow.memory_bytes(), 256);
  EXPECT_EQ(narrow.take(Rows{255}).as<int64_t>()[0], -1'000'000'000'100 + 255);
}

}  // namespace
}  // namespace millrace
