// Where each meter hangs in the grid at each time, and which meters are erased.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "grid/workload/fleet.h"

namespace millrace::grid {

// What a utility's data has beyond punctual readings.
struct HubOptions {
  int64_t history_seconds = 600;  // Loaded before the run. Late and backdated changes fall within it.
  double corrected_percent = 1;
  double moves_per_second = 40;
  double feeder_moves_per_second = 1.0 / 30;
  double erasures_per_second = 1;
};

// The fleet's first rows hold from then, the year 2000.
inline constexpr int64_t kInstalledAt = 946'684'800 * kSecond;

// A pure function of the seed. Each `at` is the event time at which the cluster is told.
class Topology {
 public:
  struct Move {
    int64_t at;
    int64_t meter_id;
    int64_t since;
    Fleet::Traits to;
  };

  struct FeederMove {
    int64_t at;
    int64_t feeder;
    int64_t since;
    int64_t substation;
    int64_t district;
  };

  struct Erasure {
    int64_t at;
    int64_t meter_id;
  };

  // Nothing ever changes.
  Topology() = default;
  // A third of the moves are backdated, a third on time, and a third announced ahead.
  Topology(const Fleet& fleet, const HubOptions& options, uint64_t seed, int64_t begin, int64_t end);

  const std::vector<Move>& moves() const { return moves_; }
  const std::vector<FeederMove>& feeder_moves() const { return feeder_moves_; }
  const std::vector<Erasure>& erasures() const { return erasures_; }

  bool is_erased(int64_t meter) const { return !erased_.empty() && erased_.contains(meter); }
  // Gives a reading the place that its meter had at its time, once all changes are known.
  void place(Record& record) const;

 private:
  // By key and then by `since`, a place in one of the vectors.
  using Timelines = boost::unordered_flat_map<int64_t, std::map<int64_t, size_t>>;

  std::vector<Move> moves_;
  std::vector<FeederMove> feeder_moves_;
  std::vector<Erasure> erasures_;
  Timelines of_meter_;
  Timelines of_feeder_;
  boost::unordered_flat_set<int64_t> erased_;
};

}  // namespace millrace::grid
