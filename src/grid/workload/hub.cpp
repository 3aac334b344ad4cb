#include "grid/workload/hub.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace millrace::grid {
namespace {

// Connections that share the moves, since each waits for its acknowledgement.
constexpr size_t kMovers = 8;

std::string values_sql(const Record& record, std::span<const Col> columns) {
  std::vector<std::string> values;
  values.reserve(columns.size());
  for (const Col column : columns) values.push_back(literal(column, record[column]));
  return fmt::to_string(fmt::join(values, ", "));
}

std::string insert_sql(std::string_view table, const Record& record, std::span<const Col> columns) {
  return fmt::format("INSERT INTO {} VALUES ({})", table, values_sql(record, columns));
}

}  // namespace

std::string topology_of(std::string_view table) { return fmt::format("{}_topology", table); }
std::string feeders_of(std::string_view table) { return fmt::format("{}_feeders", table); }

std::vector<std::string> create_dimensions_sql(std::string_view table) {
  return {
      fmt::format("CREATE TABLE {} (meter_id bigint, since timestamptz, transformer_id int, feeder_id int, "
                  "tariff text, PRIMARY KEY (meter_id, since)) WITH (valid_from = 'since', "
                  "colocate_with = '{}')",
                  topology_of(table), table),
      fmt::format("CREATE TABLE {} (feeder_id int, since timestamptz, substation_id int, district_id int, "
                  "PRIMARY KEY (feeder_id, since)) WITH (valid_from = 'since')",
                  feeders_of(table))};
}

std::string joins_sql(std::string_view table) {
  return fmt::format(" JOIN AS_OF({}, ts) t USING (meter_id) JOIN AS_OF({}, ts) f USING (feeder_id)",
                     topology_of(table), feeders_of(table));
}

std::vector<Rollup> stacked_rollups(std::string_view table, const Shape& shape) {
  const Query totals{.keys = {{kFeeder}}, .aggregates = {{Aggregate::kSum, kLoad}, {Aggregate::kRows}}};
  Query hourly = totals;
  hourly.slide = hourly.size = kHour;

  std::vector<Rollup> rollups;
  std::string source;
  for (const std::string_view period : {"hour", "day", "month"}) {
    const std::string name = fmt::format("{}_by_{}", table, period);
    const std::string query = source.empty()
                                  ? select_sql(hourly, table, shape)
                                  : fmt::format(
                                        "SELECT window_start, feeder_id, sum(v1) AS v1, sum(v2) AS v2 FROM "
                                        "TUMBLE({}, window_start, '1 {}') GROUP BY 1, 2",
                                        source, period);
    rollups.push_back(
        {fmt::format("CREATE MATERIALIZED VIEW {} WITH (retention = '10 years') AS {}", name, query),
         {fmt::format("SELECT feeder_id, sum(v1), sum(v2) FROM {} GROUP BY 1", name), totals}});
    source = name;
  }
  return rollups;
}

std::vector<std::vector<Statement>> hub_scripts(std::string_view table, const Workload& workload) {
  const Topology& topology = workload.topology();
  Record row{};
  std::vector<std::vector<Statement>> scripts(kMovers);
  for (size_t turn = 0; const Topology::Move& move : topology.moves()) {
    row[kMeter] = move.meter_id;
    row[kTs] = move.since;
    Fleet::place(row, move.to);
    scripts[turn++ % kMovers].push_back({move.at, insert_sql(topology_of(table), row, kTopologyColumns)});
  }
  std::vector<Statement> feeder_moves;
  for (const Topology::FeederMove& move : topology.feeder_moves()) {
    row[kFeeder] = move.feeder;
    row[kTs] = move.since;
    row[kSubstation] = move.substation;
    row[kDistrict] = move.district;
    feeder_moves.push_back({move.at, insert_sql(feeders_of(table), row, kFeederColumns)});
  }
  std::vector<Statement> erasures;
  for (const auto& [at, meter_id] : topology.erasures())
    erasures.push_back({at, fmt::format(R"(CALL erase('{}', '{{"meter_id": {}}}'))", table, meter_id)});
  std::vector<Statement> probes;
  for (int64_t round = 0; round < workload.probe_rounds(); ++round) {
    std::vector<std::string> rows;
    for (const Record& probe : workload.probes(round))
      rows.push_back(fmt::format("({}, 1)", values_sql(probe, kHubColumns)));
    probes.push_back(
        {workload.probed_at(round), fmt::format("INSERT INTO {} VALUES {}", table, fmt::join(rows, ", "))});
  }
  scripts.insert(scripts.end(), {feeder_moves, erasures, probes});
  return scripts;
}

}  // namespace millrace::grid
