// The statements of the hub: a workload whose readings name only their meter, and whose past keeps changing.
#pragma once

#include "grid/workload/query.h"

namespace millrace::grid {

std::string topology_of(std::string_view table);
std::string feeders_of(std::string_view table);

// The columns of those two, where kTs stands for `since`.
inline constexpr std::array kTopologyColumns = {kMeter, kTs, kTransformer, kFeeder, kTariff};
inline constexpr std::array kFeederColumns = {kFeeder, kTs, kSubstation, kDistrict};
// Those of the readings, but for the last, which is the version.
inline constexpr std::array kHubColumns = {kMeter, kTs, kLoad, kVoltage, kStatus};

std::vector<std::string> create_dimensions_sql(std::string_view table);
// What follows the readings in FROM.
std::string joins_sql(std::string_view table);

struct Rollup {
  std::string create_sql;
  Question totals;  // Over all its windows.
};

// By hour, by day and by month, each on the one before.
std::vector<Rollup> stacked_rollups(std::string_view table, const Shape& shape);

struct Statement {
  int64_t at;  // An event time.
  std::string sql;
};

// Moves of meters, moves of feeders, erasures and probes. Each list is for one connection, and is in order.
std::vector<std::vector<Statement>> hub_scripts(std::string_view table, const Workload& workload);

}  // namespace millrace::grid
