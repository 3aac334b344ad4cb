// Panes that have lost records equal panes that never had them, for every kind of state.
#include "window/panes/removal.h"

#include <gtest/gtest.h>

#include "column/builder.h"
#include "column/flags.h"
#include "expr/runners_up.h"
#include "lsm/rows/keys.h"
#include "window/merging/merged_panes.h"
#include "window/panes/block_memo.h"
#include "window/panes/slider.h"
#include "window/panes/subset.h"
#include "window/tests/model.h"

namespace millrace::window {
namespace {

using expr::AggregateCall;

constexpr TimeRange kStretch{Timestamp(), Timestamp(10s)};

std::vector<AggregateCall> aggregates() {
  const expr::Expr load = col("load");
  const expr::Expr half = expr::number("0.5");
  return {{"count"},
          {"count", {}, compare("load", ">", "50")},
          {"sum", {load}},
          {"sum", {expr::call("/", {expr::cast(load, expr::kNumeric), expr::number("4")})}},
          {"stddev", {col("voltage")}},
          {"max", {load}},
          {"min", {col("tariff")}, compare("load", ">", "50")},
          {.name = "last", .args = {load}, .order = {col("meter")}},
          {.name = "count", .args = {col("tariff")}, .distinct = true},
          {.name = "count", .args = {load}, .distinct = true},
          {"approx_count_distinct", {load}},
          {"approx_percentile", {load, half}},
          {.name = "percentile_disc", .args = {half}, .order = {load}}};
}

std::vector<PackedPane> pane_of(const PaneSet& set, std::span<const Record> records,
                                TimeRange stretch = kStretch) {
  if (records.empty()) return {};
  const Batch rows = batch_of(records);
  expr::GroupTable table(set.def.key_types());
  Rows groups;
  table.assign({{rows.columns[set.def.keys[0].index]}, rows.rows}, groups);
  std::vector<expr::Accumulator> states(set.def.states.begin(), set.def.states.end());
  for (expr::Accumulator& state : states) {
    state.grow(table.size());
    state.update(rows, groups);
  }
  return split(set.def, stretch, rows.rows, table.keys(), states, 1);
}

Slider slider_of(const PaneSet& set) { return {set, lsm::consecutive(set.def.states.size())}; }

Lines totals(Slider& slider, const Panes& panes, TimeRange window = kStretch) {
  slider.move_to(panes, window);
  Batch all = panes.keys;
  for (uint32_t state = 0; state < panes.set->def.states.size(); ++state) {
    if (!expr::is_runners_up(panes.set->def.states[state]))
      all.columns.push_back(slider.state(state).finish());
  }
  Lines lines =
      lines_of(all.take(rows_where(all.rows, [&](size_t group) { return slider.presence()[group] > 0; })));
  lines.push_back(std::to_string(panes.records_within(window)));
  return lines;
}

Lines totals(const SharedPaneSet& set, std::span<const PackedPane> panes, TimeRange window = kStretch) {
  PaneStore store(set);
  store.add(panes);
  Slider slider = slider_of(*set);
  return totals(slider, *store.snapshot(), window);
}

struct Outcomes {
  size_t subtracted = 0;
  size_t read_again = 0;
  size_t mended = 0;
};

// Corrects and deletes random records until `records_left`, in sets with some of these aggregates.
void check_removals(std::span<const AggregateCall> all, bool has_runners_up, size_t records_left,
                    Outcomes& outcomes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    PaneSetDef def{.windows = {{10s, 10s}}, .keys = {col("district")}};
    for (uint64_t left = 1 + random.below(2); left > 0; --left)
      expr::plan_aggregate(all[random.below(all.size())], def.states, 0);
    for (const expr::State& state : has_runners_up ? def.states : std::vector<expr::State>()) {
      if (const auto more = expr::runners_up_of(state)) def.states.push_back(*more);
    }
    const auto set = std::make_shared<const PaneSet>(def);
    std::vector<Record> records(records_left + 8 + random.below(40));
    for (int64_t meter = 0; Record& record : records) (record = random_record(random, {})).meter = meter++;
    PaneStore store(set);
    store.add(pane_of(*set, records));
    Slider running = slider_of(*set);

    while (records.size() > records_left) {
      totals(running, *store.snapshot());
      std::swap(records[random.below(records.size())], records.back());
      const std::vector<Record> removed(records.end() - 2, records.end());
      records.resize(records.size() - 2);
      std::vector<Record> added(removed.begin(), removed.begin() + static_cast<int>(random.below(3)));
      for (Record& record : added) {
        const Record other = random_record(random, {});
        random.below(4) > 0 ? void(record.load = other.load) : void(record.district = other.district);
        records.push_back(record);
      }

      const StretchPanes panes{.stored = kStretch, .deltas = pane_of(*set, added)};
      Removal removal =
          plan_removal(store, *store.snapshot(), kStretch, pane_of(*set, removed), panes).value();
      ++(removal.lost.rows > 0 ? outcomes.read_again : outcomes.subtracted);
      outcomes.mended += removal.mended.cell_count;
      if (removal.lost.rows > 0) removal.read_again = pane_of(*set, records);
      store.patch(panes.deltas);
      store.remove(std::array{removal});
      if (random.below(2) == 0) store.compact(kStretch, {.in_any_order = true});
      if (seed % 2 == 0) store.pack({});

      const Lines expected = totals(set, pane_of(*set, records));
      const SharedPanes left = store.snapshot();
      ASSERT_EQ(totals(running, *left), expected);
      ASSERT_EQ(totals(set, left->packed(left->list)), expected) << "as a follower has them";
    }
  }
}

TEST(Removals, LeaveThePanesOfTheRecordsThatRemain) {
  for (const bool has_runners_up : {false, true}) {
    Outcomes outcomes;
    check_removals(aggregates(), has_runners_up, 2, outcomes);
    EXPECT_GT(outcomes.subtracted, 1000);
    EXPECT_GT(outcomes.read_again, 1000);
    EXPECT_EQ(outcomes.mended > 0, has_runners_up);
  }
}

// A merger's store with eight stretches of a few thousand groups, and a window of six that slides over them.
class LargePanes : public testing::TestWithParam<size_t> {
 protected:
  static constexpr size_t kStretches = 8;
  static constexpr int32_t kGroups = 2600;

