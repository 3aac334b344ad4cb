#include "cluster_sim/view_spec.h"

#include <fmt/ranges.h>

namespace millrace::simulation {
namespace {

using Join = ViewSpec::Join;
using Aggregates = ViewSpec::Aggregates;

std::string group_of(const ViewSpec& view) {
  if (view.source) return view.joins_groups ? "g % 2" : "g";
  if (view.by_meter) return "r.meter";
  if (view.districts == Join::kNone && view.wiring == Join::kNone) return "r.feeder";
  return fmt::format("coalesce({}, {})", view.districts == Join::kNone ? "w.feeder" : "d.district",
                     ViewSpec::kUnjoined);
}

std::string input_of(const ViewSpec& view) {
  const bool hops = view.slide != view.size;
  std::string text =
      fmt::format("{}({}, {}INTERVAL '{} seconds'{}) r", hops ? "HOP" : "TUMBLE",
                  view.source ? fmt::format("v{}, window_start", *view.source) : "readings, ts",
                  hops ? fmt::format("INTERVAL '{} seconds', ", view.slide / 1s) : "", view.size / 1s,
                  view.is_local ? ", zone => 'Europe/Berlin'" : "");
  if (view.source) return text;
  const auto add_join = [&](Join join, std::string_view rest) {
    if (join != Join::kNone) text += fmt::format("{} JOIN {}", join == Join::kLeft ? " LEFT" : "", rest);
  };
  const std::string_view time = view.joins_right ? "r.ts, closed => 'right'" : "r.ts";
  add_join(view.wiring, fmt::format("AS_OF(wiring, {}) w ON w.meter = r.meter", time));
  add_join(view.districts, fmt::format("AS_OF(districts, {}) d ON d.feeder = {}.feeder", time,
                                       view.wiring == Join::kNone ? "r" : "w"));
  return view.load_min > 0 ? fmt::format("{} WHERE load >= {}", text, view.load_min) : text;
}

}  // namespace

std::string ViewSpec::query() const {
  const std::string_view count = source ? "sum(n)::bigint" : "count(*)";
  const std::string_view total = source ? "sum(total)::bigint" : "sum(load)";
  const std::string_view top = source ? "max(top)" : "max(load)";
  std::vector<std::string> conditions;
  if (count_min > 1) conditions.push_back(fmt::format("{} >= {}", count, count_min));
  if (total_divisor > 1) conditions.push_back(fmt::format("{} % {} = 0", total, total_divisor));
  return fmt::format(
      "SELECT window_start, window_end, {} AS g, {} AS n, {} AS total, {} AS top{} FROM {} GROUP BY 1, 2, "
      "3{}{}",
      group_of(*this), count, total, aggregates == Aggregates::kSums ? "0" : top,
      aggregates == Aggregates::kMany
          ? ", min(load) AS low, count(DISTINCT load % 20) AS kinds, last(load) AS latest, max(note) AS note"
          : "",
      input_of(*this), conditions.empty() ? "" : " HAVING ", fmt::join(conditions, " AND "));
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
