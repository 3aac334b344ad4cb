// Prints timings. Run with --gtest_also_run_disabled_tests --gtest_filter='*Speed*'.
#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "column/builder.h"
#include "expr/aggregation.h"
#include "expr/rewrite.h"

namespace millrace::expr {
namespace {

constexpr Type kLoad{TypeId::kNumeric, 9, 3};
constexpr size_t kBatchRows = 8192;
constexpr size_t kBatches = 256;

const Expr kFeeder = column(0, kInteger);
const Expr kDistrict = column(1, kInteger);
const Expr kKilowatts = column(2, kLoad);
const Expr kVolts = column(3, kDouble);
const Expr kStatus = column(4, kText);
const Expr kMeter = column(5, kBigint);
const Expr kTime = column(6, kTimestamp);
const Expr kExtra = column(7, kJsonb);

const std::vector<Batch>& all_readings() {
  static const std::vector<Batch> batches = [] {
    std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
    std::vector<Batch> made;
    while (made.size() < kBatches) {
      BatchBuilder out(std::vector{kInteger, kInteger, kLoad, kDouble, kText, kBigint, kTimestamp, kJsonb});
      for (size_t row = 0; row < kBatchRows; ++row) {
        const auto feeder = static_cast<int32_t>(random() % 21'000);
        out[0].add(feeder);
        out[1].add(feeder % 60);
        random() % 100 == 0 ? out[2].add_null() : out[2].add(static_cast<int64_t>(random() % 10'000));
        out[3].add(220 + static_cast<double>(random() % 2000) / 100);
        out[4].add_string(random() % 50 == 0 ? "outage" : "ok");
        out[5].add(static_cast<int64_t>(random() % 2'000'000 * 0x9e3779b97f4a7c15 >> 24));
        out[6].add(static_cast<int64_t>(1'800'000'000'000'000 + random() % 3'600'000'000));
        out[7].add_string(
            fmt::format(R"({{"fw": "v1.2", "rssi": -{}, "serial": {}}})", random() % 100, random()));
      }
      made.push_back(out.view());
    }
    return made;
  }();
  return batches;
}

// Unless `all` is set, a few batches repeat, so that they are in cache as freshly decoded ones are.
auto readings(bool all = false) {
  return std::views::iota(size_t{0}, kBatches) |
         std::views::transform([all](size_t i) -> const Batch& { return all_readings()[all ? i : i % 8]; });
}

template <class Work>
void report(std::string_view what, size_t items, Work work) {
  std::chrono::duration<double, std::nano> best = 1h;
  for (int run = 0; run < 9; ++run) {
    const auto start = std::chrono::steady_clock::now();
    work();
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
  }
  fmt::print("{:8.2f} ns  {}\n", best.count() / static_cast<double>(items), what);
}

void time_expression(std::string_view what, const Expr& expr) {
  const Evaluator evaluator(expr);
  report(what, kBatches * kBatchRows, [&] {
    for (const Batch& batch : readings())
      expr.type == kBoolean ? evaluator.filter(batch).size() : evaluator.evaluate(batch).size();
  });
}

Aggregation aggregate(const std::vector<Expr>& keys, const std::vector<AggregateCall>& aggregates) {
  std::vector<State> states;
  for (const AggregateCall& one : aggregates) plan_aggregate(one, states, 0);
  Aggregation aggregation(keys, states);
  const bool needs_all =
      !keys.empty() && (keys[0].type == kBigint || (!states.empty() && states[0].distinct));
  for (const Batch& batch : readings(needs_all)) aggregation.add(batch);
  return aggregation;
}

void time_grouping(std::string_view what, const std::vector<Expr>& keys,
                   const std::vector<AggregateCall>& aggregates) {
  report(what, kBatches * kBatchRows, [&] { aggregate(keys, aggregates); });
}

const std::vector<AggregateCall> kSixStates = {
    {"count"}, {"avg", {kKilowatts}}, {"max", {kKilowatts}}, {"avg", {kVolts}}};

TEST(DISABLED_Speed, Expressions) {
  time_expression("district = 7", call("=", {kDistrict, number("7")}));
  time_expression("load > 5 and district < 30",
                  call("and", {call(">", {kKilowatts, number("5")}), call("<", {kDistrict, number("30")})}));
  time_expression("status = 'outage'", call("=", {kStatus, literal("outage")}));
  time_expression("load * volts", call("*", {kKilowatts, kVolts}));
  time_expression("case when volts > 230 then load end",
                  call("case", {call(">", {kVolts, number("230")}), kKilowatts}));
  time_expression("date_trunc('hour', ts) in Berlin",
                  call("date_trunc", {literal("hour"), kTime}, {"Europe/Berlin"}));
  time_expression("(extra->>'rssi')::int", cast(call("->>", {kExtra, literal("rssi")}), kInteger));
}

TEST(DISABLED_Speed, Groupings) {
  std::vector<int64_t> sums(21'000);
  report("a bare loop of sums[feeder] += load, for scale", kBatches * kBatchRows, [&] {
    for (const Batch& batch : readings()) {
      const auto feeders = batch.columns[0].as<int32_t>();
      const auto loads = batch.columns[2].as<int64_t>();
      for (size_t row = 0; row < feeders.size(); ++row) sums[feeders[row]] += loads[row];
    }
  });
  time_grouping("sum(load)", {}, {{"sum", {kKilowatts}}});
  time_grouping("sum(load) by district", {kDistrict}, {{"sum", {kKilowatts}}});
  time_grouping("feeder", {kFeeder}, {});
  time_grouping("sum(load) by feeder", {kFeeder}, {{"sum", {kKilowatts}}});
  time_grouping("count(*) by status", {kStatus}, {{"count"}});
  time_grouping("feeder and district", {kFeeder, kDistrict}, {});
  time_grouping("six states by feeder and district", {kFeeder, kDistrict}, kSixStates);
  time_grouping("sum(load) by 1.3M meters", {kMeter}, {{"sum", {kKilowatts}}});
  time_grouping("sum(volts) by feeder", {kFeeder}, {{"sum", {kVolts}}});
  time_grouping("sum(volts * 1e-30) by feeder", {kFeeder}, {{"sum", {call("*", {kVolts, number("1e-30")})}}});
  time_grouping("max(volts) by feeder", {kFeeder}, {{"max", {kVolts}}});
  time_grouping("stddev(volts) by feeder", {kFeeder}, {{"stddev", {kVolts}}});
  time_grouping("stddev(load) by feeder", {kFeeder}, {{"stddev", {kKilowatts}}});
  time_grouping("last(load) by feeder", {kFeeder},
                {{.name = "last", .args = {kKilowatts}, .order = {kTime, kMeter}}});
  time_grouping("count(distinct meter) by district", {kDistrict},
                {{.name = "count", .args = {kMeter}, .distinct = true}});
  time_grouping("approx_count_distinct(meter) by district", {kDistrict},
                {{"approx_count_distinct", {kMeter}}});
  time_grouping("approx_percentile(load) by district", {kDistrict},
                {{"approx_percentile", {kKilowatts, number("0.9")}}});
}

TEST(DISABLED_Speed, MergingAndFinishing) {
  const Aggregation pane = aggregate({kFeeder}, kSixStates);
  Aggregation window = pane;
  Buffer saved;
  pane.save(saved);
  fmt::print("{:8.2f} B   a saved group of six states\n",
             static_cast<double>(saved.size()) / static_cast<double>(pane.size()));
  report("merge, per cell", pane.size() * 6, [&] { window.merge(pane); });
  report("save and merge, per cell", pane.size() * 6, [&] {
    Buffer out;
    pane.save(out);
    Reader in(out.share());
    window.merge_saved(in);
  });

  std::vector<State> states;
  const Expr mean = plan_aggregate({"avg", {kKilowatts}}, states, 1);
  const Aggregation meters = aggregate({call("%", {kMeter, number("500000")})}, {{"avg", {kKilowatts}}});
  const Batch finished = meters.finish();
  report("finish, per group", finished.rows, [&] { meters.finish(); });
  for (const Expr& output : {call(">", {mean, number("5.2")}), mean, call("round", {mean, number("2")})}) {
    const Evaluator evaluator(output);
    report(to_sql(output, std::vector<std::string>{"meter", "sum", "count"}) + ", per group", finished.rows,
           [&] {
             for (size_t end = kBatchRows; end <= finished.rows; end += kBatchRows)
               evaluator.evaluate(finished.slice(end - kBatchRows, end));
           });
  }
}

}  // namespace
}  // namespace millrace::expr