  LargePanes() {
    PaneSetDef def{.windows = {{60s, 10s}}, .keys = {col("district")}, .states = {expr::State()}};
    expr::plan_aggregate(aggregates()[GetParam()], def.states, 0);
    if (const auto more = expr::runners_up_of(def.states.back())) def.states.push_back(*more);
    set_ = std::make_shared<const PaneSet>(def);
    store_.emplace(set_, 1);
    for (size_t i = 0; i < kStretches; ++i) {
      for (int meter = 0; meter < 2 * kGroups; ++meter) {
        Record& record = records_[i].emplace_back(random_record(random_, {}));
        record.meter = meter;
        record.district = static_cast<int32_t>(random_.below(kGroups));
      }
      store_->add(pane_of(*set_, records_[i], stretch(i)));
    }
    store_->pack({});
  }

  static TimeRange stretch(size_t i) { return {Timestamp(10s * i), Timestamp(10s * (i + 1))}; }

  // Deletes five records, and adds one.
  void correct(size_t i) {
    std::vector<Record>& records = records_[i];
    const std::vector<Record> removed(records.end() - 5, records.end());
    records.resize(records.size() - 5);
    std::vector<Record> added{removed[0]};
    added[0].load = random_.below(100);
    records.insert(records.begin(), added[0]);
    const StretchPanes panes{.stored = stretch(i), .deltas = pane_of(*set_, added, stretch(i))};
    Removal removal =
        plan_removal(*store_, *store_->snapshot(), stretch(i), pane_of(*set_, removed, stretch(i)), panes)
            .value();
    if (removal.lost.rows > 0) removal.read_again = pane_of(*set_, records, stretch(i));
    store_->patch(panes.deltas);
    store_->remove(std::array{removal});
    store_->compact(stretch(i), {.only_like_sizes = true, .in_any_order = true});
    store_->pack({});
  }

  Lines expected(TimeRange window) const {
    std::vector<PackedPane> all;
    all.reserve(kStretches);
    for (size_t i = 0; i < kStretches; ++i) all.push_back(pane_of(*set_, records_[i], stretch(i))[0]);
    return totals(set_, all, window);
  }

