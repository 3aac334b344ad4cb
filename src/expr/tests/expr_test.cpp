#include <gmock/gmock.h>

#include "expr/columns.h"
#include "expr/resolve.h"
#include "expr/rewrite.h"
#include "expr/tests/notation.h"

namespace millrace::expr {
namespace {

using testing::ElementsAre;

const std::vector<std::string> kNames = {"a", "b"};

Expr parse(std::string_view sql) { return parse_notation(sql).expr; }

TEST(TimeSteps, AreTheSameForABatchAsForEachRow) {
  constexpr int64_t kHour = 3'600'000'000;
  constexpr int64_t kClockChange = 1'743'296'400'000'000;  // 2025-03-30 01:00 UTC
  const Expr time = column(0, kTimestamp);
  std::vector<Expr> calls{
      call("date_bin", {literal("7 minutes 0.001 seconds"), time, literal("2030-01-01 00:00:01")})};
  for (const char* zone : {"UTC", "Europe/Berlin", "Asia/Kathmandu"}) {
    for (const char* unit : {"microsecond", "second", "hour", "day", "week"}) {
      calls.push_back(call("date_trunc", {literal(unit), time}, {zone}));
    }
  }
  for (const int64_t first :
       {-30 * kHour, kClockChange - 30 * kHour, kClockChange + 3 * kHour, kClockChange + 99 * kHour}) {
    const auto near_quarters = [first](size_t row) {
      return first + static_cast<int64_t>(row / 3) * kHour / 4 + static_cast<int64_t>(row % 3) - 1;
    };
    const Batch times{{{kTimestamp, generate<int64_t>(600, near_quarters)}}, 600};
    for (const Expr& rounding : calls) {
      const Evaluator evaluator(rounding);
      const Column all = evaluator.evaluate(times);
      for (size_t row = 0; row < times.rows; ++row) {
        ASSERT_EQ(constant(all, row), constant(evaluator.evaluate(times.slice(row, row + 1))))
            << to_sql(rounding);
      }
    }
  }
}

// Puts the first column in place of $1, which saves repeating it.
Rows passing(const std::string& values, std::string_view condition, Selection rows = {}) {
  const Parsed column = parse_notation(values);
  const Expr bound = rewrite(parse(condition), [&](const Expr& node) {
    return node.kind == Expr::Kind::kParameter ? std::optional(column.expr) : std::nullopt;
  });
  return Evaluator(bound).filter(column.input, rows);
}

TEST(Evaluator, SkipsWhatAGuardRulesOut) {
  const std::string values = "{0,5,NULL,20}::int";
  EXPECT_THAT(passing(values, "($1 <> 0) and ((10 / $1) > 1)"), ElementsAre(1));
  EXPECT_THAT(passing(values, "($1 = 0) or ((10 / $1) > 1)"), ElementsAre(0, 1));
  EXPECT_THAT(
      passing(values, "case when $1 = 0 then true when $1 < 0 then (1 / 0) > 0 else (10 / $1) = 0 end"),
      ElementsAre(0, 3));
  EXPECT_THAT(passing("{1,2}::int", "coalesce($1::int, 1 / 0) = 2"), ElementsAre(1));
  EXPECT_THAT(passing(values, "(10 / $1) >= 0", Rows{3, 1}), ElementsAre(3, 1));
  EXPECT_THROW(passing(values, "(10 / $1) > 1"), Error);
}

TEST(Evaluator, IgnoresDictionaryEntriesThatNoRowHas) {
  const std::string values = "{x,7,7,7,7,7,7,7,NULL,7}::text";
  EXPECT_EQ(passing(values, "($1 <> 'x') and ($1::text::int = 7)").size(), 8U);
  EXPECT_EQ(passing(values, "$1::text is null").size(), 1U);
}

TEST(Evaluator, RefusesWorkWithoutBound) {
  EXPECT_THROW(evaluate_constant(parse("repeat('abc', 2000000000)")), Error);
  EXPECT_THROW(evaluate_constant(parse("lpad('abc', 2000000000)")), Error);
  EXPECT_THROW(evaluate_constant(parse("1.0 ^ 1e100000")), Error);
}

TEST(Builders, InferTheTypesOfParameters) {
  std::vector<std::optional<Type>> types;
  parameter_types(parse("({1}::int8 > $1) and (($2 * 1.5) > 2) and (length($4) = 1)"), types);
  EXPECT_THAT(types, ElementsAre(kBigint, kNumeric, std::nullopt, kText));
}

TEST(Builders, RefuseAListedValueThatCannotBeConverted) {
  EXPECT_THROW(parse("{1}::real in (1e40, 1, 2)"), Error);
}

TEST(Builders, NeedAClockForNow) {
  EXPECT_EQ(call("now", {}, {.now = timestamp(5)}), constant(kTimestamp, int64_t{5}));
  EXPECT_THROW(call("now", {}), Error);
}

TEST(Builders, RefuseNestingThatDoublesTheTree) {
  Expr nested = column(0, kInteger);
  const auto nest = [&] {
    for (int depth = 0; depth < 40; ++depth) nested = call("nullif", {nested, number("1")});
  };
  EXPECT_THROW(nest(), Error);
}

TEST(Rewrite, FindsBoundsInTheColumnsOwnType) {
  const auto bound = as_bound(parse("5 < {1}::numeric(9,3)"));
  ASSERT_TRUE(bound);
  EXPECT_EQ(bound->relation, Bound::Relation::kGreater);
  EXPECT_THAT(bound->values, ElementsAre(constant({TypeId::kNumeric, 9, 3}, int64_t{5000})));
  EXPECT_EQ(as_bound(parse("{1}::int2 in (1, 2, 3)"))->values.size(), 3U);
  EXPECT_FALSE(as_bound(parse("{1}::int > 5.5")));
  EXPECT_FALSE(as_bound(parse("{1}::int <> 5")));
}

TEST(Rewrite, SplitsRemapsAndPrints) {
  const Expr condition = parse("({1}::int > (1 + 1)) and (true and not ({x}::text = 'it'))");
  EXPECT_EQ(to_sql(condition, kNames), "((a > 2) AND (b <> 'it'))");
  EXPECT_EQ(conjunction(conjuncts(condition)), condition);
  EXPECT_THAT(columns_used(remap_columns(condition, [](uint32_t index) { return index + 5; })),
              ElementsAre(5, 6));
  EXPECT_FALSE(can_fail(condition));
  EXPECT_TRUE(can_fail(parse("{1}::int + 1")));
}

TEST(Expr, AStoredCallKeepsTheMeaningOfItsZone) {
  const Expr noon = cast(literal("2026-06-15 12:00Z"), kTimestamp);
  EXPECT_EQ(to_sql(call("timezone", {text("CET"), noon})), "'2026-06-15 13:00:00'");
  // As 0.2.0 stored the same SQL.
  const Expr stored = make_call("timezone", kLocalTimestamp, {text("CET"), noon});
  EXPECT_EQ(to_sql(evaluate_constant(stored)), "'2026-06-15 14:00:00'");
}

}  // namespace
}  // namespace millrace::expr
