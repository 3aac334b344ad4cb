// Scans of random tables for random pane sets, against a plain recomputation of each pane of each set.
#include "window/scan/scan.h"

#include <gtest/gtest.h>

#include "column/builder.h"
#include "column/kernels.h"
#include "expr/columns.h"
#include "expr/rewrite.h"
#include "sim_runtime/random.h"
#include "window/source/pass.h"

namespace millrace::window {
namespace {

using expr::call, expr::Evaluator, expr::Expr, expr::number, expr::State;

constexpr Timestamp kStart = timestamp(1'800'000'000'000'000);
constexpr Type kMoney{TypeId::kNumeric, 9, 2};

// Its second column is the event time.
class RandomTable {
 public:
  RandomTable(sim::Random& random, size_t rows) : random_(random), records_{.rows = rows} {
    const Duration span = random.chance(0.05) ? 30min : 25s;
    ColumnBuilder times(expr::kTimestamp);
    while (times.size() < rows)
      times.add(micros(kStart + random.between(0s, random.chance(0.8) ? 2s : span) / 250'000 * 250'000));
    add_column(expr::kBigint);
    records_.columns.push_back(times.view());
    constexpr Type kTypes[] = {expr::kInteger, expr::kDouble, expr::kText,   expr::kBigint,
                               kMoney,         expr::kJsonb,  expr::kNumeric};
    for (size_t i = 0, count = 4 + random.below(4); i < count; ++i)
      add_column(kTypes[i < 3 ? i : random.below(std::size(kTypes))]);
    // Few of each, so that sets have much in common.
    for (const size_t count = 2 + random.below(12); terms_.size() < count;) {
      terms_.push_back(draw_term());
      values_.push_back(draw_value());
    }
  }

  const Batch& records() const { return records_; }

  PaneSetDef draw_set() {
    PaneSetDef def;
    std::array<Duration, 7> slides = {10s, 10s, 10s, 5s, 3s, 1s, 500ms};
    const Duration slide = random_.pick(slides);
    def.windows = {{.size = 2 * slide, .slide = slide, .is_closed_right = random_.chance(0.05)}};
    for (uint64_t left = random_.below(3); left > 0; --left) def.filter.push_back(random_.pick(terms_));
    for (uint64_t left = random_.below(3); left > 0; --left) def.keys.push_back(random_.pick(values_));
    for (uint64_t left = random_.below(6); left > 0; --left) def.states.push_back(draw_state());
    if (std::ranges::any_of(def.filter, expr::can_fail) || random_.chance(0.5)) return def;
    std::vector<Terms> filters(1 + random_.below(4));
    for (Terms& filter : filters) {
      for (uint64_t left = random_.below(3); left > 0; --left)
        filter.push_back(random_.chance(0.5) ? random_.pick(terms_) : draw_term());
      std::erase_if(filter, expr::can_fail);
    }
    def.classes = classes_for(filters);
    return def;
  }

 private:
  void add_column(Type type) {
    std::array counts = {2, 3, 3, 5, 12, 200, 100'000};
    const uint64_t count = random_.pick(counts);
    const double nulls = random_.chance(0.5) ? 0 : 0.1;
    const double extremes = random_.chance(0.7) ? 0 : 0.0005;
    const double strays = random_.chance(0.8) ? 0 : 0.02;
    std::array<double, 6> doubles = {NAN, INFINITY, -0.0, 1e-30, 1e100, 0x1.fffffffffffffp35};
    std::array bigints = {INT64_MAX, INT64_MIN, (int64_t{1} << 53) - 1};
    ColumnBuilder to(type);
    while (to.size() < records_.rows) {
      const auto n = static_cast<int32_t>(random_.below(random_.chance(strays) ? 100'000 : count)) - 1;
      const bool is_extreme = random_.chance(extremes);
      random_.chance(nulls)    ? to.add_null()
      : type == expr::kInteger ? to.add(is_extreme ? INT32_MAX : n)
      : type == expr::kDouble  ? to.add(is_extreme ? random_.pick(doubles) : n * 0.7)
      : type == expr::kBigint  ? to.add(is_extreme ? random_.pick(bigints) : int64_t{n})
      : type == kMoney         ? to.add(int64_t{n} * 50)
      : type == expr::kNumeric ? to.add_string(fmt::format("{}{}", n, random_.chance(0.1) ? ".0" : ""))
      : type == expr::kText    ? to.add_string(std::to_string(n))
                               : to.add_string(fmt::format(R"({{"a": {}, "b": {}}})", n, to.size() % 3));
    }
    const Expr column = expr::column(records_.columns.size(), type);
    records_.columns.push_back(to.view());
    if (type != expr::kJsonb) return leaves_.push_back(column);
    leaves_.push_back(expr::cast(call("->>", {column, expr::text("a")}), expr::kInteger));
    leaves_.push_back(call("->>", {column, expr::text("b")}));
  }

  std::string draw_digit() { return std::to_string(random_.below(5)); }

  Expr draw_value() {
    const Expr& leaf = random_.pick(leaves_);
    if (random_.chance(0.65)) return leaf;
    if (leaf.type == expr::kText) return call("substr", {leaf, number("1"), number("1")});
    const uint64_t kind = random_.below(6);
    return kind == 0   ? call("/", {number("60"), leaf})
           : kind <= 2 ? call("floor", {call("/", {leaf, number("2")})})
                       : call(kind == 3 && leaf.type != expr::kDouble ? "%" : "*", {leaf, number("3")});
  }

  Expr draw_term() {
    std::array relations = {"=", "<", "<=", ">", ">=", "<>", "in", "between", "is null", "is not null"};
    const std::string_view relation = random_.pick(relations);
    std::vector args = {draw_value()};
    const size_t count = relation.starts_with("is") ? 1 : relation == "in" || relation == "between" ? 3 : 2;
    while (args.size() < count) args.push_back(expr::literal(draw_digit()));
    return call(relation, args);
  }

  State draw_state() {
    using enum State::Kind;
    std::array kinds = {kCount, kCount, kCount, kSum, kSum, kSum, kMin, kMax};
    std::array rare_kinds = {kFirst, kSquaredDeviations, kDistinctSketch, kPercentileDisc};
    const Expr value = random_.pick(values_);
    State state{random_.chance(0.1) ? random_.pick(rare_kinds) : random_.pick(kinds), {value}};
    if ((state.kind == kSum && value.type == expr::kText) ||
        (state.kind == kSquaredDeviations && value.type != expr::kDouble))
      state = {};
    if (state.kind == kFirst)
      state.inputs.insert(state.inputs.end(),
                          {expr::column(1, expr::kTimestamp), expr::cast(value, expr::kText)});
    if (state.kind == kPercentileDisc)
      state.inputs.insert(state.inputs.end(), {expr::constant(expr::kDouble, 0.5), expr::boolean(false)});
    if (state.kind == kCount && random_.chance(0.4)) state.inputs.clear();
    state.distinct = state.kind <= kSum && !state.inputs.empty() && random_.chance(0.15);
    if (random_.chance(0.15)) state.filter = random_.pick(terms_);
    return state;
  }

  sim::Random& random_;
  Batch records_;
  std::vector<Expr> leaves_;
  std::vector<Expr> terms_;
  std::vector<Expr> values_;
};

// Each batch has strings of its own.
class Batches final : public lsm::Cursor {
 public:
  Batches(const Batch& records, const lsm::ScanSpec& spec, sim::Random& random)
      : left_{.rows = records.rows}, random_(random) {
    for (const uint32_t column : spec.columns) left_.columns.push_back(records.columns[column]);
  }

  TimeRange extent() const override { return {kStart, kStart + 1h}; }
  std::optional<Batch> next() override {
    if (left_.rows == 0) return {};
    BatchBuilder batch(types_of(left_));
    batch.append(left_, 0, std::min<size_t>(random_.below(3000), left_.rows));
    left_ = left_.slice(batch.size(), left_.rows);
    return batch.view();
  }

 private:
  Batch left_;
  sim::Random& random_;
};

// Drops the rows that have none.
Column classes_of(const Classes& classes, const Batch& records, Rows& rows) {
  Rows indexes(rows.size());
  for (const Dimension& dimension : classes.dimensions) {
    const Column values = Evaluator(dimension.operand).evaluate(records, rows);
    Rows places(rows.size());
    for (const Expr& constant : dimension.constants) {
      const Column one = expr::repeat(constant);
      for (size_t i = 0; i < rows.size(); ++i)
        places[i] += 1 + std::clamp(compare_values(values, i, one, 0), -1, 1);
    }
    for (size_t i = 0; i < rows.size(); ++i)
      indexes[i] =
          indexes[i] * dimension.code_count + dimension.codes[places[i] + (values.is_null(i) ? 1 : 0)];
  }
  ColumnBuilder found(expr::kInteger);
  for (size_t i = 0; const uint32_t row : std::exchange(rows, {})) {
    const int32_t id = classes.table[indexes[i++]];
    if (id == Classes::kUnwanted) continue;
    found.add(id);
    rows.push_back(row);
  }
  return found.view();
}

struct PlainPane {
  PlainPane(const PaneSetDef& def, const Batch& all, Rows rows)
      : groups(def.key_types()), states(def.states.begin(), def.states.end()) {
    try {
      for (const Expr& term : def.filter) rows = rows.empty() ? rows : Evaluator(term).filter(all, rows);
      const Column classes = classes_of(def.classes, all, rows);
      Batch keys = expr::Projection(def.keys).evaluate(all, rows);
      if (def.has_class_key()) keys.columns.push_back(classes);
      Rows ids;
      groups.assign(keys, ids);
      for (expr::Accumulator& state : states) {
        state.grow(groups.size());
        state.update(all, ids, rows);
      }
      records = rows.size();
    } catch (const Error&) {
      has_failed = true;
    }
  }

  expr::GroupTable groups;
  std::vector<expr::Accumulator> states;
  uint64_t records = 0;
  bool has_failed = false;
};

void expect_equal(const PaneSetDef& def, const SplitPane& pane, const PlainPane& plain) {
  std::set<uint32_t> seen;
  for (uint32_t shard = 0; shard < pane.size(); ++shard) {
    const PackedPane& part = pane[shard];
    ASSERT_EQ(part.error.has_value(), plain.has_failed);
    if (plain.has_failed) return;
    ASSERT_EQ(part.records, plain.records);
    if (part.cell_count == 0) continue;
    Reader in(part.cells);
    const Batch keys = Batch::decode(in);
    ASSERT_EQ(shards_of(def, keys, pane.size()), Rows(part.cell_count, shard));
    Rows groups;
    plain.groups.find(keys, groups);
    for (const uint32_t group : groups)
      ASSERT_TRUE(group != expr::GroupTable::kNoGroup && seen.insert(group).second);
    for (const expr::Accumulator& state : plain.states) {
      expr::Accumulator loaded(state.state());
      loaded.load(in);
      const Column got = loaded.finish();
      const Column wanted = state.finish(groups);
      for (size_t row = 0; row < keys.rows; ++row)
        ASSERT_TRUE(identical_values(got, row, wanted, row)) << to_sql(state.state());
    }
  }
  ASSERT_EQ(seen.size(), plain.groups.size());
}

void expect_plain_panes(const PaneSetDef& def, const Filler& filler, TimeRange range,
                        std::span<const SplitPane> panes, const Batch& records) {
  std::map<TimeRange, Rows> by_pane;
  std::map<int64_t, Rows*> by_time;
  for (uint32_t row = 0; row < records.rows; ++row) {
    const int64_t time = records.columns[1].as<int64_t>()[row];
    if (!range.contains(timestamp(time))) continue;
    Rows*& rows = by_time[time];
    if (rows == nullptr) rows = &by_pane[filler.cuts()(timestamp(time))];
    rows->push_back(row);
  }
  for (const auto& [stretch, rows] : by_pane) {
    const PlainPane plain(def, records, rows);
    if (plain.records == 0 && !plain.has_failed) continue;
    ASSERT_TRUE(!panes.empty() && panes[0][0].range == stretch);
    ASSERT_NO_FATAL_FAILURE(expect_equal(def, panes[0], plain));
    panes = panes.subspan(1);
  }
  EXPECT_TRUE(panes.empty());
}

// Two scans, with a seal between them. Returns how many sets added no record by themselves.
size_t check_seed(uint64_t seed) {
  sim::Random random(seed);
  RandomTable table(random, random.chance(0.15) ? 2 + random.below(300) : 5000 + random.below(15'000));
  const Batch& records = table.records();
  std::vector<std::shared_ptr<Filler>> fillers(1 + random.below(random.chance(0.15) ? 3 : 40));
  std::vector<TimeRange> ranges;
  std::vector<PaneSetDef> defs;
  for (std::shared_ptr<Filler>& filler : fillers) {
    const PaneSet set(defs.emplace_back(table.draw_set()));
    const TimeRange range =
        ranges.emplace_back(random.chance(0.8) ? TimeRange() : TimeRange{kStart + 1s, kStart + 17s});
    filler =
        std::make_shared<Filler>(std::make_shared<CompiledPaneSet>(set.def), range, cuts_for(set, range));
  }
  const uint32_t shard_count = 1 << random.below(3);
  const size_t bytes = random.chance(0.5) ? kScanBytesMax : 400'000;
  const Timestamp seal = kStart + random.between(0s, 20s);
  std::array<Rows, 2> scans;
  for (uint32_t row = 0; const int64_t time : records.columns[1].as<int64_t>())
    scans[timestamp(time) > seal && random.chance(0.5) ? 1 : 0].push_back(row++);
  for (const Rows& rows : scans) {
    Scan scan(fillers, {}, 1, true, bytes);
    scan.read(std::make_unique<Batches>(records.take(rows), scan.spec(), random));
    while (scan.step(bytes / 4)) {
    }
  }
  for (size_t i = 0; i < fillers.size(); ++i) {
    SCOPED_TRACE(fmt::format("seed {}, set {}", seed, i));
    expect_plain_panes(defs[i], *fillers[i], ranges[i], fillers[i]->take_panes(shard_count), records);
  }
  return std::ranges::count(fillers, 0, &Filler::work);
}

class RandomScans : public testing::TestWithParam<int> {};

// For other seeds, set MILLRACE_SCAN_ROUNDS to more than 1.
TEST_P(RandomScans, GiveThePanesOfAPlainRecomputation) {
  constexpr size_t kSeeds = 30;
  const char* const rounds = std::getenv("MILLRACE_SCAN_ROUNDS");
  size_t served_by_tasks = 0;
  for (size_t i = 0; i < kSeeds * (rounds != nullptr ? std::stoul(rounds) : 1) && !HasFailure(); ++i)
    served_by_tasks += check_seed(GetParam() * 1'000'000 + i);
  EXPECT_GT(served_by_tasks, kSeeds);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomScans, testing::Range(0, 4));

// A set adds its percentiles itself, and its records are counted only when the shared tasks are rolled up.
TEST(Scan, CutShortLeavesNoCellInAnotherPane) {
  constexpr int64_t kRows = 20'000;
  ColumnBuilder values(expr::kBigint);
  ColumnBuilder times(expr::kTimestamp);
  for (int64_t row = 0; row < kRows; ++row) {
    values.add(row);
    times.add(micros(kStart + (row + 19) / 20 * 1s));
  }
  const Batch records{{values.view(), times.view()}, kRows};
  const State median{
      State::Kind::kPercentileDisc,
      {expr::column(0, expr::kBigint), expr::constant(expr::kDouble, 0.5), expr::boolean(false)}};
  const PaneSet set(PaneSetDef{.windows = {{.size = 1s, .slide = 1s}}, .states = {median}});
  std::vector<std::shared_ptr<Filler>> fillers(4);
  for (std::shared_ptr<Filler>& filler : fillers)
    filler =
        std::make_shared<Filler>(std::make_shared<CompiledPaneSet>(set.def), TimeRange(), cuts_for(set, {}));
  sim::Random random(1);
  for (const Batch& some : {records.slice(0, 1), records.slice(1, kRows)}) {
    Scan scan(fillers, {}, 1, true, kScanBytesMax);
    scan.read(std::make_unique<Batches>(some, scan.spec(), random));
    while (fillers[0]->work() < kRows && scan.step(1)) {
    }
  }
  ASSERT_EQ(fillers[0]->pane_count(), 1);
  expect_plain_panes(set.def, *fillers[0], {}, fillers[0]->take_panes(2), records.slice(0, 1));
}

}  // namespace
}  // namespace millrace::window