  sim::Random random_{1};
  SharedPaneSet set_;
  std::optional<PaneStore> store_;
  std::array<std::vector<Record>, kStretches> records_;
};

TEST_P(LargePanes, LoseRecordsWithoutBeingCopiedOrAddedUpAgain) {
  Slider running = slider_of(*set_);
  const SharedPanes first = store_->snapshot();
  for (size_t step = 0; step < 9; ++step) {
    const TimeRange window{stretch(step / 3).begin, stretch(step / 3 + 5).end};
    running.move_to(*store_->snapshot(), window);
    correct(step % 4 + 2);
    ASSERT_EQ(totals(running, *store_->snapshot(), window), expected(window)) << step;
  }
  const SharedPanes left = store_->snapshot();
  EXPECT_EQ(left->generation, first->generation);
  size_t cells_copied = 0;
  for (const PackedPane& pane : left->packed(left->list, ids_of(first->list)))
    cells_copied += pane.cell_count;
  EXPECT_LT(cells_copied, 9 * 2 * 6);

  // A follower takes over, and so do the two halves of its shard.
  const TimeRange window{stretch(1).begin, stretch(6).end};
  const std::vector<PackedPane> copy = left->packed(left->list);
  EXPECT_EQ(totals(set_, copy, window), expected(window));
  Lines of_halves;
  for (const uint32_t shard : {0, 1}) {
    std::vector<PackedPane> half;
    half.reserve(copy.size());
    for (const PackedPane& pane : copy) half.push_back(part_of(set_->def, pane, {shard, 2}));
    const Lines lines = totals(set_, half, window);
    of_halves.insert(of_halves.begin(), lines.begin(), lines.end() - (shard == 0 ? 0 : 1));
  }
  std::ranges::sort(of_halves.begin(), of_halves.end() - 1);
  Lines whole = expected(window);
  std::ranges::sort(whole.begin(), whole.end() - 1);
  EXPECT_EQ(of_halves, whole);
  PaneStore successor(set_, 1 << 20);
  successor.add(copy);
  EXPECT_EQ(ids_of(successor.snapshot()->list), ids_of(left->list));

  // A purge leaves no cell hidden.
  store_->compact({}, {});
  const SharedPanes purged = store_->snapshot();
  EXPECT_EQ(ids_of(purged->list).size(), kStretches);
  EXPECT_EQ(totals(set_, purged->packed(purged->list), window), expected(window));
}

// A sum, an extreme, the last value, two kinds of DISTINCT and a percentile.
// The first subset of a stretch searches its panes, and later ones take their cells from its sum.
TEST_P(LargePanes, GiveSubsetsTheSameTotalsFromTheSumsOfAMemo) {
  const Rows states = lsm::consecutive(set_->def.states.size());
  BlockMemo memo(SIZE_MAX);
  std::vector<SharedPanes> versions;  // They must outlive the memo's use.
  size_t joined = 0;
  for (size_t step = 0; step < 12; ++step) {
    correct(random_.below(kStretches));
    // A group that the sums of the other stretches have never heard of.
    Record newcomer = random_record(random_, {});
    newcomer.district = kGroups + static_cast<int32_t>(step);
    store_->patch(pane_of(*set_, std::array{newcomer}, stretch(0)));
    const Panes& panes = *versions.emplace_back(store_->snapshot());
    Rows groups = rows_where(panes.keys.rows - 1, [&](size_t) { return random_.below(20) == 0; });
    groups.push_back(panes.keys.rows - 1);
    std::vector<TimeRange> windows;
    for (size_t i = step % 3; i <= 2; ++i) windows.push_back(hull(stretch(i), stretch(i + 5)));

    const Panes plain = Subset(panes.keys, groups, states).of(panes, {});
    const BlockMemo::Use use(&memo);
    const Panes summed =
        Subset(panes.keys, groups, states).of_windows(panes, windows.front(), windows.back());
    joined += summed.list.size() < 6 ? 1 : 0;
    Slider of_plain = slider_of(*set_);
    Slider of_summed = slider_of(*set_);
    // Without the count of records, which a subset does not keep for the panes that it leaves out.
    const auto rows = [](Lines lines) { return Lines(lines.begin(), lines.end() - 1); };
    for (const TimeRange window : windows)
      ASSERT_EQ(rows(totals(of_summed, summed, window)), rows(totals(of_plain, plain, window))) << step;
  }
  EXPECT_EQ(joined > 0, std::ranges::none_of(set_->def.states, lists_values));
}

INSTANTIATE_TEST_SUITE_P(Removals, LargePanes, testing::Values(2, 5, 7, 8, 9, 12));

TEST(PackedPanes, TakeFewBytesAndKeepTheirCellsWhenGroupsAreRenumbered) {
  PaneSetDef def{.windows = {{10s, 10s}}, .keys = {col("district")}};
  for (const char* name : {"count", "sum", "max"}) expr::plan_aggregate({name, {col("load")}}, def.states, 0);
  const auto set = std::make_shared<const PaneSet>(def);
  sim::Random random(1);
  std::vector<Record> records(15'000);
  for (int32_t district = 0; Record& record : records)
    (record = random_record(random, {})).district = district++;
  const TimeRange earlier{kStretch.begin - 10s, kStretch.begin};
  PaneStore store(set, 1);
  store.add(pane_of(*set, std::span(records).first(10'000), earlier));
  store.add(pane_of(*set, std::span(records).last(5000)));
  store.pack({});
  store.erase(earlier);
  store.collect_garbage();
  const SharedPanes left = store.snapshot();
  EXPECT_EQ(left->keys.rows, 5000);
  EXPECT_LT(left->list[0]->memory_bytes, 6 * 5000);
  Slider slider = slider_of(*set);
  EXPECT_EQ(totals(slider, *left), totals(set, pane_of(*set, std::span(records).last(5000))));
}

TEST(Removals, RunnersUpTellTheThreeBestValuesHoweverTheRowsWereDivided) {
  const expr::State state =
      expr::runners_up_of({expr::State::Kind::kMin, {expr::column(0, expr::kBigint)}}).value();
  const auto cell_of = [&](std::span<const int64_t> values) {
    ColumnBuilder column(expr::kBigint);
    column.add_null();
    for (const int64_t value : values) column.add(value);
    expr::Accumulator cell(state);
    cell.grow(1);
    cell.update({{column.view()}, column.size()}, Rows(column.size()));
    return cell;
  };
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    sim::Random random(seed);
    const uint64_t spread = 1 + random.below(seed % 2 == 0 ? 5 : 500);
    expr::Accumulator sum = cell_of({});
    std::map<int64_t, size_t> counts;
    for (uint64_t parts = 1 + random.below(4); parts > 0; --parts) {
      std::vector<int64_t> part(random.below(seed % 3 == 0 ? 400 : 6));
      for (int64_t& value : part) ++counts[value = INT64_MAX - static_cast<int64_t>(random.below(spread))];
      sum.merge(cell_of(part));
    }
    for (int place = 0; place < 3 && !counts.empty(); ++place, counts.erase(counts.begin())) {
      const auto [best, count] = *counts.begin();
      for (size_t left = count; left > 0; --left, sum.subtract(cell_of({&best, 1}))) {
        const Column told = sum.finish();
        ASSERT_TRUE(!told.is_null(0) && told.as<int64_t>()[0] == best) << seed;
      }
    }
    ASSERT_TRUE(sum.finish().is_null(0)) << seed;
  }
}

TEST(Removals, SeldomReadAnExtremeAgainThatHasRunnersUp) {
  const std::vector<AggregateCall> extremes = {
      {"max", {col("load")}}, {"min", {expr::cast(col("load"), expr::kDouble)}}, {"min", {col("voltage")}}};
  Outcomes outcomes;
  check_removals(extremes, true, 1000, outcomes);
  EXPECT_GT(outcomes.mended, 20 * (outcomes.read_again + 1));
}

TEST(Removal, IsPassedOverIfItsHistoryHasGoneSinceItWasPlanned) {
  constexpr TimeRange kWindow{kStretch.begin, kStretch.begin + 15s};  // Of which only a part goes.
  PaneSetDef def{.windows = {{15s, 15s}}, .keys = {col("district")}};
  expr::plan_aggregate({"count"}, def.states, 0);
  const auto set = std::make_shared<const PaneSet>(def);
  const std::vector<Record> records{{.district = 1}, {.district = 2}};
  const TimeRange sealed{kStretch.begin, kStretch.end + 1min};
  MergedPanes panes(set, 1);
  panes.apply({.kind = Edit::Kind::kStart, .sealed = sealed, .added = pane_of(*set, records)}, 0, false);
  const Removal removal = plan_removal(panes.store(), *panes.holding().panes, kWindow,
                                       pane_of(*set, std::span(records).first(1)), {.stored = kWindow})
                              .value();
  panes.apply({.kind = Edit::Kind::kUpdate, .sealed = sealed}, 0, false);
  ASSERT_EQ(panes.holding().sealed.begin, kStretch.end);
  panes.apply({.kind = Edit::Kind::kUpdate, .sealed = sealed, .removals = {removal}}, 0, false);
  EXPECT_TRUE(panes.holding().panes->list.empty());
}

}  // namespace
}  // namespace millrace::window
