#include "cluster_sim/scenario.h"

namespace millrace::simulation {
namespace {

ViewSpec draw_view(sim::Random& random, size_t number) {
  const Duration slide = 1s * (2 + random.below(5));
  return {.name = fmt::format("v{}", number),
          .slide = slide,
          .size = slide * (1 + random.below(4)),
          .by_meter = random.chance(0.3),
          .load_min = random.chance(0.5) ? 0 : static_cast<int32_t>(random.below(Scenario::kLoadMax / 2)),
          .count_min = random.chance(0.8) ? 1 : 3};
}

// A tumbling view, and one or two on top of it.
void add_stack(sim::Random& random, std::vector<ViewSpec>& views) {
  const size_t top = views.size() + 1 + random.below(2);
  const int32_t load_min = views.back().load_min;
  const bool by_meter = random.chance(0.5);
  Duration slide = 1s;
  for (std::optional<size_t> source; views.size() <= top; source = views.size() - 1) {
    const bool is_top = views.size() == top;
    slide *= source ? 1 + random.below(2) : 2;
    views.push_back({.name = fmt::format("v{}", views.size()),
                     .slide = slide,
                     .size = slide * (is_top ? 1 + random.below(3) : 1),
                     .by_meter = by_meter,
                     .load_min = load_min,
                     .count_min = is_top && random.chance(0.2) ? 3 : 1,
                     .is_rollup = random.chance(0.6),
                     .source = source});
  }
}

}  // namespace

std::string ViewSpec::create_statement() const {
  const std::string input = source ? fmt::format("v{}, window_start", *source) : "readings, ts";
  const std::string windows = slide == size
                                  ? fmt::format("TUMBLE({}, INTERVAL '{} seconds')", input, size / 1s)
                                  : fmt::format("HOP({}, INTERVAL '{} seconds', INTERVAL '{} seconds')",
                                                input, slide / 1s, size / 1s);
  const std::string_view count = source ? "sum(n)::bigint" : "count(*)";
  return fmt::format(
      "CREATE MATERIALIZED VIEW IF NOT EXISTS {}{} AS SELECT window_start, window_end, {} AS g, {} AS n, {} "
      "FROM {}{} GROUP BY 1, 2, 3{}",
      name, is_rollup ? " WITH (retention = '5 years')" : "",
      source     ? "g"
      : by_meter ? "meter"
                 : "feeder",
      count, source ? "sum(total)::bigint AS total, max(top) AS top" : "sum(load) AS total, max(load) AS top",
      windows, load_min > 0 && !source ? fmt::format(" WHERE load >= {}", load_min) : "",
      count_min > 1 ? fmt::format(" HAVING {} >= {}", count, count_min) : "");
}

Scenario::Scenario(sim::Random& random)
    : mild(random.chance(1.0 / 3)),
      moves(random.chance(0.5)),
      nodes(random.chance(0.6) ? 3 : 4 + random.below(2)),
      partitions(1 + random.below(4)),
      meters(static_cast<int32_t>(3 + random.below(30))),
      feeds(1 + random.below(3)),
      speed(static_cast<int64_t>(1 + random.below(5))),
      feed_timeout(mild || random.chance(0.7) ? std::nullopt : std::optional(3s)),
      retention(mild || random.chance(0.85) ? std::nullopt : std::optional(kHeadStart + 10s)),
      allowed_lateness(random.chance(0.6) ? std::nullopt : std::optional(random.chance(0.5) ? 0s : 3s)),
      duration(retention ? 90s : random.between(10s, moves ? 45s : 30s)),
      fault_gap(random.between(500ms, 5s)),
      replace_after(mild || random.chance(0.5) ? 5min : 4s),
      memory_bytes(random.chance(0.8) ? 256 << 20 : 8 << 20),
      log_bytes_max(uint64_t{128} << (10 + random.below(4))),
      scrub_every(random.chance(0.5) ? 3s : 20s),
      conditions{.latency_max = random.between(100us, mild ? 2ms : 20ms),
                 .job_delay_max = random.between(100us, mild ? 2ms : 30ms)} {
  if (retention) speed = std::max<int64_t>(speed, 2);
  for (size_t count = 1 + random.below(3); views.size() < count;)
    views.push_back(draw_view(random, views.size()));
  views.front().is_rollup = random.chance(retention ? 0.6 : 0.3);
  if (random.chance(retention ? 0.6 : 0.3)) add_stack(random, views);
}

std::string Scenario::create_statement() const {
  return fmt::format(
      "CREATE TABLE readings (meter int, ts timestamptz, feeder int, load int, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', lateness = '2 seconds', partitions = {}, feed_timeout = '{}', "
      "allowed_lateness = '{}'{})",
      partitions, feed_timeout ? fmt::format("{} seconds", *feed_timeout / 1s) : "never",
      allowed_lateness ? fmt::format("{} seconds", *allowed_lateness / 1s) : "forever",
      retention ? fmt::format(", retention = '{} seconds'", *retention / 1s) : "");
}

Timestamp Scenario::kept_from(Duration elapsed) const {
  constexpr Duration kClockError = 2s;
  return retention ? sim::World::kStart + elapsed - *retention + kClockError : kBeginningOfTime;
}

std::string Scenario::describe() const {
  std::string text =
      fmt::format("{} faults{} for {} s, {} nodes, {} feeds at speed {}, {} MiB, replacing after {} s\n{}",
                  mild ? "mild" : "wild", moves ? " and moves" : "", duration / 1s, nodes, feeds, speed,
                  memory_bytes >> 20, replace_after / 1s, create_statement());
  for (const ViewSpec& view : views) text += "\n" + view.create_statement();
  return text;
}

}  // namespace millrace::simulation
