#include "loads.h"

#include <fmt/ranges.h>

#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "column/builder.h"
#include "expr/expr.h"
#include "grid/workload/query.h"

namespace millrace::bench {
namespace {

using expr::kBigint, expr::kDouble, expr::kInteger, expr::kJsonb, expr::kText, expr::kTimestamp;
using grid::Dice, grid::kSecond;

// The benchmark's own readings, as one of six leaders gets them.
Load readings(std::string_view kind, const Size& size) {
  constexpr int kLeaders = 6;
  constexpr int64_t kTick = kSecond / 10;
  const int64_t start = micros(kStart);
  const grid::Workload workload({.seed = size.seed,
                                 .meters = size.records_per_second * kLeaders * grid::kReportPeriod / kSecond,
                                 .hot_keys = kind == "mixed",
                                 .begin = start - 30 * kSecond,
                                 .end = start + size.seconds * kSecond});
  Load load{reading_schema()};
  for (const grid::Query& query : kind == "grid"   ? grid::grid_queries(size.views)
                                  : kind == "hard" ? grid::hard_queries(size.views, workload)
                                                   : grid::mixed_queries(size.views, workload))
    load.views.push_back(grid::select_sql(query, "t", {}));

  std::vector<grid::FeedQueue> feeds;
  while (std::ssize(feeds) < workload.options().feeds) feeds.emplace_back(workload, feeds.size(), kTick);
  for (std::vector<grid::Record> second; !feeds[0].done();) {
    std::vector<grid::Delivery> sent;
    for (grid::FeedQueue& feed : feeds) feed.take_tick(sent);
    if (feeds[0].position() <= start) continue;
    std::erase_if(sent, [](const grid::Delivery& one) { return one.resent || one.id.meter % kLeaders != 0; });
    for (const grid::Record& record : workload.records(sent)) {
      if (std::abs(record[grid::kTs] - start) < grid::kHour) second.push_back(record);
    }
    if (feeds[0].position() % kSecond == 0) load.arrivals.push_back(batch_of(std::exchange(second, {})));
  }
  return load;
}

// One of 80 leaders of 200M meters, under twice the views of `mixed`. It sees about five records of a feeder
// in 5 s, so aggregating shrinks little. It may also lead a meter that sends so many readings a second.
Load fleet(int64_t hot_readings, const Size& size) {
  constexpr int64_t kLeaders = 80;
  constexpr int64_t kPeriod = grid::kReportPeriod / kSecond;
  const int64_t start = micros(kStart);
  const grid::Workload workload({.seed = size.seed,
                                 .meters = 200'000'000,
                                 .hot_keys = true,
                                 .begin = start - 2 * kPeriod * kSecond,
                                 .end = start + size.seconds * kSecond});
  const int64_t each_second = workload.fleet().meters() / kPeriod;
  std::vector<std::vector<grid::Delivery>> sent(size.seconds);
  for (int64_t second = -2 * kPeriod; second < size.seconds; ++second) {
    for (int64_t i = 0; i < each_second; i += kLeaders) {
      const grid::ReadingId id{(second + 2 * kPeriod) % kPeriod * each_second + i,
                               start + second * kSecond + i * kSecond / each_second};
      const int64_t at = workload.sendings(id).first - start;
      if (at >= 0 && at / kSecond < size.seconds) sent[at / kSecond].push_back({id});
    }
  }
  for (int64_t i = 0; i < hot_readings * size.seconds; ++i)
    sent[i / hot_readings].push_back({{0, start + i * kSecond / hot_readings}});
  Load load{.schema = reading_schema(), .shards = 8};
  for (const grid::Query& query : grid::mixed_queries(2 * size.views, workload))
    load.views.push_back(grid::select_sql(query, "t", {}));
  for (const std::vector<grid::Delivery>& some : sent)
    load.arrivals.push_back(batch_of(workload.records(some)));
  return load;
}

// Small numbers are the most frequent.
int64_t skewed(Dice& dice, int64_t count) { return dice.below(dice.below(count) + 1); }

using Draw = std::function<void(Dice&, ColumnBuilder&)>;

struct DrawnColumn {
  Field field;
  Draw draw;
};

DrawnColumn integers(std::string name, int64_t count) {
  return {{std::move(name), kInteger},
          [count](Dice& dice, ColumnBuilder& to) { to.add(static_cast<int32_t>(skewed(dice, count))); }};
}

DrawnColumn words(const std::string& name, int64_t count) {
  return {{name, kText}, [name, count](Dice& dice, ColumnBuilder& to) {
            to.add_string(fmt::format("{}-{}", name, skewed(dice, count)));
          }};
}

// From 0.05 to 1,000, with all their bits in use.
DrawnColumn doubles(std::string name) {
  return {{std::move(name), kDouble}, [](Dice& dice, ColumnBuilder& to) {
            dice.percent(1) ? to.add_null()
                            : to.add(std::exp(static_cast<double>(dice.below(1'000'000)) / 1e5 - 3));
          }};
}

// Views are put together from these at random. Each # in a part becomes one number from 1 to `numbers`.
struct Grammar {
  std::vector<DrawnColumn> columns;
  std::vector<std::string> filters;
  std::vector<std::string> keys;
  std::vector<std::string> aggregates;
  std::vector<int> slides = {10, 10, 30, 60};
  int64_t numbers = 50;
  int64_t filters_min = 0;
  int64_t keys_min = 0;
  int64_t keys_max = 1;
};

std::string draw_view(const Grammar& grammar, Dice& dice) {
  const auto some = [&](const std::vector<std::string>& parts, int64_t least, int64_t most) {
    std::set<std::string> chosen;
    for (int64_t left = dice.between(least, most); left > 0; --left) {
      std::string part = parts[skewed(dice, std::ssize(parts))];
      const std::string number = std::to_string(dice.between(1, grammar.numbers));
      while (part.contains('#')) part.replace(part.find('#'), 1, number);
      chosen.insert(part);
    }
    return chosen;
  };
  std::string sql = "SELECT window_end";
  for (const std::string& aggregate : some(grammar.aggregates, 1, 3))
    sql += fmt::format(", {} AS v{}", aggregate, sql.size());
  const int slide = grammar.slides[dice.below(std::ssize(grammar.slides))];
  sql += fmt::format(" FROM HOP(t, ts, '{} seconds', '{} seconds')", slide, slide * dice.between(1, 12));
  if (const auto filters = some(grammar.filters, grammar.filters_min, 2); !filters.empty())
    sql += fmt::format(" WHERE {}", fmt::join(filters, " AND "));
  sql += " GROUP BY window_end";
  for (const std::string& key : some(grammar.keys, grammar.keys_min, grammar.keys_max)) sql += ", " + key;
  return sql;
}

// One record in twenty is up to 30 s late.
Load drawn(const Grammar& grammar, const Size& size) {
  Dice dice(size.seed, 0);
  Load load{{{"id", kBigint}, {"ts", kTimestamp}}};
  for (const DrawnColumn& column : grammar.columns) load.schema.push_back(column.field);
  while (std::ssize(load.views) < size.views) load.views.push_back(draw_view(grammar, dice));
  for (int second = 0; second < size.seconds; ++second) {
    BatchBuilder batch(types_of(load.schema));
    for (int64_t row = 0; row < size.records_per_second; ++row) {
      batch[0].add(dice.below(5'000'000) * 7919);
      batch[1].add(micros(kStart) + second * kSecond + row * kSecond / size.records_per_second -
                   (dice.percent(5) ? dice.below(30 * kSecond) : 0));
      for (size_t i = 0; i < grammar.columns.size(); ++i) grammar.columns[i].draw(dice, batch[i + 2]);
    }
    load.arrivals.push_back(batch.view());
  }
  return load;
}

// A web service's requests.
Grammar requests() {
  return {{words("country", 50), words("method", 5), words("service", 200), words("path", 5000),
           integers("code", 12), integers("visitor", 200'000), integers("bytes", 100'000), doubles("ms")},
          {"country = 'country-#'", "code >= 9", "service = 'service-#'", "method <> 'method-0'", "ms > #0",
           "path LIKE 'path-#%'"},
          {"country", "service", "method", "code", "path"},
          {"count(*)", "avg(ms)", "sum(bytes)", "max(ms)", "count(*) FILTER (WHERE code >= 9)"}};
}

// No column has few values.
Grammar trades() {
  return {{integers("symbol", 8000), integers("account", 20'000), integers("quantity", 10'000),
           doubles("price"), doubles("fee")},
          {"quantity > #00", "price < #", "symbol BETWEEN #00 AND #99", "account < #00"},
          {"symbol / 100", "account % 16", "quantity / 1000", "symbol"},
          {"count(*)", "sum(quantity)", "avg(price)", "max(price)", "min(price)", "sum(fee)"}};
}

Grammar computed() {
  Grammar grammar = requests();
  grammar.aggregates = {"sum(bytes * 8)",        "avg(bytes / ms)",
                        "max(ms / 1000)",        "sum(CASE WHEN ms > #0 THEN 1 ELSE 0 END)",
                        "sum(bytes * 0.0# + 1)", "stddev(ms)"};
  return grammar;
}

Grammar distinct() {
  Grammar grammar = requests();
  grammar.keys = {"country", "method", "code", "service"};
  grammar.aggregates = {"count(DISTINCT service)", "count(DISTINCT country)", "count(*)",
                        "count(DISTINCT path)", "approx_count_distinct(visitor)"};
  grammar.filters_min = 1;
  return grammar;
}

Grammar documents() {
  const Draw document = [](Dice& dice, ColumnBuilder& to) {
    const std::array numbers{skewed(dice, 8), skewed(dice, 50), dice.below(100), dice.below(5000)};
    to.add_string(fmt::format(R"({{"fw": "v{}", "site": "s{}", "temp": {}, "uptime": {}}})", numbers[0],
                              numbers[1], numbers[2], numbers[3]));
  };
  return {{{{"doc", kJsonb}, document}, integers("model", 20)},
          {"doc ->> 'site' = 's#'", "(doc ->> 'temp')::int > #", "model < #", "doc ->> 'fw' <> 'v0'"},
          {"doc ->> 'fw'", "model", "doc ->> 'site'"},
          {"count(*)", "avg((doc ->> 'temp')::int)", "max((doc ->> 'uptime')::int)"}};
}

// Hardly two views have the same filter, key or argument.
Grammar unrelated() {
  Grammar grammar{.numbers = 99, .filters_min = 1};
  for (int n = 0; n < 12; ++n) {
    grammar.columns.push_back(integers(fmt::format("i{}", n), 10'000));
    grammar.columns.push_back(doubles(fmt::format("d{}", n)));
    for (const char* filter : {"i{} > #00", "d{} < #"})
      grammar.filters.push_back(fmt::format(fmt::runtime(filter), n));
    grammar.keys.push_back(fmt::format("i{} % #", n));
    for (const char* aggregate : {"sum(i{})", "avg(d{})", "max(d{} + #)"})
      grammar.aggregates.push_back(fmt::format(fmt::runtime(aggregate), n));
  }
  return grammar;
}

Load millions_of_groups(Size size) {
  Grammar grammar = trades();
  grammar.keys = {"id"};
  grammar.keys_min = 1;
  size.views = std::max(size.views / 100, 1);
  return drawn(grammar, size);
}

Load short_slides(const Size& size) {
  Grammar grammar = requests();
  grammar.slides = {1};
  Load load = drawn(grammar, size);
  load.seconds_per_scan_max = 1;
  return load;
}

// The views of `mixed`, with so many records a second.
Load few_records(size_t records, int seconds_per_scan_max, Size size) {
  size.records_per_second = 5000;
  size.seconds *= 10;
  Load load = readings("mixed", size);
  for (Batch& second : load.arrivals) second = second.slice(second.rows - records, second.rows);
  load.seconds_per_scan_max = seconds_per_scan_max;
  return load;
}

const std::map<std::string, std::function<Load(Size)>, std::less<>> kLoads = {
    {"grid", std::bind_front(readings, "grid")},
    {"mixed", std::bind_front(readings, "mixed")},
    {"hard", std::bind_front(readings, "hard")},
    {"fleet", std::bind_front(fleet, 0)},
    {"fleet-hot", std::bind_front(fleet, 250'000)},
    {"text", std::bind_front(drawn, requests())},
    {"many-values", std::bind_front(drawn, trades())},
    {"computed", std::bind_front(drawn, computed())},
    {"distinct", std::bind_front(drawn, distinct())},
    {"json", std::bind_front(drawn, documents())},
    {"unrelated", std::bind_front(drawn, unrelated())},
    {"millions", millions_of_groups},
    {"short-slides", short_slides},
    {"one-row", std::bind_front(few_records, 1, 1)},
    {"small-table", std::bind_front(few_records, 200, 10)},
};

}  // namespace

Schema reading_schema() {
  const std::array types = {kBigint,  kTimestamp, kInteger, kInteger,
                            kInteger, kInteger,   kText,    Type{TypeId::kNumeric, 9, 3},
                            kDouble,  kText};
  Schema schema;
  for (size_t column = 0; column < types.size(); ++column)
    schema.push_back({std::string(grid::kColumnNames[column]), types[column]});
  return schema;
}

Batch batch_of(std::span<const grid::Record> readings) {
  std::vector<Type> types;
  for (const Field& field : reading_schema()) types.push_back(field.type);
  BatchBuilder batch(types);
  for (const grid::Record& record : readings) {
    for (size_t column = 0; column < record.size(); ++column) {
      ColumnBuilder& to = batch[column];
      const int64_t value = record[column];
      value == grid::kNull       ? to.add_null()
      : column == grid::kTariff  ? to.add_string(grid::kTariffs[value])
      : column == grid::kStatus  ? to.add_string(grid::kStatuses[value])
      : column == grid::kVoltage ? to.add(static_cast<double>(value) / 10)
      : to.type() == kInteger    ? to.add(static_cast<int32_t>(value))
                                 : to.add(value);
    }
  }
  return batch.view();
}

std::vector<std::string> load_names() {
  const auto names = std::views::keys(kLoads);
  return {names.begin(), names.end()};
}

Load make_load(std::string_view name, const Size& size) {
  const auto found = kLoads.find(name);
  if (found == kLoads.end())
    throw Error(sqlstate::kInvalidParameter, "the loads are {}", fmt::join(load_names(), ", "));
  return found->second(size);
}

}  // namespace millrace::bench
