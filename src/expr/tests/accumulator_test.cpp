#include "expr/accumulator.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "column/builder.h"
#include "expr/aggregation.h"
#include "expr/columns.h"
#include "expr/tests/notation.h"
#include "format/print.h"

namespace millrace::expr {
namespace {

std::string printed(const Column& column, size_t row = 0) {
  return column.is_null(row) ? "NULL" : format::to_text(column, row);
}

std::string result_of(std::string_view sql) {
  const Parsed parsed = parse_notation(sql);
  Aggregation aggregation({}, parsed.states);
  aggregation.add(parsed.input);
  return printed(Evaluator(parsed.expr).evaluate(aggregation.finish()));
}

TEST(FloatSums, AreExactAndRoundedOnce) {
  EXPECT_EQ(result_of("sum({0.1,0.1,0.1,0.1,0.1,0.1,0.1,0.1,0.1,0.1}::float8)"), "1");
  EXPECT_EQ(result_of("sum({1e100,1,-1e100}::float8)"), "1");
  EXPECT_EQ(result_of("sum({1e308,1e308,-1e308}::float8)"), "1e+308");
  EXPECT_EQ(result_of("sum({5e-324,5e-324,NULL}::float8)"), "1e-323");
  EXPECT_EQ(result_of("sum({9007199254740992,1}::float8)"), "9.007199254740992e+15");
  EXPECT_EQ(result_of("sum({9007199254740992,1,1e-300}::float8)"), "9.007199254740994e+15");
  EXPECT_EQ(result_of("sum({16777216,1,1e-20}::real)"), "1.6777218e+07");
  EXPECT_EQ(result_of("sum({Infinity,1}::float8)"), "Infinity");
  EXPECT_EQ(result_of("sum({Infinity,-Infinity}::float8)"), "NaN");
  EXPECT_THROW(result_of("sum({1e308,1e308}::float8)"), Error);
}

TEST(FloatSums, SurviveOverflowOfTheFixedPointPart) {
  std::string values = "1e15";
  for (int i = 1; i < 100; ++i) values += ",1e15";
  EXPECT_EQ(result_of("sum({" + values + "}::float8)"), "1e+17");
}

TEST(FloatSums, AreSavedExactlyAndSmallIfTheyAreOfDecimals) {
  constexpr uint32_t kGroups = 1000;
  const State state{State::Kind::kSum, {column(0, kDouble)}};
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed): the test must repeat.
  const auto bytes_of_a_sum = [&](auto draw) {
    ColumnBuilder values(kDouble);
    Rows groups;
    for (uint32_t row = 0; row < 3 * kGroups; ++row) {
      values.add(static_cast<double>(draw()));
      groups.push_back(random() % kGroups);
    }
    Accumulator sums(state);
    sums.grow(kGroups);
    sums.add({{values.view()}, groups.size()}, groups);
    Buffer saved;
    sums.save(saved);
    const size_t bytes = saved.size();
    Reader in(saved.share());
    Accumulator loaded(state);
    loaded.load(in);
    // Unlike a comparison of the rounded sums, this shows every bit.
    loaded.subtract(sums);
    EXPECT_THAT(loaded.finish().as<double>(), testing::Each(0.0));
    return bytes / kGroups;
  };
  EXPECT_LE(bytes_of_a_sum([&] { return static_cast<double>(2200 + random() % 200) / 10; }), 3);
  EXPECT_LE(bytes_of_a_sum([&] { return (static_cast<double>(random() % 20'000) - 10'000) / 1000; }), 5);
  EXPECT_LE(bytes_of_a_sum([&] { return std::uniform_real_distribution(1.0, 2.0)(random); }), 7);
  bytes_of_a_sum(
      [&] { return std::ldexp(static_cast<int32_t>(random()), static_cast<int>(random() % 90) - 72); });
  bytes_of_a_sum([&] { return random() % 100 == 0 ? -1e15 : 0.1; });
}

TEST(Variance, LosesNothingToCancellation) {
  EXPECT_EQ(result_of("variance({1000000000004,1000000000007,1000000000013,1000000000016}::float8)"), "30");
  EXPECT_EQ(result_of("stddev_pop({1e200,1e200,NULL}::float8)"), "0");
  EXPECT_EQ(result_of("stddev({1}::float8)"), "NULL");
  EXPECT_EQ(result_of("var_pop({1,Infinity}::float8)"), "NaN");
}

TEST(FirstAndLast, FollowTheOrderAndKeepNulls) {
  EXPECT_EQ(result_of("first({a,b,c}::text) within group (order by {2,1,1}::int8, {x,z,y}::text)"), "c");
  EXPECT_EQ(result_of("last({1,NULL,3}::int) within group (order by {1,3,2}::int8)"), "NULL");
  EXPECT_EQ(result_of("min({-1.5,-10,-1.55,-9.99}::numeric)"), "-10");
}

TEST(Percentiles, CheckTheirFraction) {
  EXPECT_EQ(result_of("percentile_cont(NULL) within group (order by {1,2}::int)"), "NULL");
  EXPECT_THROW(result_of("approx_percentile({1,2}::int, 1.5)"), Error);
}

Batch sequence(int64_t count) {
  return {{{kBigint, generate<int64_t>(count, [](size_t row) { return row; })}}, static_cast<size_t>(count)};
}

double estimate(const AggregateCall& aggregate, const Batch& input) {
  std::vector<State> states;
  const Expr result = cast(plan_aggregate(aggregate, states, 0), kDouble);
  Aggregation aggregation({}, states);
  aggregation.add(input);
  return Evaluator(result).evaluate(aggregation.finish()).as<double>()[0];
}

TEST(Sketches, StayWithinTheirErrors) {
  const Expr value = column(0, kBigint);
  EXPECT_EQ(estimate({"approx_count_distinct", {value}}, sequence(512)), 512);
  for (const int count : {513, 5000, 300'000}) {
    EXPECT_NEAR(estimate({"approx_count_distinct", {value}}, sequence(count)), count, count * 0.05);
    EXPECT_NEAR(estimate({"approx_percentile", {value, number("0.9")}}, sequence(count)), count * 0.9,
                count * 0.004 + 1);
  }
}

class EveryState : public testing::Test {
 protected:
  static constexpr uint32_t kGroups = 7;
  static constexpr size_t kRows = 6000;

  EveryState() {
    const std::vector types{kBigint, kDouble, kText, kBigint};
    BatchBuilder rows(types);
    for (size_t row = 0; row < kRows; ++row) {
      random_() % 9 == 0 ? rows[0].add_null() : rows[0].add(static_cast<int64_t>(random_()));
      rows[1].add(std::ldexp(static_cast<int32_t>(random_()), static_cast<int>(random_() % 200) - 120));
      rows[2].add_string(std::to_string(random_() % 50));
      rows[3].add(static_cast<int64_t>(random_() % 100));
      groups_.push_back(random_() % kGroups);
    }
    input_ = rows.view();
    const Expr whole = column(0, kBigint);
    const Expr real = column(1, kDouble);
    const Expr word = column(2, kText);
    const Expr ratio = call("/", {whole, number("7.0")});
    for (const Expr& value : {whole, real, ratio}) {
      for (const char* name : {"avg", "min", "max", "stddev", "approx_count_distinct"}) plan({name, {value}});
      plan({.name = "sum", .args = {value}, .filter = call("<", {word, literal("3")}), .distinct = true});
      plan({"approx_percentile", {value, number("0.5")}});
      plan({.name = "percentile_disc", .args = {number("0.3")}, .order = {value}});
      plan({.name = "last", .args = {value}, .order = {column(3, kBigint), word}});
    }
    plan({"min", {word}});
  }

  void plan(const AggregateCall& aggregate) { plan_aggregate(aggregate, states_, 0); }

  Accumulator over(const State& state, RowSpan rows) const {
    Accumulator accumulator(state);
    accumulator.grow(kGroups);
    accumulator.update(input_, gather(groups_, rows), rows);
    return accumulator;
  }

  static void expect_same(const Accumulator& a, const Accumulator& b) {
    const Column left = a.finish();
    const Column right = b.finish();
    ASSERT_EQ(left.type, a.state().type());
    ASSERT_EQ(left.size(), right.size());
    for (size_t group = 0; group < left.size(); ++group) {
      EXPECT_EQ(bytes_of(left, group), bytes_of(right, group)) << to_sql(a.state());
    }
  }

  std::mt19937_64 random_{2};  // NOLINT(bugprone-random-generator-seed)
  Batch input_;
  Rows groups_;
  std::vector<State> states_;
};

TEST_F(EveryState, ThatPicksARowFlagsJustTheCellsThatAMergeNeeds) {
  const Rows groups = all_rows(kGroups);
  const Rows rows = all_rows(kRows);
  for (const State& state : states_) {
    if (!state.picks_a_row()) continue;
    Accumulator of_all = over(state, {});
    Accumulator of_flagged = of_all;
    size_t flagged = 0;
    for (size_t first = 0; first < kRows; first += 20) {
      const Accumulator part = over(state, RowSpan(rows).subspan(first, 20));
      std::vector<uint8_t> flags(kGroups);
      of_flagged.flag_changes(part, groups, {}, flags);
      Rows needed = groups;
      std::erase_if(needed, [&](uint32_t group) { return flags[group] == 0; });
      if (!needed.empty()) of_flagged.merge(part, needed, needed);
      flagged += needed.size();
      of_all.merge(part);
      expect_same(of_flagged, of_all);
    }
    EXPECT_LT(flagged, 12 * kGroups) << to_sql(state);  // Of 300 random draws, about six beat all before.
  }
}

TEST_F(EveryState, IsTheSameWhenGroupsComeInRuns) {
  Rows by_group = all_rows(kRows);
  std::ranges::sort(by_group, {}, [&](uint32_t row) { return groups_[row]; });
  const auto expect_all_same = [&] {
    for (const State& state : states_) expect_same(over(state, by_group), over(state, all_rows(kRows)));
  };
  expect_all_same();
  // Values of like size take another path.
  for (const int exponent : {-30, -12, 0, 9, 29, 31}) {
    ColumnBuilder alike(kDouble);
    for (size_t row = 0; row < kRows; ++row) {
      const double value = std::ldexp((random_() % 9000 + 1000) / 9.9, exponent);
      row % 97 == 0 ? alike.add_null() : alike.add(row % 3 == 0 ? -value : value);
    }
    input_.columns[1] = alike.view();
    expect_all_same();
  }
}

TEST_F(EveryState, IgnoresOrderAndPartitioning) {
  Rows rows = all_rows(kRows);
  std::ranges::shuffle(rows, random_);
  Rows order = all_rows(kGroups);
  for (const State& state : states_) {
    Accumulator merged(state);
    merged.grow(kGroups);
    for (size_t begin = 0; begin < kRows; begin += 1500) {
      std::ranges::shuffle(order, random_);
      Buffer saved;
      over(state, RowSpan(rows).subspan(begin, 1500)).take(order).save(saved);
      Accumulator part(state);
      Reader in(saved.share());
      part.load(in);
      merged.merge(part, RowSpan(order).first(3), Rows{0, 1, 2});
      merged.merge(part, RowSpan(order).subspan(3), Rows{3, 4, 5, 6});
    }
    expect_same(Accumulator(merged), over(state, all_rows(kRows)));
  }
}

TEST_F(EveryState, GivesTheSameOnRunsOfOneGroup) {
  Rows sorted = all_rows(kRows);
  std::ranges::sort(sorted, {}, [&](uint32_t row) { return groups_[row]; });
  for (const State& state : states_) expect_same(over(state, sorted), over(state, all_rows(kRows)));
}

TEST_F(EveryState, RollsUpIntoOneGroup) {
  for (const State& state : states_) {
    Accumulator rolled(state);
    rolled.grow(1);
    Accumulator direct = rolled;
    rolled.merge(over(state, all_rows(kRows)), Rows(kGroups, 0));
    direct.update(input_, Rows(kRows, 0));
    expect_same(rolled, direct);
  }
}

TEST_F(EveryState, SubtractsExactlyIfInvertible) {
  const Rows rows = all_rows(kRows);
  for (const State& state : states_) {
    if (!state.invertible()) continue;
    Accumulator rest = over(state, rows);
    rest.subtract(over(state, RowSpan(rows).first(kRows - 10)));
    expect_same(rest, over(state, RowSpan(rows).last(10)));
  }
}

TEST_F(EveryState, UndoesMergesIfItCan) {
  const Rows rows = all_rows(kRows);
  constexpr size_t kPaneRows = 40;
  const auto panes = [&](const State& state, size_t first, size_t count) {
    return over(state, RowSpan(rows).subspan(first * kPaneRows, count * kPaneRows));
  };
  for (const State& state : states_) {
    if (!state.can_undo_merges()) continue;
    Accumulator window = panes(state, 0, 1);
    window.merge(panes(state, 1, 1));
    for (size_t last = 2; last < kRows / kPaneRows; ++last) {
      window.merge(panes(state, last, 1));
      Accumulator copy = window;
      for (Accumulator* each : {&window, &copy}) {
        each->subtract(panes(state, last - 2, 1));
        expect_same(*each, panes(state, last - 1, 2));
      }
    }
  }
}

TEST_F(EveryState, RefusesATruncatedEncoding) {
  for (const State& state : states_) {
    Buffer saved;
    over(state, all_rows(100)).save(saved);
    Reader in(saved.share().slice(0, saved.size() - 1));
    EXPECT_THROW(Accumulator(state).load(in), Error) << to_sql(state);
  }
}

TEST(Aggregation, SplitsByKeyAndSharesStates) {
  std::vector<State> states;
  for (const char* name : {"sum", "avg", "count"}) plan_aggregate({name, {column(0, kBigint)}}, states, 1);
  EXPECT_EQ(states.size(), 2U);

  const std::vector keys{call("%", {column(0, kBigint), number("100")})};
  Aggregation whole(keys, states);
  whole.add(sequence(1000));
  Aggregation copy(keys, states);
  for (const Rows& shard : whole.split(3)) {
    EXPECT_GT(shard.size(), 10U);
    Buffer saved;
    whole.save(saved, shard);
    Reader in(saved.share());
    copy.merge_saved(in);
  }
  copy.merge(whole);
  ASSERT_EQ(copy.size(), 100U);
  const Batch result = copy.finish();
  for (size_t row = 0; row < result.rows; ++row) {
    EXPECT_EQ(printed(result.columns[2], row),
              std::to_string(2 * (4500 + 10 * result.columns[0].as<int64_t>()[row])));
  }
}

TEST(Accumulators, MergeRunsOfNeighboursAsTheyDoSingleGroups) {
  constexpr uint32_t kGroups = 700;
  for (const char* name : {"count", "max"}) {
    std::vector<State> states;
    plan_aggregate({name, {column(0, kBigint)}}, states, 0);
    for (const uint32_t gap_every : {2, 15, 17, 40, 1000}) {
      std::mt19937 random(gap_every);
      Rows groups(5000);
      for (uint32_t& group : groups) group = random() % kGroups;
      Accumulator from(states[0]);
      from.grow(kGroups);
      from.update(sequence(groups.size()), groups);
      Rows sources;
      Rows targets;
      for (uint32_t source = 0, target = 3; source < kGroups; ++source, ++target) {
        if (random() % gap_every == 0) continue;
        if (random() % gap_every == 0) target = random() % kGroups;
        sources.push_back(source);
        targets.push_back(target);
      }
      Accumulator together(states[0]);
      together.grow(2 * kGroups);
      Accumulator singly = together;
      together.merge(from, targets, sources);
      for (size_t i = 0; i < sources.size(); ++i)
        singly.merge(from, {&targets[i], 1}, RowSpan(&sources[i], 1));
      EXPECT_EQ(together.finish().values, singly.finish().values) << name << " " << gap_every;
      EXPECT_EQ(from.take(sources).finish().values, from.finish().take(sources).values);
    }
  }
}

}  // namespace
}  // namespace millrace::expr
