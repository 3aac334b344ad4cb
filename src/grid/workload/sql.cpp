// Queries as SQL.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

#include "grid/workload/hub.h"

namespace millrace::grid {
namespace {

bool is_text(Col column) { return column == kTariff || column == kStatus; }

std::string term_sql(Term term) {
  const std::string_view name = kColumnNames[term.column];
  if (term.modulus != 0) return fmt::format("{} % {}", name, term.modulus);
  if (term.width == 0) return std::string(name);
  const int64_t unit = unit_of(term.column);
  if (unit == 1) return fmt::format("{} / {}", name, term.width);
  return term.width == unit ? fmt::format("floor({})", name)
                            : fmt::format("floor({} / {})", name, term.width / unit);
}

std::string filter_sql(const Filter& filter) {
  if (!filter.wording.empty()) return std::string(filter.wording);
  const std::string term = term_sql(filter.term);
  const auto value = [&](int64_t bound) { return literal(filter.term.column, bound); };
  if (filter.is_negated)
    return fmt::format("{} NOT BETWEEN {} AND {}", term, value(filter.least), value(filter.greatest));
  if (filter.least == filter.greatest) return fmt::format("{} = {}", term, value(filter.least));
  if (is_text(filter.term.column)) {
    std::vector<std::string> values;
    for (int64_t code = filter.least; code <= filter.greatest; ++code) values.push_back(value(code));
    return fmt::format("{} IN ({})", term, fmt::join(values, ", "));
  }
  if (filter.least == -Filter::kUnbounded) return fmt::format("{} < {}", term, value(filter.greatest + 1));
  if (filter.greatest == Filter::kUnbounded) return fmt::format("{} >= {}", term, value(filter.least));
  return fmt::format("{} BETWEEN {} AND {}", term, value(filter.least), value(filter.greatest));
}

std::string call_sql(const Aggregate& aggregate, const Shape& shape) {
  constexpr std::string_view kNames[] = {"", "count", "sum", "avg", "min", "max"};
  if (aggregate.function == Aggregate::kRows) return "count(*)";
  if (aggregate.function == Aggregate::kDistinct)
    return fmt::format("count(DISTINCT {})", kColumnNames[aggregate.column]);
  if (aggregate.function == Aggregate::kIdDigest) {
    return fmt::format("sum(({} + transformer_id + feeder_id + substation_id) % {})",
                       shape.text_key ? "substr(meter_id, 3)::bigint" : "meter_id", kIdDigestModulus);
  }
  return fmt::format("{}({})", kNames[aggregate.function], kColumnNames[aggregate.column]);
}

std::string aggregate_sql(const Aggregate& aggregate, const Shape& shape) {
  const std::string call = call_sql(aggregate, shape);
  return aggregate.filter ? fmt::format("{} FILTER (WHERE {})", call, filter_sql(*aggregate.filter)) : call;
}

std::string source_sql(const Query& query, std::string_view table) {
  const auto interval = [](int64_t micros) { return fmt::format("INTERVAL '{} seconds'", micros / kSecond); };
  if (query.size == 0) return std::string(table);
  if (query.slide == query.size) return fmt::format("TUMBLE({}, ts, {})", table, interval(query.size));
  return fmt::format("HOP({}, ts, {}, {})", table, interval(query.slide), interval(query.size));
}

// Each record's window and feeder, and the change of its load.
std::string changes_sql(const Query& query, std::string_view table, const Shape& shape) {
  return fmt::format(
      "(SELECT window_start, window_end, {0}.feeder_id, r.load_kw - p.load_kw AS load_kw FROM {1} r{2} "
      "LEFT JOIN PREVIOUS({3}, r.ts, within => '{4} seconds') p USING ({5}meter_id)) changes",
      shape.joined ? "t" : "r", source_sql(query, table), shape.joined ? joins_sql(table) : "", table,
      query.reach / kSecond, shape.long_key ? "feeder_id, transformer_id, " : "");
}

}  // namespace

std::string literal(Col column, int64_t value) {
  if (value == kNull) return "NULL";
  std::string text;
  append_value(text, column, value);
  return is_text(column) || column == kTs ? fmt::format("'{}'", text) : text;
}

std::string create_table_sql(std::string_view table, const WorkloadOptions& workload,
                             std::string_view more_options) {
  std::string extras;
  for (int n = 1; n <= workload.shape.extra_columns; ++n) extras += fmt::format("extra_{} bigint, ", n);
  const bool joined = workload.shape.joined;
  return fmt::format(
      "CREATE TABLE {} (meter_id {}, ts timestamptz, {}load_kw numeric(9,3), voltage double precision, "
      "status text, {}PRIMARY KEY ({}meter_id, ts)) WITH (event_time = 'ts', {}lateness = '{} seconds'{}{})",
      table, workload.shape.text_key ? "text" : "bigint",
      joined ? "" : "transformer_id int, feeder_id int, substation_id int, district_id int, tariff text, ",
      joined ? "version int NOT NULL, " : extras,
      workload.shape.long_key ? "feeder_id, transformer_id, " : "",
      joined ? "version_column = 'version', " : "", workload.lateness / kSecond,
      more_options.empty() ? "" : ", ", more_options);
}

std::string select_sql(const Query& query, std::string_view table, const Shape& shape) {
  std::vector<std::string> groups;
  if (query.size != 0) groups = {"window_start", "window_end"};
  std::vector<std::string> columns = groups;
  for (const Term key : query.keys) {
    groups.push_back(term_sql(key));
    columns.push_back(key == Term{key.column} ? groups.back()
                                              : fmt::format("{} AS k{}", groups.back(), groups.size()));
  }
  for (size_t n = 0; n < query.aggregates.size(); ++n) {
    const std::string name = query.names.empty() ? fmt::format("v{}", n + 1) : query.names[n];
    columns.push_back(fmt::format("{} AS {}", aggregate_sql(query.aggregates[n], shape), name));
  }
  std::string sql =
      fmt::format("SELECT {} FROM {}", fmt::join(columns, ", "),
                  query.reach != 0 ? changes_sql(query, table, shape) : source_sql(query, table));
  if (query.is_of_rows) sql = fmt::format("SELECT * FROM {}", table);
  if (shape.joined && query.reach == 0) sql += joins_sql(table);
  for (std::string_view word = " WHERE "; const Filter& filter : query.filters) {
    sql.append(std::exchange(word, " AND ")).append(filter_sql(filter));
  }
  if (query.is_of_rows) return sql;
  sql += fmt::format(" GROUP BY {}", fmt::join(groups, ", "));
  if (query.having) {
    const Aggregate& tested = query.aggregates.front();
    const int64_t threshold = query.having->threshold;
    sql += fmt::format(" HAVING {} {} {}", aggregate_sql(tested, shape), query.having->above ? '>' : '<',
                       tested.is_count() ? std::to_string(threshold) : literal(tested.column, threshold));
  }
  return sql;
}

Question analyst_question(int64_t number, std::string_view table, const Workload& workload, int64_t now) {
  using enum Aggregate::Function;
  Dice dice(workload.options().seed, number);
  const auto since = [&](int64_t age) { return Filter{{kTs}, (now - age) / kMillisecond * kMillisecond}; };
  const auto equal = [](Col column, int64_t value) { return Filter{{column}, value, value}; };
  const auto plain = [&](const Query& query) {
    return Question{select_sql(query, table, workload.options().shape), query};
  };
  switch (number % 4) {
    case 0: {
      const Question all = plain(
          {{since(kMinute), equal(kDistrict, dice.below(kDistrictCount))}, {{kFeeder}}, {{kSum, kLoad}}});
      return {all.sql + " ORDER BY v1 DESC LIMIT 10", all.query, 10};
    }
    case 1: {
      const int64_t meter = workload.fleet().meter_id(dice.below(workload.fleet().meters()));
      return {fmt::format("SELECT ts, load_kw, voltage FROM {} WHERE {} AND meter_id = '{}{}' ORDER BY ts",
                          table, filter_sql(since(10 * kMinute)),
                          workload.options().shape.text_key ? kMeterPrefix : "", meter),
              {{equal(kMeter, meter), since(10 * kMinute)}, {{kTs}}, {{kMax, kLoad}, {kMax, kVoltage}}}};
    }
    case 2:
      return plain({{since(kMinute), equal(kStatus, kOutage)}, {{kDistrict}}, {{kRows}}});
    default:
      return plain({{since(30 * kSecond)}, {{kTariff}}, {{kAvg, kLoad}, {kMin, kVoltage}}});
  }
}

}  // namespace millrace::grid
