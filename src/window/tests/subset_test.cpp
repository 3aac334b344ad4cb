// The cells of some groups are found in a pane, however it keeps them and however many are wanted.
#include <gtest/gtest.h>

#include <thread>

#include "column/builder.h"
#include "column/flags.h"
#include "expr/columns.h"
#include "window/panes/block_memo.h"
#include "window/panes/subset.h"
#include "window/tests/model.h"

namespace millrace::window {
namespace {

constexpr uint32_t kGroups = 9000;

// About one in so many.
Rows some_of(RowSpan all, size_t sparseness, sim::Random& random) {
  Rows some;
  std::ranges::copy_if(all, std::back_inserter(some),
                       [&](uint32_t) { return random.below(sparseness) == 0; });
  return some;
}

// The maximum of each cell is its group's number.
States cells_of(RowSpan groups) {
  std::vector<expr::State> states;
  expr::plan_aggregate({"max", {expr::column(0, expr::kBigint)}}, states, 0);
  ColumnBuilder values(expr::kBigint);
  for (const int64_t group : groups) values.add(group);
  States cells(states.begin(), states.end());
  cells[0].grow(groups.size());
  cells[0].update({{values.view()}, groups.size()}, expr::all_rows(groups.size()));
  return cells;
}

Pane pane_of(Rows groups, bool is_sorted, bool is_packed, sim::Random& random) {
  for (size_t left = groups.size(); !is_sorted && left > 1; --left)
    std::swap(groups[left - 1], groups[random.below(left)]);
  const auto cells = std::make_shared<States>(cells_of(groups));
  if (!is_packed) return {.loose = {.groups = groups, .states = cells, .is_sorted = is_sorted}};
  const Rows places = expr::all_rows(groups.size());
  const PackedCells by_place(std::make_shared<States>(cells_of({})), {.rows = groups.size()}, places, *cells,
                             places);
  return {.packed = std::make_shared<PackedCells>(by_place, groups)};
}

// In order. Each must have its own cell.
Rows checked_groups(const Pane& pane) {
  Rows all;
  pane.for_each_cell(0, [&](RowSpan groups, const expr::Accumulator& cells, expr::Selection selected) {
    EXPECT_TRUE(std::ranges::equal(cells.finish(selected).as<int64_t>(), groups));
    all.insert(all.end(), groups.begin(), groups.end());
  });
  std::ranges::sort(all);
  return all;
}

TEST(CellPicker, FindsTheWantedCellsThatAreNotHidden) {
  constexpr std::array<size_t, 4> kSparseness{1, 2, 30, 700};
  const Rows all = expr::all_rows(kGroups);
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    const Rows held = some_of(all, kSparseness[random.below(3)], random);
    Pane pane = pane_of(held, random.below(3) > 0, random.below(3) > 0, random);
    if (pane.packed) pane.hidden = some_of(held, kSparseness[1 + random.below(3)], random);
    Rows shown;
    std::ranges::set_difference(held, pane.hidden, std::back_inserter(shown));
    ASSERT_EQ(checked_groups(pane), shown);

    CellPicker picker(some_of(all, kSparseness[random.below(4)], random), {0});
    Rows expected;
    std::ranges::set_intersection(shown, picker.groups(), std::back_inserter(expected));
    const Pane cut = picker.cut(pane);
    ASSERT_EQ(checked_groups(cut), expected);
    ASSERT_EQ(picker.groups_in(pane), cut.loose.groups);
  }
}

// As a merger's reads do, each with the panes of another moment. In some rounds the memo fills up.
TEST(BlockMemo, ThreadsThatShareOneEachReadTheirOwnVersionOfAPane) {
  const Rows all = expr::all_rows(kGroups);
  sim::Random random(1);
  std::vector<Pane> panes;
  panes.reserve(12);
  for (int i = 0; i < 12; ++i)
    panes.push_back(pane_of(some_of(all, 1 + i % 2, random), i % 3 > 0, true, random));
  const Rows wanted = some_of(all, 30, random);
  const auto read = [&](BlockMemo& memo, const Rows& hidden) {
    const BlockMemo::Use use(&memo);
    for (Pane pane : panes) {
      const Rows held = checked_groups(pane);
      std::ranges::set_intersection(held, hidden, std::back_inserter(pane.hidden));
      Rows shown;
      std::ranges::set_difference(held, hidden, std::back_inserter(shown));
      EXPECT_EQ(checked_groups(pane), shown);
      Rows expected;
      std::ranges::set_intersection(shown, wanted, std::back_inserter(expected));
      EXPECT_EQ(checked_groups(CellPicker(wanted, {0}).cut(pane)), expected);
    }
  };
  for (size_t round = 0; round < 10; ++round) {
    const size_t bytes_max = round % 2 == 0 ? SIZE_MAX : 500'000;
    BlockMemo memo(bytes_max);
    std::vector<Rows> versions{some_of(all, 10, random)};
    while (versions.size() < 4) versions.push_back(some_of(versions.back(), 2, random));
    std::vector<std::jthread> threads;
    threads.reserve(versions.size());
    for (const Rows& hidden : versions) threads.emplace_back(read, std::ref(memo), hidden);
    threads.clear();
    EXPECT_GT(memo.memory_bytes(), 0);
    EXPECT_LE(memo.memory_bytes(), bytes_max);
  }
}

TEST(Subsets, OfAClassAreNeighboursHoweverTheirCellsCame) {
  PaneSetDef def{
      .windows = {{10s, 10s}},
      .classes = classes_for(std::vector<Terms>{{compare("load", ">", "10")}, {compare("load", ">", "20")}}),
      .keys = {expr::column(0, expr::kBigint)}};
  expr::plan_aggregate({"max", {expr::column(0, expr::kBigint)}}, def.states, 0);
  ColumnBuilder keys(expr::kBigint);
  ColumnBuilder classes(expr::kInteger);
  for (int64_t key = 0; key < kGroups; ++key) {
    keys.add(key);
    classes.add(static_cast<int32_t>(key % 2));
  }
  PaneStore store(std::make_shared<PaneSet>(def));
  store.add(std::array{pack({Timestamp(), Timestamp(10s)}, kGroups, {{keys.view(), classes.view()}, kGroups},
                            cells_of(expr::all_rows(kGroups)))});
  const SharedPanes panes = store.snapshot();
  EXPECT_EQ(groups_of_classes(*panes, {1, 0}), expr::all_rows(kGroups / 2));
  const LooseCells cells = panes->list[0]->unpacked();
  EXPECT_EQ((*cells.states)[0].finish().values, panes->keys.columns[0].take(cells.groups).values);
}

}  // namespace
}  // namespace millrace::window
