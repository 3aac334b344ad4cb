// Panes that have lost records equal panes that never had them, for every kind of state.
#include "window/panes/removal.h"

#include <gtest/gtest.h>

#include "column/builder.h"
#include "column/flags.h"
#include "expr/runners_up.h"
#include "lsm/rows/keys.h"
#include "window/panes/slider.h"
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
          {"approx_count_distinct", {load}},
          {"approx_percentile", {load, half}},
          {.name = "percentile_disc", .args = {half}, .order = {load}}};
}

std::vector<PackedPane> pane_of(const PaneSet& set, std::span<const Record> records) {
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
  return split(set.def, kStretch, rows.rows, table.keys(), states, 1);
}

Slider slider_of(const PaneSet& set) { return {set, lsm::consecutive(set.def.states.size())}; }

Lines totals(Slider& slider, const Panes& panes) {
  slider.move_to(panes, kStretch);
  Batch all = panes.keys;
  for (uint32_t state = 0; state < panes.set->def.states.size(); ++state) {
    if (!expr::is_runners_up(panes.set->def.states[state]))
      all.columns.push_back(slider.state(state).finish());
  }
  Lines lines =
      lines_of(all.take(rows_where(all.rows, [&](size_t group) { return slider.presence()[group] > 0; })));
  lines.push_back(std::to_string(panes.records_within(kStretch)));
  return lines;
}

Lines totals(const SharedPaneSet& set, std::span<const PackedPane> panes) {
  PaneStore store(set);
  store.add(panes);
  Slider slider = slider_of(*set);
  return totals(slider, *store.snapshot());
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

}  // namespace
}  // namespace millrace::window
