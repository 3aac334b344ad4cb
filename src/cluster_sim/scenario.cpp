#include "cluster_sim/scenario.h"

#include <fmt/ranges.h>

namespace millrace::simulation {
namespace {

using Join = ViewSpec::Join;
using Aggregates = ViewSpec::Aggregates;

constexpr size_t kViewsShown = 16;
constexpr std::array kJoins = {Join::kNone, Join::kInner, Join::kLeft};
constexpr std::array kAggregates = {Aggregates::kSums, Aggregates::kTop, Aggregates::kTop, Aggregates::kMany};

int32_t draw_load_min(sim::Random& random) {
  return static_cast<int32_t>(random.below(Scenario::kLoadMax / 2));
}

ViewSpec draw_view(sim::Random& random, size_t number, bool may_join) {
  const Duration slide = 1s * (2 + random.below(6));
  return {.name = fmt::format("v{}", number),
          .slide = slide,
          .size = slide * (1 + random.below(slide < 7s ? 4 : 3)),
          // Only seven seconds do not divide an hour, so that the clocks' change moves the edges.
          .is_local = random.chance(slide < 7s ? 0.15 : 0.8),
          .by_meter = random.chance(0.35),
          .wiring = may_join ? random.pick(kJoins) : Join::kNone,
          .districts = may_join ? random.pick(kJoins) : Join::kNone,
          .joins_right = may_join && random.chance(0.4),
          .aggregates = random.pick(kAggregates),
          .load_min = random.chance(0.5) ? 0 : draw_load_min(random),
          .count_min = random.chance(0.8) ? 1 : 3,
          .total_divisor = random.chance(0.75) ? 1 : 3};
}

// A tumbling view, and one or two on top of it.
void add_stack(sim::Random& random, std::vector<ViewSpec>& views, bool may_join) {
  const size_t top = views.size() + 1 + random.below(2);
  const ViewSpec drawn = draw_view(random, views.size(), may_join);
  ViewSpec view = drawn;
  view.slide = 2s;
  view.by_meter = random.chance(0.6);
  view.aggregates = std::min(view.aggregates, Aggregates::kTop);
  while (views.size() <= top) {
    const bool is_top = views.size() == top;
    view.name = fmt::format("v{}", views.size());
    view.size = view.slide * (is_top ? 1 + random.below(3) : 1);
    view.count_min = is_top ? drawn.count_min : 1;
    view.total_divisor = is_top ? drawn.total_divisor : 1;
    view.is_rollup = random.chance(0.6);
    views.push_back(view);
    view.source = views.size() - 1;
    view.slide *= 1 + random.below(2);
    view.joins_groups |= random.chance(view.by_meter ? 0.6 : 0.25);
  }
}

// Takes away the grouping of a view that reads the table, and has the views on it group by meter.
void make_view_of_rows(sim::Random& random, std::vector<ViewSpec>& views, size_t number) {
  ViewSpec& view = views[number];
  view.is_of_rows = view.by_meter = true;
  if (random.chance(0.6)) view.slide = 1s;
  view.size = view.slide;
  view.aggregates = Aggregates::kTop;
  view.count_min = view.total_divisor = 1;
  for (size_t above = number + 1; above < views.size() && views[above].source; ++above) {
    views[above].by_meter = true;
    views[above].is_on_rows = above == number + 1;
  }
}

// Has a view that reads the table join the previous record. Many readings are at whole seconds, so with a
// reach of those, some predecessors are just within it.
void join_previous(sim::Random& random, std::vector<ViewSpec>& views, size_t number) {
  const Join join = random.chance(0.5) ? Join::kInner : Join::kLeft;
  constexpr auto kReaches = std::to_array<Duration>({300ms, 1s, 2s, 2s, 5s, 12s, 40s});
  const Duration reach = random.pick(kReaches);
  do {
    views[number].previous = join;
    views[number].reach = reach;
    ++number;
  } while (number < views.size() && views[number].source);
}

// So that a few nodes and rows take the paths of many.
void draw_scale(sim::Random& random, Scenario& scenario) {
  window::Tuning& tuning = scenario.view_tuning;
  scenario.has_branches = random.chance(0.3);
  if (random.chance(0.5)) {
    scenario.shards_max = 2 << random.below(3);
    scenario.first_shards = std::max(scenario.shards_max >> random.below(3), 1U);
  }
  if (random.chance(0.3)) {
    tuning.window_bytes_max = 0;
    tuning.page_rows = 1 + random.below(4);
    // Every few rows then take a round trip and some jobs.
    scenario.conditions.latency_max = std::min<Duration>(scenario.conditions.latency_max, 2ms);
    scenario.conditions.job_delay_max = std::min<Duration>(scenario.conditions.job_delay_max, 2ms);
  }
  if (random.chance(0.4)) tuning.small_news_bytes_max = random.below(2000);
  if (random.chance(0.4)) tuning.unjoined_bytes_max = 0;
  if (random.chance(0.3)) tuning.copy_bytes_max = size_t{512} << random.below(4);
  if (random.chance(0.25)) tuning.backlog_bytes_max = tuning.subscribers_bytes_min = 0;
  if (random.chance(0.25)) tuning.history_bytes_max = random.below(4000);
  if (!scenario.mild && random.chance(0.15)) tuning.merged_bytes_max = size_t{2048} << random.below(5);

  std::vector<ViewSpec>& views = scenario.views;
  for (size_t number = 0; number < views.size(); ++number) {
    ViewSpec& view = views[number];
    if (view.source || view.is_of_rows) continue;
    view.counts_distinct = random.chance(0.35);
    const bool has_views = number + 1 < views.size() && views[number + 1].source;
    // An erasure leaves a saved top short of rows, once the records of the next best have expired.
    if (!has_views && !(view.is_rollup && scenario.retention) && random.chance(0.15))
      view.rows_max = 1 + random.below(4);
  }
}

// One node is far from all others, and the rest differ a little.
std::vector<Handicap> draw_handicaps(sim::Random& random, size_t nodes, Duration distance_max,
                                     uint64_t slowness_max) {
  std::vector<Handicap> handicaps(nodes);
  for (Handicap& handicap : handicaps) {
    handicap = {.distance = random.between(0s, distance_max / 50),
                .slowness = static_cast<int64_t>(1 + random.below(random.chance(0.3) ? slowness_max : 2))};
  }
  handicaps[random.below(nodes)].distance = random.between(distance_max / 3, distance_max);
  return handicaps;
}

// All have panes, and none is saved or replaced.
std::vector<ViewSpec> draw_steady_views(sim::Random& random, const Scenario& scenario, size_t count) {
  std::vector<ViewSpec> views;
  while (views.size() < count) {
    ViewSpec& view = views.emplace_back(draw_view(random, views.size(), scenario.has_dimensions));
    view.slide = random.chance(0.5) ? 5s : 10s;
    view.size = view.slide * (1 + random.below(3));
    if (!scenario.has_extremes) view.aggregates = Aggregates::kSums;
    // So that many views share a pane set.
    view.load_min -= view.load_min % (Scenario::kLoadMax / 4);
  }
  return views;
}

Scenario draw_steady(sim::Random& random) {
  const bool is_crowded = random.chance(0.03);
  Scenario scenario;
  scenario.mild = scenario.steady = scenario.corrects = true;
  scenario.has_spells = random.chance(0.6);
  scenario.has_analysts = random.chance(0.4);
  scenario.has_extremes = random.chance(0.4);
  scenario.nodes = 4 + random.below(5);
  scenario.partitions = scenario.nodes;
  scenario.meters = Scenario::kMetersMax - static_cast<int32_t>(random.below(8));
  scenario.feeds = 1 + random.below(2);
  scenario.progress_lag = 1s * random.below(12);
  scenario.has_versions = random.chance(0.7);
  scenario.erases = random.chance(0.6);
  scenario.has_dimensions = random.chance(0.3);
  scenario.duration = random.between(35s, is_crowded ? 45s : 70s);
  scenario.has_branches = random.chance(0.6);
  scenario.first_shards = scenario.shards_max = random.chance(0.7) ? 8 : 2 << random.below(2);
  if (random.chance(0.6)) scenario.view_tuning.few_shards = 8;
  if (random.chance(0.7)) scenario.view_tuning.part_groups_max = 1 + random.below(8);
  if (random.chance(0.7)) scenario.view_tuning.busy_slice_records = 1;
  scenario.handicaps = draw_handicaps(random, scenario.nodes, random.chance(0.3) ? 15ms : 150ms, 8);
  scenario.first_views = is_crowded ? 100 + random.below(200) : 4 + random.below(12);
  scenario.views = draw_steady_views(random, scenario, scenario.first_views);
  return scenario;
}

}  // namespace

std::optional<Duration> draw_lateness(sim::Random& random) {
  return random.chance(0.6) ? std::nullopt : std::optional(random.chance(0.5) ? 0s : 3s);
}

std::string as_option(std::optional<Duration> duration, std::string_view otherwise) {
  return duration ? fmt::format("'{} seconds'", *duration / 1s) : fmt::format("'{}'", otherwise);
}

Scenario::Scenario(sim::Random& random)
    : mild(random.chance(1.0 / 3)),
      moves(random.chance(0.5)),
      nodes(random.chance(0.6) ? 3 : 4 + random.below(2)),
      partitions(1 + random.below(4)),
      meters(static_cast<int32_t>(3 + random.below(kMetersMax - 2))),
      feeds(1 + random.below(3)),
      speed(static_cast<int64_t>(1 + random.below(5))),
      feed_timeout(mild || random.chance(0.7) ? std::nullopt : std::optional(3s)),
      retention(random.chance(mild ? 0.7 : 0.85) ? std::nullopt : std::optional(kHeadStart + 10s)),
      allowed_lateness(draw_lateness(random)),
      changes_retention(retention && random.chance(0.3)),
      changes_lateness(random.chance(0.25)),
      has_versions(random.chance(0.5)),
      corrects(random.chance(0.5)),
      erases(random.chance(retention ? 0.6 : 0.4)),
      has_dimensions(random.chance(retention ? 0.5 : 0.4)),
      duration(retention ? 90s : random.between(10s, moves ? 45s : 30s)),
      fault_gap(random.between(500ms, 5s)),
      replace_after(mild || random.chance(0.5) ? 5min : 4s),
      memory_bytes(random.chance(0.8) ? 256 << 20 : 8 << 20),
      log_bytes_max(uint64_t{128} << (10 + random.below(4))),
      scrub_every(random.chance(0.5) ? 3s : 20s),
      conditions{.latency_max = random.between(100us, mild ? 2ms : 20ms),
                 .job_delay_max = random.between(100us, mild ? 2ms : 30ms)} {
  if (retention) speed = std::max<int64_t>(speed, 2);
  for (size_t count = 1 + random.below(3); views.size() < count;) {
    ViewSpec& view = views.emplace_back(draw_view(random, views.size(), has_dimensions));
    view.is_rollup = random.chance(retention ? 0.45 : 0.2);
    if (!view.is_rollup && random.chance(0.25)) view.new_load_min = draw_load_min(random);
  }
  if (random.chance(retention ? 0.6 : 0.3)) add_stack(random, views, has_dimensions);
  first_views = random.chance(0.6) ? 1 : views.size();
  if (random.chance(0.5)) published = random.below(first_views);
  if (random.chance(0.7)) progress_lag = 1s * (3 + random.below(10));
  // These force the slow paths: panes that no delta reaches, and cells that no kept snapshot has.
  if (random.chance(0.2)) change_logs.kept_for = random.between(100ms, 3s);
  if (random.chance(0.2)) change_logs.open_rows_max = random.below(3);
  if (random.chance(0.2)) view_tuning.snapshots_kept_for = 0s;
  if (random.chance(0.4)) view_tuning.busy_slice_records = 1;
  for (size_t number = 0; number < views.size(); ++number) {
    if (!views[number].source && random.chance(0.2)) make_view_of_rows(random, views, number);
    if (!views[number].source && random.chance(0.3)) join_previous(random, views, number);
  }
  // Sets then begin on one shard, and some are widened on the way.
  if (random.chance(0.8)) view_tuning.few_shards = 1;
  if (random.chance(0.7)) view_tuning.part_groups_max = 1 + random.below(40);
  if (random.chance(0.6)) view_tuning.part_bytes_max = size_t{256} << random.below(10);
  if (random.chance(0.5)) view_tuning.paired_chunk_bytes = 0;
  if (random.chance(0.5)) view_tuning.rows_per_seek = random.below(3);
  draw_scale(random, *this);
  has_lake = random.chance(0.4);
  // Tiny pages take a round trip each, and the finals of stacked views, which mild runs time, hundreds.
  if (!mild && !has_pages() && random.chance(0.4)) handicaps = draw_handicaps(random, nodes, 100ms, 4);
}

Scenario Scenario::of_seed(uint64_t seed, sim::Random& random) {
  return seed % kSteadyEvery == kSteadyEvery - 1 ? draw_steady(random) : Scenario(random);
}

std::vector<std::string> Scenario::table_statements() const {
  const auto create = [](const TableSpec& table, std::string_view columns, const std::string& options) {
    return fmt::format(
        "CREATE TABLE {0} ({1} int, ts timestamptz, {2} int, version int NOT NULL, {3}PRIMARY KEY ({1}, ts)) "
        "WITH ({4})",
        table.name, table.id, table.value, columns, options);
  };
  std::vector statements{
      create(kReadings, "feeder int, note text, ",
             fmt::format("event_time = 'ts', lateness = {}, partitions = {}, feed_timeout = {}, "
                         "allowed_lateness = {}{}{}",
                         as_option(2s + progress_lag), partitions, as_option(feed_timeout, "never"),
                         as_option(allowed_lateness, "forever"),
                         retention ? ", retention = " + as_option(retention) : "",
                         has_versions ? ", version_column = 'version'" : ""))};
  if (is_in_schema()) {
    statements.insert(
        statements.end(),
        {"CREATE SCHEMA grid", "ALTER TABLE readings SET SCHEMA grid",
         "CREATE TABLE public.readings AS SELECT 1 AS meter, now() AS ts, -1 AS load, 1 AS version"});
  }
  if (has_dimensions) {
    const std::string options = "valid_from = 'ts', version_column = 'version'";
    statements.push_back(create(kWiring, "", options + ", colocate_with = 'readings'"));
    statements.push_back(create(kDistricts, "", options));
  }
  return statements;
}

Duration Scenario::longest_round_trip() const {
  return handicaps.empty() ? 0s : 2 * std::ranges::max(handicaps, {}, &Handicap::distance).distance;
}

Timestamp Scenario::kept_from(Duration elapsed) const {
  constexpr Duration kClockError = 2s;
  return retention ? sim::World::kStart + elapsed - *retention + kClockError : kBeginningOfTime;
}

std::string Scenario::describe() const {
  std::string text = fmt::format(
      "{} faults{} for {} s, {} nodes, {} feeds at speed {}, {} MiB, replacing after {} s{}{}{}{}{}\n{}",
      steady ? "no"
      : mild ? "mild"
             : "wild",
      moves ? " and moves" : "", duration / 1s, nodes, feeds, speed, memory_bytes >> 20, replace_after / 1s,
      corrects ? ", corrections" : "", erases ? ", erasures" : "",
      changes_retention ? ", changing retention" : "", changes_lateness ? ", changing lateness" : "",
      has_lake ? ", a lake" : "", fmt::join(table_statements(), "\n"));
  text += fmt::format(
      "\n-- change logs keep {} ms and {} open rows an entry, snapshots {} ms; a slice is busy at {}; "
      "{} shards are few, and a part has {} groups or {} bytes",
      change_logs.kept_for / 1ms, change_logs.open_rows_max, view_tuning.snapshots_kept_for / 1ms,
      view_tuning.busy_slice_records, view_tuning.few_shards, view_tuning.part_groups_max,
      view_tuning.part_bytes_max);
  text += fmt::format("\n-- pairs are linked {} bytes at a time, and a seek counts for {} rows",
                      view_tuning.paired_chunk_bytes, view_tuning.rows_per_seek);
  text += fmt::format(
      "\n-- {} to {} shards{}{}{}; news are small up to {} bytes, a combiner takes {}, and a copy {}",
      first_shards, shards_max, has_branches ? ", branches" : "",
      has_pages() ? fmt::format(", pages of {} rows", view_tuning.page_rows) : "",
      has_spools() ? ", spools" : "", view_tuning.small_news_bytes_max, view_tuning.unjoined_bytes_max,
      view_tuning.copy_bytes_max);
  text += fmt::format("\n-- a part may take {} bytes, and its history {}", view_tuning.merged_bytes_max,
                      view_tuning.history_bytes_max);
  for (size_t index = 0; const Handicap& handicap : handicaps) {
    text += fmt::format("{}n{} is {} ms away and takes {} times as long", index == 0 ? "\n-- " : "; ", index,
                        handicap.distance / 1ms, handicap.slowness);
    ++index;
  }
  for (const ViewSpec& view : views | std::views::take(kViewsShown))
    text += fmt::format("\n{}{}", view.create_statement(), view.new_load_min ? " -- is replaced" : "");
  return text;
}

}  // namespace millrace::simulation
