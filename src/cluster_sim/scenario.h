// What one seed asks of the cluster: its size, its table and views, its feeds, and how hard it is struck.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim_runtime/world.h"

namespace millrace::simulation {

// Each has the columns window_start, window_end, g, n, total and top.
struct ViewSpec {
  std::string name;
  Duration slide;
  Duration size;
  bool by_meter = false;  // Otherwise by feeder.
  int32_t load_min = 0;
  int64_t count_min = 1;
  bool is_rollup = false;
  std::optional<size_t> source;  // The view that it is stacked on, which is such that its rows stay the same.

  std::string create_statement() const;
  bool is_ad_hoc = false;  // It counts what retention has left, while a view shows only whole windows.
};

struct Scenario {
  // The id of `readings`, which is created first.
  static constexpr uint32_t kTable = 1;
  static constexpr int32_t kLoadMax = 1'000'000;
  static constexpr int32_t kFeeders = 4;
  // Event time starts this far behind the wall clock, and runs faster.
  static constexpr Duration kHeadStart = 20min;
  static constexpr Timestamp kFirstEventTime = sim::World::kStart - kHeadStart;
  // Beyond max_ahead throughout a run, but not for most of the clocks that are wrong by hours.
  static constexpr Timestamp kFuture = sim::World::kStart + 2h;
  // Late records go back this far before that.
  static constexpr Duration kHistory = 50s;
  // How far behind its feed's progress a straggler may be. Where all are saved, some are of any age.
  static constexpr Duration kStragglerAge = 8s;

  explicit Scenario(sim::Random& random);

  std::string create_statement() const;
  Timestamp event_time(Duration elapsed) const { return kFirstEventTime + elapsed * speed; }
  // At `elapsed`, retention cannot have touched records from here on.
  Timestamp kept_from(Duration elapsed) const;
  std::string describe() const;

  // One node at a time is killed, paused or wholly or partly cut off, and finals must stay on time. Otherwise
  // anything goes.
  bool mild;
  bool moves;    // Nodes are added, drained and removed.
  size_t nodes;  // At first.
  uint32_t partitions;
  int32_t meters;
  size_t feeds;
  int64_t speed;
  // Without it the watermark waits for every feed, so no record that keeps to its feed's progress may be
  // late.
  std::optional<Duration> feed_timeout;
  std::optional<Duration> retention;
  std::optional<Duration> allowed_lateness;
  Duration duration;
  Duration fault_gap;
  Duration replace_after;
  size_t memory_bytes;
  uint64_t log_bytes_max;
  Duration scrub_every;
  sim::Conditions conditions;
  std::vector<ViewSpec> views;  // The first exists from the start. The others are created under faults.
};

}  // namespace millrace::simulation
