// What one seed asks of the cluster: its size, its table and views, its feeds, and how hard it is struck.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster_sim/view_spec.h"
#include "partition/routing/change_log.h"
#include "sim_runtime/world.h"
#include "window/definition/tuning.h"

namespace millrace::simulation {

// Every table begins with the columns `id`, ts, `value` and version.
struct TableSpec {
  bool is_by_meter() const { return id == "meter"; }

  const char* name;
  std::string_view id;
  std::string_view value;
  int32_t values;  // How many there are.
  bool is_dimension;
};

inline constexpr TableSpec kReadings{"readings", "meter", "load", 1'000'000, false};
inline constexpr TableSpec kWiring{"wiring", "meter", "feeder", 4, true};  // It is colocated.
inline constexpr TableSpec kDistricts{"districts", "feeder", "district", 3, true};

std::optional<Duration> draw_lateness(sim::Random& random);
// With its quotes.
std::string as_option(std::optional<Duration> duration, std::string_view otherwise = "");

// How one node differs from the best, until the faults are healed.
struct Handicap {
  Duration distance{};
  int64_t slowness = 1;
};

struct Scenario {
  // The id of `readings`, which is created first.
  static constexpr uint32_t kTable = 1;
  static constexpr int32_t kLoadMax = kReadings.values;
  static constexpr int32_t kFeeders = kWiring.values;
  static constexpr int32_t kMetersMax = 32;
  // Event time starts far behind the wall clock, and runs faster.
  static constexpr Timestamp kFirstEventTime = kClockChange - 20s;
  static constexpr Duration kHeadStart = sim::World::kStart - kFirstEventTime;
  static constexpr Timestamp kBeforeAllWindows = kFirstEventTime - 1min;
  // Erasures end at multiples of this.
  static constexpr Duration kErasureGrain = 500ms;
  // Beyond max_ahead throughout a run, but not for most of the clocks that are wrong by hours.
  static constexpr Timestamp kFuture = sim::World::kStart + 2h;
  // Late records go back this far before the first event time.
  static constexpr Duration kHistory = 50s;
  // How far behind its feed's progress a straggler may be. Where all are saved, some are of any age.
  static constexpr Duration kStragglerAge = 8s;

  // Raising this metric takes a node's workers for so long, in a steady run.
  static constexpr const char* kStolenMicros = "stolen_micros";
  // The last of every so many seeds is steady.
  static constexpr uint64_t kSteadyEvery = 12;

  // Only a cluster.
  Scenario() = default;
  explicit Scenario(sim::Random& random);
  static Scenario of_seed(uint64_t seed, sim::Random& random);

  // Then its tables and views are in the schema `grid`, and `public` has a namesake of `readings`.
  bool is_in_schema() const { return meters % 3 == 0 && meters > 0; }
  std::vector<std::string> table_statements() const;
  Timestamp event_time(Duration elapsed) const { return kFirstEventTime + elapsed * speed; }
  // At `elapsed`, retention cannot have touched records from here on.
  Timestamp kept_from(Duration elapsed) const;
  // Of the node that is furthest from the others.
  Duration longest_round_trip() const;
  bool has_pages() const { return view_tuning.window_bytes_max == 0; }
  bool has_spools() const { return view_tuning.backlog_bytes_max == 0; }
  std::string describe() const;

  // One node at a time is killed, paused or wholly or partly cut off, and finals must stay on time. Otherwise
  // anything goes.
  bool mild = false;
  // It is mild, but has only lag for faults. Many views are followed while their records keep changing, and
  // work takes time. See lag.h.
  bool steady = false;
  bool has_spells = false;
  bool has_analysts = true;
  bool has_extremes = true;  // Some view may have a minimum or a maximum.
  bool moves = false;        // Nodes are added, drained and removed.
  size_t nodes = 3;          // At first.
  uint32_t partitions = 1;
  int32_t meters = 0;
  size_t feeds = 0;
  int64_t speed = 1;
  // Without it the watermark waits for every feed, so no record that keeps to its feed's progress may be
  // late.
  std::optional<Duration> feed_timeout;
  std::optional<Duration> retention;
  std::optional<Duration> allowed_lateness;  // Both at first.
  // How far the feeds' progress is behind their records. Mergers read most of that time ahead of the seal.
  Duration progress_lag = 0s;
  bool changes_retention = false;
  bool changes_lateness = false;
  bool has_versions = false;
  bool corrects = false;
  bool erases = false;
  bool has_dimensions = false;
  Duration duration = 0s;
  Duration fault_gap = 0s;
  Duration replace_after = 5min;
  size_t memory_bytes = 256 << 20;
  uint64_t log_bytes_max = 1 << 20;
  Duration scrub_every = 20s;
  partition::ChangeLogTuning change_logs;
  window::Tuning view_tuning;
  bool has_branches = false;  // As a large table has, with gatherers, combiners, relays and heads.
  uint32_t first_shards = 1;  // At least.
  uint32_t shards_max = 1;    // They are doubled under faults until there are so many.
  sim::Conditions conditions;
  std::vector<Handicap> handicaps;  // By node, if any has one.
  std::vector<ViewSpec> views;
  size_t first_views = 1;  // So many exist from the start. The others are created under faults.
  std::optional<size_t> published;
  bool has_lake = false;
};

}  // namespace millrace::simulation
