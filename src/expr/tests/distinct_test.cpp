// DISTINCT over integers, against sets of the standard library.
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

#include "column/builder.h"
#include "expr/accumulator.h"
#include "expr/columns.h"
#include "expr/types.h"

namespace millrace::expr {
namespace {

using Pairs = std::vector<std::pair<uint32_t, int64_t>>;

State distinct(State::Kind kind, Type type = kBigint) { return {kind, {column(0, type)}, {}, true}; }

Accumulator over(const State& state, size_t group_count, const Pairs& pairs) {
  ColumnBuilder values(state.inputs[0].type);
  Rows groups{0};
  values.add_null();
  for (const auto [group, value] : pairs) {
    groups.push_back(group);
    values.type() == kBigint ? values.add(value) : values.add(static_cast<int32_t>(value));
  }
  Accumulator all(state);
  all.grow(group_count);
  all.update({{values.view()}, groups.size()}, groups);
  return all;
}

Bytes saved(const Accumulator& cells) {
  Buffer out;
  cells.save(out);
  return out.share();
}

Accumulator loaded(const State& state, Bytes bytes) {
  Accumulator cells(state);
  Reader in(std::move(bytes));
  cells.load(in);
  return cells;
}

std::vector<int64_t> counts_of(const Accumulator& cells, Selection groups = {}) {
  const Column counts = cells.finish(groups);
  return {counts.as<int64_t>().begin(), counts.as<int64_t>().end()};
}

std::vector<int64_t> counts_of(const std::deque<Pairs>& panes, size_t group_count,
                               uint32_t groups_in_one = 1) {
  Pairs all;
  for (const Pairs& pane : panes) {
    for (const auto [group, value] : pane) all.emplace_back(group / groups_in_one, value);
  }
  std::ranges::sort(all);
  all.erase(std::ranges::unique(all).begin(), all.end());
  std::vector<int64_t> counts(group_count);
  for (const auto [group, value] : all) ++counts[group];
  return counts;
}

TEST(DistinctIntegers, SlideOverPanesOfAnySpreadAndSize) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const State state = distinct(State::Kind::kCount, seed % 3 == 0 ? kInteger : kBigint);
    const uint32_t group_count = 1 + random() % (seed % 2 == 0 ? 3 : 300);
    // Ids that are close, spread over all bits, or at the ends of their type.
    const uint64_t factor =
        std::array<uint64_t, 4>{1, 1009, 0x9e3779b97f4a7c15, uint64_t{1} << 63}[seed / 2 % 4];
    const uint64_t ids = 1 + random() % 5000;
    const auto draw = [&] {
      const uint64_t value = random() % ids * factor - (factor >> 63 != 0 ? random() % 3 : 7);
      return seed % 3 == 0 ? int64_t{static_cast<int32_t>(value)} : static_cast<int64_t>(value);
    };
    std::deque<Pairs> panes;
    Accumulator window(state);
    for (int step = 0; step < 20; ++step) {
      Pairs& pane = panes.emplace_back();
      Accumulator joined(state);
      for (uint64_t parts = 1 + random() % 5; parts > 0; --parts) {
        Pairs part(random() % (step % 4 == 0 ? 2000 : 20));
        for (auto& pair : part) pair = {random() % group_count, draw()};
        joined.merge(loaded(state, saved(over(state, group_count, part))));
        pane.insert(pane.end(), part.begin(), part.end());
      }
      if (random() % 2 == 0) joined.settle();
      window.merge(joined);
      const Accumulator copy = window;
      const std::vector<int64_t> before = counts_of(panes, group_count);
      if (panes.size() > 6) {
        window.subtract(over(state, group_count, panes.front()));
        panes.pop_front();
      }
      if (random() % 4 > 0) window.settle();

      const std::vector<int64_t> expected = counts_of(panes, group_count);
      ASSERT_EQ(counts_of(window), expected);
      ASSERT_EQ(counts_of(copy), before);
      ASSERT_EQ(counts_of(loaded(state, saved(window))), expected);
      ASSERT_EQ(counts_of(window.take(std::array{group_count - 1})), std::vector{expected.back()});
      Accumulator rolled_up(state);
      rolled_up.grow(group_count);
      Rows halves = all_rows(group_count);
      for (uint32_t& group : halves) group /= 2;
      rolled_up.merge(window, halves);
      ASSERT_EQ(counts_of(rolled_up), counts_of(panes, group_count, 2));
    }
  }
}

TEST(DistinctIntegers, TakeFewBytesInMemoryAndOnTheWay) {
  constexpr size_t kValues = 100'000;
  const State state = distinct(State::Kind::kCount);
  for (const auto [mask, bits_max] : {std::pair(0x3ffffULL, 8), std::pair(0xffffffffffULL, 30)}) {
    Pairs pairs;
    for (uint64_t id = 0; id < kValues; ++id) pairs.emplace_back(0, id * 0x9e3779b97f & mask);
    Accumulator window(state);
    window.merge(over(state, 1, pairs));
    window.settle();
    EXPECT_EQ(counts_of(window), std::vector<int64_t>{kValues});
    EXPECT_LT(8 * window.memory_bytes(), bits_max * kValues);
    EXPECT_LT(8 * saved(window).size(), bits_max * kValues);
  }
}

// As 0.5.1 saves them.
TEST(DistinctIntegers, LoadPairsInAnyOrder) {
  const Rows groups{2, 0, 2, 2, 0};
  const std::array<int64_t, 5> values{9, 4, -1, 5, 3};
  Buffer out;
  encode(out, uint32_t{3});
  Batch{{{kInteger, generate<uint32_t>(5, [&](size_t i) { return groups[i]; })},
         {kBigint, generate<int64_t>(5, [&](size_t i) { return values[i]; })}},
        5}
      .encode(out);
  const State state = distinct(State::Kind::kCount);
  Accumulator cells = loaded(state, out.share());
  cells.merge(over(state, 3, {{2, 5}, {2, 6}, {0, 3}}));
  EXPECT_EQ(counts_of(cells), (std::vector<int64_t>{2, 0, 4}));
}

}  // namespace
}  // namespace millrace::expr
