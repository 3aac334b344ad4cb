// The quick ways of computing, against the plain ones, on random values.
#include <absl/strings/ascii.h>
#include <gtest/gtest.h>
#include <re2/re2.h>

#include <random>

#include "column/kernels.h"
#include "expr/functions/calendar.h"
#include "expr/functions/text_search.h"
#include "expr/percentiles.h"

namespace millrace::expr {
namespace {

class FastPaths : public testing::Test {
 protected:
  size_t below(size_t limit) { return random_() % limit; }

  std::string text_of(size_t length, const std::vector<std::string_view>& letters) {
    std::string text;
    while (length-- > 0) text += letters[below(letters.size())];
    return text;
  }

  Decimal decimal(int digits_max) {
    return Decimal::parse(std::to_string(1 + below(9)) +
                          text_of(below(digits_max), {"0", "0", "1", "4", "5", "9"})) *
           Decimal{below(2) == 0 ? 1 : -1, static_cast<int>(below(digits_max))};
  }

  static Column column_of(Type type, const std::vector<std::string>& values) {
    ColumnBuilder column(type);
    for (const std::string& value : values) column.add_string(value);
    return column.view();
  }

  std::mt19937_64 random_{1};  // NOLINT(bugprone-random-generator-seed)
};

TEST_F(FastPaths, LikeFindsWhatARegularExpressionDoes) {
  for (int round = 0; round < 1500; ++round) {
    std::vector<std::string> texts(8);
    for (std::string& text : texts)
      text = text_of(below(below(2) == 0 ? 6 : 90), {"a", "b", "B", "é", "@", "`"});
    const std::string pattern = text_of(below(9), {"%", "%", "_", "a", "b", "é", "@"});
    std::string regex;
    for (const char c : pattern) regex += c == '%' ? ".*" : c == '_' ? "." : std::string(1, c);
    const Batch rows{{column_of(kText, texts)}, texts.size()};
    for (const bool folds : {false, true}) {
      const Evaluator like(call(folds ? "~~*" : "~~", {column(0, kText), text(pattern)}));
      const Column all = like.evaluate(rows);
      const RE2 expected(regex);
      for (uint32_t row = 0; row < texts.size(); ++row) {
        const bool matches = RE2::FullMatch(folds ? absl::AsciiStrToLower(texts[row]) : texts[row], expected);
        ASSERT_EQ(all.as<uint8_t>()[row] != 0, matches) << texts[row] << " LIKE " << pattern;
        ASSERT_EQ(like.filter(rows, RowSpan(&row, 1)).size(), matches ? 1U : 0U)
            << texts[row] << " LIKE " << pattern;
      }
    }
    const std::string wanted = texts[0].substr(below(texts[0].size() + 1), below(80));
    const size_t from = below(20);
    ASSERT_EQ(find_text(texts[0], wanted, from), texts[0].find(wanted, from));
  }
}

TEST_F(FastPaths, CivilDaysAreAbseils) {
  for (int32_t days = -150'000; days < 150'000; days += 7) ASSERT_EQ(civil({days}), kEpochDay + days);
  for (const int32_t days : {-2'440'588, 11'016, 2'145'042'905}) EXPECT_EQ(civil({days}), kEpochDay + days);
}

TEST_F(FastPaths, SmallNumericsGiveWhatDecimalsDo) {
  const Expr x = column(0, kNumeric);
  const Expr y = column(1, kNumeric);
  const Evaluator chain(
      call("round", {call("-", {call("*", {call("/", {x, y}), x}), call("%", {x, y})}), number("7")}));
  Accumulator sum(State{State::Kind::kSum, {call("/", {x, y})}});
  sum.grow(1);
  Decimal total;
  for (int round = 0; round < 3000; ++round) {
    const int digits = round % 3 == 0 ? 40 : 9;
    const std::array values{decimal(digits), decimal(digits), decimal(6), decimal(6)};
    const Batch rows{{column_of(kNumeric, {values[0].to_string(), values[2].to_string()}),
                      column_of(kNumeric, {values[1].to_string(), values[3].to_string()})},
                     2};
    const Column results = chain.evaluate(rows);
    sum.update(rows, Rows{0, 0});
    for (size_t row = 0; row < 2; ++row) {
      const Decimal& a = values[2 * row];
      const Decimal& b = values[2 * row + 1];
      ASSERT_EQ(results.string(row), (a / b * a - a % b).rounded(7).to_string());
      total = total + a / b;
    }
  }
  EXPECT_EQ(sum.finish().string(0), total.to_string());
}

TEST_F(FastPaths, FloatsBecomeTheNumericsThatPrintingThemGives) {
  for (const Type type : {kDouble, kReal}) {
    ColumnBuilder values(type);
    for (int i = 0; i < 20'000; ++i) {
      // Whole numbers over powers of two often end in a tie.
      const double value =
          i % 2 == 0
              ? std::ldexp(static_cast<double>(below(size_t{1} << below(54))), -static_cast<int>(below(12)))
              : std::pow(10.0, static_cast<double>(below(25)) - 9) * (1 - below(3) * 1e-16 * below(99));
      values.add<double>(type == kReal ? static_cast<float>(value) : -value);
    }
    const Column given = values.view();
    const Column cast_values = Evaluator(cast(column(0, type), kNumeric)).evaluate({{given}, given.size()});
    for (size_t row = 0; row < given.size(); ++row)
      ASSERT_EQ(cast_values.string(row),
                Decimal::from_double(given.as<double>()[row], type == kReal ? 6 : 15).to_string());
  }
}

// With this many places, a value takes the long way, and its result has as many.
TEST_F(FastPaths, LogarithmsAndRootsAreRoundedExactly) {
  using Function = Decimal (*)(const Decimal&);
  const std::array<Function, 4> functions{
      ln, sqrt, [](const Decimal& x) { return log(Decimal{10}, x); },
      [](const Decimal& x) { return exp(x % Decimal{70} - Decimal{35}); }};
  for (int round = 0; round < 400; ++round) {
    Decimal value = decimal(12);
    if (value.sign() < 0) value = -value;
    for (const Function function : functions) {
      const Decimal quick = function(value);
      ASSERT_EQ(quick.to_string(), function(value.rounded(60)).rounded(quick.scale).to_string())
          << value.to_string();
    }
  }
}

// Few distinct values are counted, many are listed, and merging brings both together.
TEST_F(FastPaths, PercentilesAreThoseOfTheSortedValues) {
  constexpr size_t kRows = 50'000;
  const State state{State::Kind::kPercentileDisc,
                    {column(0, kBigint), constant(kDouble, 0.25), boolean(true)}};
  Accumulator merged(state);
  std::array<std::vector<int64_t>, 3> all;
  for (const size_t distinct : {size_t{1} << 40, size_t{50}, size_t{9000}}) {
    ColumnBuilder values(kBigint);
    Rows groups;
    for (size_t row = 0; row < kRows; ++row)
      values.add(all[groups.emplace_back(below(all.size()))].emplace_back(below(distinct) - distinct / 2));
    Accumulator part(state);
    part.grow(all.size());
    part.update({{values.view()}, kRows}, groups);
    Buffer saved;
    part.save(saved);
    if (distinct == 50) EXPECT_LT(saved.size(), 2000U);
    Reader in(saved.share());
    part.load(in);
    merged.merge(part);
    const Column results = merged.finish();
    for (size_t group = 0; group < all.size(); ++group) {
      std::ranges::sort(all[group], std::greater());
      EXPECT_EQ(results.as<int64_t>()[group], all[group][(all[group].size() + 3) / 4 - 1]);
    }
  }
}

}  // namespace
}  // namespace millrace::expr
