#include "window/panes/scan.h"

#include "column/builder.h"
#include "expr/rewrite.h"
#include "window/panes/cube.h"

namespace millrace::window {
namespace {

// Some 15 ms. The next step may run on another core, which must fetch all the tables into its cache again.
constexpr uint64_t kStepWork = 12 << 20;
constexpr size_t kStepBytes = size_t{8} << 20;
constexpr size_t kStepBatches = 512;
constexpr size_t kPanesMax = 8192;
// Sets get another scan once their tables would push each other out of a core's cache, which costs more than
// decoding again, or are so many that other workers should help.
constexpr size_t kLaneBytesMax = 512 << 10;
constexpr size_t kLaneTakersMax = 16;
constexpr size_t kSampleRows = 4 << 10;
constexpr uint64_t kCubeRecordsMin = 12 * kSampleRows;

// Records of one partition.
struct Source {
  const lsm::Snapshot* records;
  uint64_t after;
};

std::optional<lsm::Bound> as_hint(const expr::Expr& term) {
  using enum expr::Bound::Relation;
  const std::optional<expr::Bound> bound = expr::as_bound(term);
  if (!bound || bound->values.size() != 1 || bound->values[0].is_null() ||
      bound->values[0].type != term.args[0].type)
    return {};
  lsm::Bound hint{bound->column};
  if (bound->relation != kLess && bound->relation != kLessOrEqual) hint.low = expr::repeat(bound->values[0]);
  if (bound->relation != kGreater && bound->relation != kGreaterOrEqual)
    hint.high = expr::repeat(bound->values[0]);
  return hint;
}

std::vector<std::unique_ptr<lsm::Cursor>> cursors_for(const lsm::Snapshot& records, lsm::ScanSpec spec,
                                                      uint64_t after) {
  if (after > 0) spec.after = after;
  return records.scan(spec);
}

// Puts each of the scanned columns at its place in the table.
Batch placed(Batch scanned, std::span<const uint32_t> columns) {
  Batch batch{std::vector<Column>(columns.empty() ? 0 : columns.back() + 1), scanned.rows};
  for (size_t i = 0; i < columns.size(); ++i) batch.columns[columns[i]] = std::move(scanned.columns[i]);
  return batch;
}

TimeRange around(Timestamp time, TimeRange range) {
  return time < range.begin ? TimeRange{.end = range.begin}
         : time < range.end ? range
                            : TimeRange{.begin = range.end};
}

Cuts cuts_for(const PullPanes& request, const PaneSetDef& def) {
  return [windows = std::vector<Windows>(def.windows.begin(), def.windows.end()), range = request.range,
          live = request.live](Timestamp time) {
    if (!range.contains(time)) return around(time, range);
    const TimeRange pane =
        intersection(intersection(between_edges(windows, time), range), around(time, live));
    const Timestamp start = floor_to(time, kLivePaneMax);
    return live.contains(time) ? intersection(pane, {start, start + kLivePaneMax}) : pane;
  };
}

Filler filler_for(const Cube& cube, std::span<const Scan::Target> its_targets) {
  std::vector<Cuts> all_cuts;
  for (const Scan::Target& target : its_targets) all_cuts.push_back(target.filler.cuts());
  return {cube.recipe, {}, [all_cuts = std::move(all_cuts)](Timestamp time) {
            TimeRange pane;
            for (const Cuts& cuts : all_cuts) pane = intersection(pane, cuts(time));
            return pane;
          }};
}

std::vector<Cube> cubes_for(std::span<const SharedRecipe> recipes, std::span<const Source> sources,
                            TimeRange range) {
  std::set<uint32_t> columns;
  size_t suited = 0;
  for (const SharedRecipe& recipe : recipes) {
    if (!suits_cube(*recipe)) continue;
    ++suited;
    columns.insert(recipe->grouped_columns.begin(), recipe->grouped_columns.end());
  }
  if (suited < 2) return {};

  // Records are spread evenly over partitions, so one will do to count them.
  uint64_t records = 0;
  for (const auto& cursor : cursors_for(*sources[0].records, {range}, sources[0].after)) {
    while (const std::optional<Batch> batch = cursor->next()) records += batch->rows * sources.size();
  }
  if (records < kCubeRecordsMin) return {};

  const lsm::ScanSpec spec{range, {columns.begin(), columns.end()}};
  std::optional<BatchBuilder> sample;
  for (const Source& source : sources) {
    for (const auto& cursor : cursors_for(*source.records, spec, source.after)) {
      while (!sample || sample->size() < kSampleRows) {
        const std::optional<Batch> batch = cursor->next();
        if (!batch) break;
        std::vector<Type> types;
        for (const Column& column : batch->columns) types.push_back(column.type);
        (sample ? *sample : sample.emplace(types)).append(*batch);
      }
    }
    if (sample->size() >= kSampleRows) break;
  }
  return choose_cubes(recipes, placed(sample->view(), spec.columns), records);
}

// What one scan fills.
struct Lane {
  std::vector<Scan::Target> targets;
  std::vector<Filler> cubes;
};

std::vector<Lane> lanes_for(std::span<const PullPanes> requests, std::span<const SharedRecipe> recipes,
                            std::span<const Cube> cubes) {
  std::vector<Lane> lanes(1);
  std::vector<bool> is_placed(requests.size());
  const auto place = [&](size_t i, std::optional<size_t> cube) {
    lanes.back().targets.push_back(
        {i, {recipes[i], requests[i].range, cuts_for(requests[i], recipes[i]->def)}, cube});
    is_placed[i] = true;
  };
  for (const Cube& cube : cubes) {
    for (const size_t i : cube.served) place(i, lanes[0].cubes.size());
    lanes[0].cubes.push_back(filler_for(cube, std::span(lanes[0].targets).last(cube.served.size())));
  }
  std::vector<std::pair<size_t, size_t>> by_size;
  for (size_t i = 0; i < requests.size(); ++i) {
    if (!is_placed[i])
      by_size.emplace_back(requests[i].groups * sizeof(int64_t) * (recipes[i]->def.states.size() + 3), i);
  }
  std::ranges::sort(by_size);
  size_t takers = cubes.size();
  size_t lane_bytes = 0;
  for (const auto [bytes, i] : by_size) {
    if (takers > 0 && (takers == kLaneTakersMax || lane_bytes + bytes > kLaneBytesMax)) {
      lanes.emplace_back();
      takers = lane_bytes = 0;
    }
    ++takers;
    lane_bytes += bytes;
    place(i, {});
  }
  return lanes;
}

}  // namespace

Scan::Scan(std::vector<Target> targets, std::vector<Filler> cubes, uint32_t event_time)
    : targets_(std::move(targets)),
      cubes_(std::move(cubes)),
      event_time_(event_time),
      spec_{targets_[0].filler.range()} {
  for (Filler& cube : cubes_) takers_.push_back(&cube);
  for (Target& target : targets_) {
    spec_.time = hull(spec_.time, target.filler.range());
    if (!target.cube) takers_.push_back(&target.filler);
  }
  std::set<uint32_t> columns;
  for (const Target& target : targets_) {
    const Recipe& recipe = target.filler.recipe();
    columns.insert(recipe.grouped_columns.begin(), recipe.grouped_columns.end());
    columns.insert(recipe.aggregated_columns.begin(), recipe.aggregated_columns.end());
    if (target.filler.cuts()(spec_.time.begin) != spec_.time) columns.insert(event_time);
  }
  spec_.columns.assign(columns.begin(), columns.end());
  if (targets_.size() > 1) return;
  for (const expr::Expr& term : targets_[0].filler.recipe().terms) {
    if (std::optional<lsm::Bound> hint = as_hint(term)) spec_.bounds.push_back(std::move(*hint));
  }
}

void Scan::read(const lsm::Snapshot& records, uint64_t position) {
  std::ranges::move(cursors_for(records, spec_, position), std::back_inserter(cursors_));
}

bool Scan::step() {
  if (!cursors_.empty()) {
    const uint64_t enough = work() + kStepWork;
    for (size_t left = kStepBatches; left > 0 && work() < enough && !cursors_.empty(); --left) read_batch();
    if (std::ranges::any_of(takers_, [](const Filler* taker) { return taker->pane_count() > kPanesMax; }))
      throw too_much();
    if (!cursors_.empty()) return true;
  }
  for (size_t bytes = 0; bytes < kStepBytes && !targets_.empty(); targets_.pop_back()) {
    auto& [request, filler, cube] = targets_.back();
    if (cube) filler.roll_up(cubes_[*cube]);
    panes_[request] = filler.packed();
    bytes += (cube ? cubes_[*cube] : filler).memory_bytes();
  }
  return !targets_.empty();
}

uint64_t Scan::work() const {
  uint64_t work = records_read_ * spec_.columns.size();
  for (const Filler* taker : takers_) work += taker->work();
  return work;
}

void Scan::read_batch() {
  std::optional<Batch> scanned = cursors_.back()->next();
  if (!scanned) return cursors_.pop_back();
  if (scanned->rows == 0) return;
  records_read_ += scanned->rows;
  const Batch batch = placed(std::move(*scanned), spec_.columns);
  const TimeRange extent = intersection(cursors_.back()->extent(), spec_.time);
  for (Filler* taker : takers_) taker->add(batch, extent, event_time_);
}

size_t Scan::memory_bytes() const {
  size_t bytes = 0;
  for (const Filler& cube : cubes_) bytes += cube.memory_bytes();
  for (const Target& target : targets_) bytes += target.filler.memory_bytes();
  return bytes;
}

std::vector<std::shared_ptr<Scan>> open_scans(std::span<const PullPanes> requests,
                                              std::span<const partition::View> views, uint32_t event_time,
                                              size_t splits) {
  TimeRange range = requests[0].range;
  for (const PullPanes& request : requests) range = hull(range, request.range);
  std::vector<Source> sources;
  for (const partition::View& view : views) {
    const uint64_t after = requests[0].after.at(view.partition);
    if (after >= view.position || !view.records.extent(range)) continue;
    if (after > 0 && !view.records.can_scan_after(after, range))
      throw Error(kPositionLost, "the records have been flushed");
    sources.push_back({&view.records, after});
  }
  if (sources.empty()) return {};

  std::vector<SharedRecipe> recipes;
  for (const PullPanes& request : requests)
    recipes.push_back(std::make_shared<Recipe>(from_bytes<PaneSetDef>(request.set)));
  const std::vector<Cube> cubes = cubes_for(recipes, sources, range);
  std::vector<std::shared_ptr<Scan>> scans;
  for (size_t split = 0; split < std::min(splits, sources.size()); ++split) {
    for (Lane& lane : lanes_for(requests, recipes, cubes)) {
      Scan& scan = *scans.emplace_back(
          std::make_shared<Scan>(std::move(lane.targets), std::move(lane.cubes), event_time));
      for (size_t i = split; i < sources.size(); i += splits)
        scan.read(*sources[i].records, sources[i].after);
    }
  }
  return scans;
}

}  // namespace millrace::window
