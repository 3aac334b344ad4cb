#include "cluster_sim/view_spec.h"

#include <fmt/ranges.h>

#include "cluster_sim/scenario.h"

namespace millrace::simulation {
namespace {

using Join = ViewSpec::Join;
using Aggregates = ViewSpec::Aggregates;

// A view of rows has these windows unless it asks for others.
bool needs_no_tumble(const ViewSpec& view) { return view.is_of_rows && view.slide == 1s; }

std::string load_of(const ViewSpec& view) {
  if (view.source || view.previous == Join::kNone) return "r.load";
  return fmt::format("((r.load + 3 * coalesce(p.load, 1)) % {})", Scenario::kLoadMax);
}

std::string joined_value_of(const ViewSpec& view) {
  if (view.districts == Join::kNone && view.wiring == Join::kNone) return "r.feeder";
  return fmt::format("coalesce({}, {})", view.districts == Join::kNone ? "w.feeder" : "d.district",
                     ViewSpec::kUnjoined);
}

std::string group_of(const ViewSpec& view) {
  if (view.source)
    return fmt::format("{}{}", view.is_on_rows ? "meter" : "g", view.joins_groups ? " % 2" : "");
  return view.by_meter ? "r.meter" : joined_value_of(view);
}

std::string input_of(const ViewSpec& view) {
  const bool hops = view.slide != view.size;
  std::string text =
      fmt::format("{}({}, {}INTERVAL '{} seconds'{}) r", hops ? "HOP" : "TUMBLE",
                  view.source ? fmt::format("v{}, {}", *view.source, view.is_on_rows ? "ts" : "window_start")
                              : "readings, ts",
                  hops ? fmt::format("INTERVAL '{} seconds', ", view.slide / 1s) : "", view.size / 1s,
                  view.is_local ? ", zone => 'Europe/Berlin'" : "");
  if (view.source) return text;
  if (needs_no_tumble(view)) text = "readings r";
  const auto add_join = [&](Join join, std::string_view rest) {
    if (join != Join::kNone) text += fmt::format("{} JOIN {}", join == Join::kLeft ? " LEFT" : "", rest);
  };
  const std::string_view time = view.joins_right ? "r.ts, closed => 'right'" : "r.ts";
  add_join(view.wiring, fmt::format("AS_OF(wiring, {}) w ON w.meter = r.meter", time));
  add_join(view.districts, fmt::format("AS_OF(districts, {}) d ON d.feeder = {}.feeder", time,
                                       view.wiring == Join::kNone ? "r" : "w"));
  add_join(view.previous, fmt::format("PREVIOUS(readings, r.ts, within => '{} ms') p ON p.meter = r.meter",
                                      view.reach / 1ms));
  return view.load_min > 0 ? fmt::format("{} WHERE {} >= {}", text, load_of(view), view.load_min) : text;
}

std::string record_number_in_sql() {
  return fmt::format("extract(microseconds FROM r.ts)::int * {} + r.meter", Scenario::kMetersMax);
}

std::string query_of_rows(const ViewSpec& view) {
  return fmt::format(
      "SELECT {0}, {1} AS g, 1::bigint AS n, {2}::bigint AS "
      "total, {2} AS top, r.meter, r.ts, {4} AS load, r.note FROM {3}",
      needs_no_tumble(view) ? "date_trunc('second', r.ts) AS window_start, date_trunc('second', r.ts) + "
                              "INTERVAL '1 second' AS window_end"
                            : "window_start, window_end",
      record_number_in_sql(),
      fmt::format("({} + {} * ({} + 1))", load_of(view), Scenario::kLoadMax, joined_value_of(view)),
      input_of(view), load_of(view));
}

}  // namespace

int32_t ViewSpec::record_number(Timestamp time, int32_t meter) {
  return static_cast<int32_t>((time - floor_to(time, 1min)) / 1us * Scenario::kMetersMax + meter);
}

int32_t ViewSpec::row_value(int32_t load, int32_t joined) { return load + Scenario::kLoadMax * (joined + 1); }

int32_t ViewSpec::paired_load(int32_t load, std::optional<int32_t> previous) {
  return (load + 3 * previous.value_or(1)) % Scenario::kLoadMax;
}

std::string ViewSpec::query() const {
  if (is_of_rows) return query_of_rows(*this);
  const bool is_on_groups = source && !is_on_rows;
  const std::string count = is_on_groups      ? "sum(n)::bigint"
                            : counts_distinct ? fmt::format("count(DISTINCT {})", record_number_in_sql())
                                              : "count(*)";
  const std::string load = load_of(*this);
  const std::string total = is_on_groups ? "sum(total)::bigint" : fmt::format("sum({})", load);
  const std::string top = is_on_groups ? "max(top)" : fmt::format("max({})", load);
  std::vector<std::string> conditions;
  if (count_min > 1) conditions.push_back(fmt::format("{} >= {}", count, count_min));
  if (total_divisor > 1) conditions.push_back(fmt::format("{} % {} = 0", total, total_divisor));
  return fmt::format(
      "SELECT window_start, window_end, {} AS g, {} AS n, {} AS total, {} AS top{} FROM {} GROUP BY 1, 2, "
      "3{}{}{}",
      group_of(*this), count, total, aggregates == Aggregates::kSums ? "0" : top,
      aggregates == Aggregates::kMany ? fmt::format(", min({0}) AS low, count(DISTINCT {0} % 20) AS kinds, "
                                                    "last({0}) AS latest, max({1}.note) AS note",
                                                    load, previous == Join::kNone ? "r" : "p")
                                      : "",
      input_of(*this), conditions.empty() ? "" : " HAVING ", fmt::join(conditions, " AND "),
      rows_max ? fmt::format(" ORDER BY total DESC LIMIT {}", *rows_max) : "");
}

std::string ViewSpec::create_statement() const {
  return fmt::format("CREATE MATERIALIZED VIEW IF NOT EXISTS {}{} AS {}", name,
                     is_rollup ? " WITH (retention = '5 years')" : "", query());
}

ViewSpec ViewSpec::replacement() const {
  ViewSpec view = *this;
  view.load_min = new_load_min.value_or(load_min);
  return view;
}

bool ViewSpec::is_edge(Timestamp second) const {
  const Duration offset = second < kClockChange ? 2h : 1h;
  return (second.time_since_epoch() + (is_local ? offset : 0h)) % slide == 0s;
}

Timestamp ViewSpec::end_after(Timestamp time) const {
  Timestamp end = floor_to(time, 1s) + 1s;
  while (!is_edge(end)) end += 1s;
  return end;
}

Timestamp ViewSpec::start_of(Timestamp end) const {
  if (!is_local) return end - size;
  Timestamp start = end;
  for (int64_t edges = size / slide; edges > 0; edges -= is_edge(start) ? 1 : 0) start -= 1s;
  return start;
}

std::vector<Timestamp> ViewSpec::ends_in(TimeRange ends) const {
  std::vector<Timestamp> found;
  for (Timestamp end = end_after(ends.begin - 1us); end < ends.end; end = end_after(end))
    found.push_back(end);
  return found;
}

}  // namespace millrace::simulation
