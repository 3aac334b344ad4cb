#include "expr/worksheet.h"

#include <gmock/gmock.h>

#include <random>

#include "column/builder.h"
#include "column/kernels.h"
#include "expr/columns.h"
#include "expr/nodes/node.h"

namespace millrace::expr {
namespace {

using testing::ElementsAre;

template <class T>
Column column_of(Type type, std::span<const T> choices, size_t rows, std::mt19937_64& random) {
  ColumnBuilder column(type);
  for (size_t row = 0; row < rows; ++row)
    random() % 10 == 0 ? column.add_null() : column.add<T>(choices[random() % choices.size()]);
  return column.view();
}

Rows passing(Worksheet& sheet, std::span<const Expr> terms) {
  Bitmap rows;
  rows.assign_all(sheet.batch().rows);
  sheet.narrow(predicates_of(terms), rows);
  return rows.rows();
}

// The first few of `values` make a batch, so that ranks take every width.
template <class T>
void expect_what_an_evaluator_passes(Type type, std::vector<T> values) {
  constexpr std::string_view kRelations[] = {"=", "<", "<=", ">", ">=", "<>"};
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  Worksheet sheet;
  for (size_t round = 0; round < 300; ++round) {
    const size_t rows = 1 + random() % 200;
    sheet.turn_to(
        {{column_of<T>(type, std::span(values).first(1 + round % values.size()), rows, random)}, rows});
    for (int condition = 0; condition < 10; ++condition) {
      std::vector<Expr> terms(1 + random() % 3);
      for (Expr& term : terms)
        term = call(kRelations[random() % 6],
                    {column(0, type), constant(type, values[random() % values.size()])});
      ASSERT_EQ(passing(sheet, terms), Evaluator(conjunction(terms)).filter(sheet.batch()))
          << to_sql(conjunction(terms));
    }
  }
}

TEST(Worksheet, PassesWhatAnEvaluatorDoes) {
  expect_what_an_evaluator_passes<int32_t>(kInteger, {0, 255, -1, 65'534, 65'535, INT32_MAX, INT32_MIN});
  expect_what_an_evaluator_passes<int64_t>(kBigint,
                                           {7, 255, 256, 70'000, UINT32_MAX, -1, INT64_MAX, INT64_MIN});
  expect_what_an_evaluator_passes<double>(kDouble, {0.0, -0.0, 1.5, -1e-300, INFINITY, -INFINITY, NAN, -NAN});
}

TEST(Worksheet, ThrowsOnlyForRowsThatAreWanted) {
  const Expr divisor = column(0, kInteger);
  const Expr quotient = call("/", {number("6"), divisor});
  const Expr is_large = call(">", {quotient, number("2")});
  const Expr is_safe = call(">", {divisor, number("0")});
  Worksheet sheet;
  for (int batch = 0; batch < 2; ++batch) {
    sheet.turn_to({{{kInteger, generate<int32_t>(4, [](size_t row) { return row; })}}, 4});
    EXPECT_THAT(passing(sheet, std::array{is_safe, is_large}), ElementsAre(1, 2));
    EXPECT_THROW(passing(sheet, std::array{is_large, is_safe}), Error);
    EXPECT_THAT(sheet.evaluate(Formula(quotient), Rows{1, 2, 3}).as<int32_t>(), ElementsAre(6, 3, 2));
    EXPECT_THROW(sheet.evaluate(Formula(quotient), Rows{0}), Error);
  }
}

TEST(WholeQuotients, OfIntegersAreExactAtEveryMultiple) {
  for (const int32_t divisor : {1, 3, 49, 1000, 46'341, INT32_MAX}) {
    const auto near_multiple = [divisor](size_t row) {
      const int64_t multiple = static_cast<int32_t>(row / 3 * 2'654'435'761) / divisor * int64_t{divisor};
      return static_cast<int32_t>(multiple + static_cast<int64_t>(row % 3) - 1);
    };
    const Batch batch{{{kInteger, generate<int32_t>(30'000, near_multiple)}}, 30'000};
    const Column quotients =
        Evaluator(call("/", {column(0, kInteger), constant(kInteger, divisor)})).evaluate(batch);
    const Column remainders =
        Evaluator(call("%", {column(0, kInteger), constant(kInteger, divisor)})).evaluate(batch);
    for (size_t row = 0; row < batch.rows; ++row) {
      ASSERT_EQ(quotients.as<int32_t>()[row], near_multiple(row) / divisor);
      ASSERT_EQ(remainders.as<int32_t>()[row], near_multiple(row) % divisor);
    }
  }
}

TEST(WholeQuotients, AreThoseOfExactDivision) {
  constexpr Type kMoney{TypeId::kNumeric, 18, 3};
  constexpr int64_t kSlots[] = {
      0, 1, -1, 4999, 5000, -5000, -5001, 300, 999'999'999'999, 999'999'999'999'999'999};
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (const char* function : {"floor", "ceil"}) {
    for (const char* divisor : {"5", "-5", "0.1", "3", "0.007", "100000000000"}) {
      const Expr whole = call(function, {call("/", {column(0, kMoney), number(divisor)})});
      EXPECT_FALSE(can_fail(whole));
      for (size_t choices = 1; choices <= std::size(kSlots); ++choices) {
        const Batch batch{{column_of(kMoney, std::span(kSlots, choices), 100, random)}, 100};
        const Column quick = Evaluator(whole).evaluate(batch);
        const Column exact = compile_function(whole)->evaluate(batch);
        for (size_t row = 0; row < batch.rows; ++row)
          ASSERT_TRUE(identical_values(quick, row, exact, row)) << to_sql(whole);
      }
    }
  }
  EXPECT_TRUE(can_fail(call("/", {column(0, kMoney), number("0.0")})));
}

}  // namespace
}  // namespace millrace::expr
