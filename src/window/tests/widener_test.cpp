#include "window/scan/widener.h"

#include <gmock/gmock.h>

#include "column/builder.h"
#include "format/print.h"

namespace millrace::window {
namespace {

using expr::Expr;
using testing::ElementsAre;

constexpr partition::TableId kEcho = 7;

// Each of its columns is the key.
class Echo final : public partition::Dimension {
 public:
  Batch as_of(const Batch& keys, const Column& /*times*/,
              std::span<const partition::DimensionColumn> columns) const override {
    lookups += keys.rows;
    return {std::vector(columns.size(), keys.columns[0]), keys.rows};
  }

  mutable size_t lookups = 0;
};

// The records have a time and a number.
class WidenerTest : public testing::Test {
 protected:
  static Expr number() { return expr::column(1, expr::kInteger); }
  static Expr joined_on(Expr key, uint32_t column = 0) {
    return Attribute{{kEcho, expr::column(0, expr::kTimestamp), {std::move(key)}}, column, expr::kInteger}
        .expr();
  }

  // Adds a set with this key, and returns its attributes.
  NumberedAttributes add_set(Expr key) {
    NumberedAttributes own;
    expr::add_columns_used(over_inputs({.table = 1, .keys = {std::move(key)}}, own).keys[0], inputs);
    attributes.insert(own.begin(), own.end());
    return own;
  }

  void widen(std::initializer_list<int32_t> numbers) {
    BatchBuilder records(std::array{expr::kTimestamp, expr::kInteger});
    for (const int32_t one : numbers) {
      records[0].add(int64_t{0});
      records[1].add(one);
    }
    widener.emplace(std::vector(inputs.begin(), inputs.end()), attributes, true);
    wide = widener->widen(records.view(), partition::Dimensions().with(kEcho, echo));
  }

  std::vector<std::string> values_of(const NumberedAttributes& one) const {
    const Column& column = wide.columns[std::distance(inputs.begin(), inputs.find(one.begin()->first))];
    std::vector<std::string> texts(wide.rows, "NULL");
    for (size_t row = 0; row < wide.rows; ++row) {
      if (!column.is_null(row)) texts[row] = format::to_text(column, row);
    }
    return texts;
  }

  std::shared_ptr<Echo> echo = std::make_shared<Echo>();
  std::set<uint32_t> inputs;
  NumberedAttributes attributes;
  std::optional<Widener> widener;
  Batch wide;
};

TEST_F(WidenerTest, ARecordIsLookedUpOnceForEachDistinctJoin) {
  EXPECT_EQ(add_set(joined_on(number())), add_set(joined_on(number())));
  add_set(joined_on(number(), 2));
  const NumberedAttributes chained =
      add_set(joined_on(expr::call("+", {joined_on(number(), 3), expr::number("1")})));
  widen({1, 2, 3});
  EXPECT_THAT(values_of(chained), ElementsAre("2", "3", "4"));
  EXPECT_EQ(echo->lookups, 6);
}

TEST_F(WidenerTest, AKeyThatFailsIsNullForThatRecordAlone) {
  const NumberedAttributes divided = add_set(joined_on(expr::call("/", {expr::number("12"), number()})));
  widen({1, 0, 3, 4, 0});
  EXPECT_THAT(values_of(divided), ElementsAre("12", "NULL", "4", "3", "NULL"));
  EXPECT_FALSE(widener->has_given_up_any());
}

TEST_F(WidenerTest, ASlowKeyIsGivenUpWithTheJoinsThatUseIt) {
  const Expr slow_key = expr::call("length", {expr::call("repeat", {expr::text("x"), number()})});
  const NumberedAttributes chained = add_set(joined_on(joined_on(slow_key)));
  const NumberedAttributes quick = add_set(joined_on(number()));
  widen({4'000'000, 4'000'001, 4'000'002});
  EXPECT_TRUE(widener->has_given_up({*chained.begin()}));
  EXPECT_FALSE(widener->has_given_up(quick));
  EXPECT_THAT(values_of(quick), ElementsAre("4000000", "4000001", "4000002"));
}

}  // namespace
}  // namespace millrace::window
