#include <gtest/gtest.h>

#include "column/builder.h"
#include "column/encoding.h"

namespace millrace {
namespace {

constexpr Type kJsonb{TypeId::kJsonb};
constexpr size_t kRows = 600;

class JsonFieldsTest : public testing::Test {
 protected:
  JsonFieldsTest() {
    ColumnBuilder values(kJsonb);
    for (size_t row = 0; row < kRows; ++row) {
      const std::string kinds[] = {
          fmt::format(R"({{"n": {}, "a\"}}": "x\\", "deep": {{"n": [{}, "],}}"], "z": {{}}}}}})", row,
                      row % 3),
          fmt::format(R"({{"n": "{}", "rare{}": null}})", row, row), fmt::format(R"([{{"n": {}}}])", row),
          "{}"};
      row % 5 == 4 ? values.add_null() : values.add_string(kinds[row % 5]);
    }
    column_ = values.view();
    encode_values(column_, Effort::kThorough, stored_);
  }

  Column read(std::string_view field = {}) const {
    Reader in(stored_.share());
    return decode_values(kJsonb, kRows, in, field);
  }

  Column column_;
  Buffer stored_;
};

TEST_F(JsonFieldsTest, ComeBackByteForByte) {
  for (const Column& whole : {read(), read(R"("rare1")")}) {
    for (size_t row = 0; row < kRows; ++row) {
      ASSERT_EQ(whole.is_null(row), column_.is_null(row));
      if (!whole.is_null(row)) EXPECT_EQ(whole.string(row), column_.string(row));
    }
  }
}

TEST_F(JsonFieldsTest, AFrequentOneIsReadAlone) {
  const Column n = read(R"("n")");
  EXPECT_EQ(n.string(5), R"({"n": 5})");
  EXPECT_EQ(n.string(6), R"({"n": "6"})");
  EXPECT_EQ(n.string(7), "{}");
  EXPECT_TRUE(n.is_null(9));
  EXPECT_EQ(read(R"("deep")").string(5), R"({"deep": {"n": [2, "],}"], "z": {}}})");
  EXPECT_LE(read(R"("a\"}")").strings.size(), 2);
}

}  // namespace
}  // namespace millrace
