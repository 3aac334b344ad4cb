#include "expr/tally.h"

#include <gtest/gtest.h>

#include <random>

#include "column/builder.h"
#include "column/kernels.h"
#include "expr/columns.h"

namespace millrace::expr {
namespace {

constexpr size_t kRows = 3000;

template <class T>
Column random_column(Type type, std::span<const T> choices, std::mt19937_64& random) {
  ColumnBuilder column(type);
  for (size_t row = 0; row < kRows; ++row) {
    if (random() % 10 == 0) {
      column.add_nulls(1);
    } else {
      *column.extend<T>(1) = choices[random() % choices.size()];
    }
  }
  return column.view();
}

std::vector<State> every_light_state(const Batch& batch) {
  using enum State::Kind;
  std::vector<State> states = {State()};
  for (uint32_t i = 0; i < batch.columns.size(); ++i) {
    for (const State::Kind kind : {kCount, kSum, kMin, kMax})
      states.push_back({kind, {column(i, batch.columns[i].type)}});
  }
  states.push_back({.kind = kCount, .inputs = {column(1, kBigint)}, .distinct = true});
  return states;
}

// Each batch draws from the first few of the values, so that some fill a block with the largest that fit it.
void expect_what_accumulators_give(size_t group_count, size_t one_row_in, size_t choices) {
  constexpr int64_t kLargest = (int64_t{1} << (Block::kLowBits - 1)) - 1;
  constexpr int64_t kBigints[] = {kLargest, -kLargest - 1, 0, 7, kLargest + 1, INT64_MAX, INT64_MIN};
  constexpr int32_t kIntegers[] = {INT32_MAX, INT32_MIN, 0, -1, 5, 6, 7};
  constexpr double kDoubles[] = {
      0x1.fffffffffffffp35, -0x1.fffffffffffffp-10, 229.3, -0.0, 0x1p36, 1e-30, NAN};
  std::mt19937_64 random(group_count + choices);
  const auto random_batch = [&] {
    return Batch{{random_column(kDouble, std::span(kDoubles, choices), random),
                  random_column(kBigint, std::span(kBigints, choices), random),
                  random_column(kInteger, std::span(kIntegers, choices), random)},
                 kRows};
  };
  const std::vector<State> states = every_light_state(random_batch());
  Worksheet sheet;
  Tally tally(states);
  std::vector<Accumulator> expected(states.begin(), states.end());
  for (int round = 1; round <= 100; ++round) {
    sheet.turn_to(random_batch());
    const size_t groups_now = group_count * round / 100 + 1;
    Rows rows;
    Rows groups;
    for (uint32_t row = 0; row < kRows; row += one_row_in) {
      rows.push_back(row);
      groups.push_back(random() % groups_now);
    }
    tally.grow(groups_now);
    for (int times = 0; times < 2; ++times) {
      tally.update(sheet, groups, one_row_in == 1 ? Selection() : rows);
      for (Accumulator& state : expected) {
        state.grow(groups_now);
        state.update(sheet.batch(), groups, rows);
      }
    }
    if (round % 50 != 0) continue;
    const std::span<const Accumulator> settled = tally.settle();
    for (size_t state = 0; state < states.size(); ++state) {
      const Column got = settled[state].finish();
      const Column wanted = expected[state].finish();
      for (size_t group = 0; group < groups_now; ++group)
        ASSERT_TRUE(identical_values(got, group, wanted, group)) << to_sql(states[state]);
    }
  }
}

TEST(Tally, GivesWhatAccumulatorsDo) {
  for (const size_t groups : {0, 5, 2000, 20'000}) {
    for (const size_t one_row_in : {1, 3, 20}) {
      for (const size_t choices : {1, 2, 4, 6, 7}) expect_what_accumulators_give(groups, one_row_in, choices);
    }
  }
}

}  // namespace
}  // namespace millrace::expr
