#include "cli/demo_restatement.h"

#include <fmt/ranges.h>

#include "base/error.h"

namespace millrace::cli {
namespace {

constexpr std::string_view kView =
    "CREATE MATERIALIZED VIEW feeder_energy AS SELECT window_end, feeder, sum(kwh) AS kwh\n"
    "    FROM TUMBLE(energy, ts, '1 day') JOIN AS_OF(topology, ts) USING (meter) GROUP BY 1, 2";

constexpr auto kSetUp = std::to_array<std::string_view>({
    "CREATE TABLE energy (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts)) WITH (event_time = "
    "ts)",
    R"(CREATE TABLE topology (meter int, since timestamptz, feeder text, PRIMARY KEY (meter, since))
       WITH (valid_from = since, colocate_with = energy))",
    "INSERT INTO topology VALUES (1, '2020-01-01Z', 'A'), (2, '2020-01-01Z', 'A'), (3, '2020-01-01Z', 'B')",
    kView,
    "INSERT INTO energy SELECT m, '2025-03-02 10:00Z', 10 * m FROM generate_series(1, 3) m",
    "CALL seal('energy', '2025-03-03Z')",
});

struct Change {
  std::string_view story;
  std::string_view sql;
};

constexpr auto kChanges = std::to_array<Change>({
    {"A reading comes late:", "INSERT INTO energy VALUES (3, '2025-03-02 18:00Z', 5)"},
    {"Meter 2 turns out to have been on feeder B since March:",
     "INSERT INTO topology VALUES (2, '2025-03-01Z', 'B')"},
});

void show_window(simdjson::dom::element message) {
  std::vector<std::string> rows;
  for (const simdjson::dom::element row : simdjson::dom::array(message["rows"]))
    rows.push_back(
        fmt::format("feeder {}: {} kWh", row["feeder"].get_string().value(), row["kwh"].get_int64().value()));
  fmt::print("  => {}  {:10}{}\n", message["window_start"].get_string().value().substr(0, 10),
             message["status"].get_string().value(), fmt::join(rows, ", "));
}

}  // namespace

void show_restatements(const grid::HttpAccess& cluster) {
  constexpr Duration kPatience = 2min;
  grid::HttpClient writer(cluster, 0, kPatience);
  for (const std::string_view statement : kSetUp) writer.sql(statement);
  fmt::print("Results follow late data. This view joins three meters to their feeders:\n  {}\n", kView);

  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  std::span<const Change> left = kChanges;
  simdjson::dom::parser json;
  const auto on_line = [&](std::string_view line) {
    const simdjson::dom::element message = json.parse(line.data(), line.size());
    if (std::chrono::steady_clock::now() > deadline)
      throw Error(sqlstate::kInternal, "a change was not restated");
    if (message["type"].get_string().value() != "window") return true;
    show_window(message);
    if (left.empty()) return false;
    fmt::print("{}\n  {}\n", left.front().story, left.front().sql);
    std::fflush(stdout);
    writer.sql(left.front().sql);
    left = left.subspan(1);
    return true;
  };
  grid::HttpClient(cluster, 0, kPatience)
      .follow("/v1/subscribe?view=feeder_energy&emit=changes&from=2025-03-02T00:00:00Z", on_line);
  writer.sql("DROP TABLE topology, energy CASCADE");
  fmt::print("\n");
}

}  // namespace millrace::cli
