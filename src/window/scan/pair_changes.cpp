#include "window/scan/pair_changes.h"

#include <ranges>

#include "lsm/rows/keys.h"
#include "partition/table/reach.h"

namespace millrace::window {
namespace {

using expr::GroupTable;
using partition::LoggedChanges;

constexpr size_t kStepBatches = 256;
constexpr size_t kBatchRows = 4096;

class RunCursor final : public lsm::Cursor {
 public:
  RunCursor(Batch own, Batch previous, Rows records, Rows predecessors, TimeRange extent)
      : own_(std::move(own)),
        previous_(std::move(previous)),
        records_(std::move(records)),
        predecessors_(std::move(predecessors)),
        extent_(extent) {}

  TimeRange extent() const override { return extent_; }

  std::optional<Batch> next() override {
    if (given_ == records_.size()) return std::nullopt;
    const size_t begin = std::exchange(given_, std::min(given_ + kBatchRows, records_.size()));
    Batch pairs = own_.take(RowSpan(records_).subspan(begin, given_ - begin));
    std::ranges::move(previous_.take(RowSpan(predecessors_).subspan(begin, given_ - begin)).columns,
                      std::back_inserter(pairs.columns));
    return pairs;
  }

 private:
  Batch own_;
  Batch previous_;
  Rows records_;
  Rows predecessors_;
  TimeRange extent_;
  size_t given_ = 0;
};

}  // namespace

std::vector<std::shared_ptr<PairChanges>> PairChanges::of(const SeriesChanges& changes, const Terms& terms,
                                                          const partition::TableDef& table,
                                                          std::span<const partition::Snapshot> views) {
  std::vector<std::shared_ptr<PairChanges>> all;
  std::map<partition::PartitionId, PairChanges*> by_partition;
  for (const partition::Snapshot& view : views)
    by_partition[view.partition] =
        all.emplace_back(std::make_shared<PairChanges>(terms, view, changes.is_net)).get();

  const TimeRange needed{terms.time.begin - terms.reach, terms.time.end};
  const auto add = [&](const LoggedRows& logged, bool adds, bool is_wanted) {
    for (const LoggedChanges& entry : logged.entries) {
      if (!entry.extent.overlaps(needed)) continue;
      const Batch records = entry.decode_rows(types_of(table.schema));
      const Rows rows =
          lsm::rows_within(records.columns[table.event_time], intersection(needed, entry.extent));
      if (rows.empty()) continue;
      // All of an entry's records are of one partition.
      const uint64_t hash = hash_rows(records.slice(0, 1), table.hash_key).front();
      by_partition.at(table.partition_of(hash))
          ->add_events(lsm::project(records, terms.columns.read), rows,
                       {.count = entry.count, .adds = adds, .is_wanted = is_wanted},
                       logged.dimensions.empty() ? nullptr : &entry.dimensions);
    }
  };
  add(*changes.added, true, true);
  add(*changes.removed, false, true);
  add(changes.added_later, true, false);
  add(changes.removed_later, false, false);
  return all;
}

PairChanges::PairChanges(Terms terms, const partition::Snapshot& view, bool is_net)
    : terms_(std::move(terms)),
      stored_(view.records),
      is_net_(is_net),
      rows_(terms_.columns.types),
      dimensions_of_{0},
      dimensions_{view.dimensions},
      series_({terms_.columns.types.begin(), terms_.columns.types.begin() + terms_.columns.series_size}) {
  rows_.append(Batch{.rows = 1});
  // Earlier ones may have lost their predecessors to retention, and no pane that counts them is kept.
  terms_.time.begin = std::max(terms_.time.begin, partition::whole_from(view.header.cutoff, terms_.reach));
}

void PairChanges::add_events(const Batch& records, RowSpan rows, Event like,
                             const partition::Dimensions* dimensions) {
  const bool has_own = dimensions != nullptr && *dimensions != dimensions_.front();
  if (has_own && *dimensions != dimensions_.back()) dimensions_.push_back(*dimensions);
  dimensions_of_.insert(dimensions_of_.end(), rows.size(), has_own ? dimensions_.size() - 1 : 0);
  for (like.row = rows_.size(); like.row < dimensions_of_.size(); ++like.row) events_.push_back(like);
  rows_.append(records, rows);
}

bool PairChanges::step() {
  if (!std::exchange(is_planned_, true)) plan();
  for (size_t batches = 0; batches < kStepBatches; ++batches) {
    if (const std::optional<Batch> records = cursors_.next()) {
      if (records->rows > 0) note_neighbours(*records);
    } else if (!open_next_part()) {
      undo_all();
      return false;
    }
  }
  return true;
}

void PairChanges::plan() {
  if (events_.empty() || is_empty(terms_.time)) return events_.clear();
  const Batch logged = rows_.view();
  Rows numbers;
  series_.assign(terms_.columns.series_of(logged).slice(1, logged.rows), numbers);
  const std::span<const int64_t> times = terms_.columns.times_of(logged);
  std::vector<std::pair<uint32_t, int64_t>> changed;
  changed.reserve(events_.size());
  for (Event& event : events_) changed.emplace_back(event.series = numbers[event.row - 1], times[event.row]);
  std::ranges::sort(changed);
  changed.erase(std::ranges::unique(changed).begin(), changed.end());

  const int64_t reach = terms_.reach.count();
  TimeRange searched = lsm::kNoTime;
  for (size_t i = 0; i < changed.size(); ++i) {
    const auto [series, time] = changed[i];
    Point point{series,
                time,
                {std::max(time, micros(terms_.time.begin)) - reach - 1},
                {std::min(time + reach + 1, micros(terms_.time.end))}};
    if (i > 0 && changed[i - 1].first == series) {
      point.before.time = std::max(point.before.time, changed[i - 1].second);
    } else {
      first_points_.push_back(i);
    }
    if (i + 1 < changed.size() && changed[i + 1].first == series)
      point.after.time = std::min(point.after.time, changed[i + 1].second);
    searched = lsm::hull(searched, {timestamp(point.before.time + 1), timestamp(point.after.time)});
    points_.push_back(point);
  }
  first_points_.push_back(points_.size());
  bounds_of_all_ = terms_.columns.bounds_for(series_.keys());

  // Any order would find the same. In these, the nearest files come first for each point, and spare the rest.
  parts_ = lsm::parts_of(stored_, searched);
  is_read_.resize(parts_.size());
  Rows order = lsm::consecutive(parts_.size());
  std::ranges::sort(order, std::greater(), [this](uint32_t part) { return parts_[part].extent.begin; });
  for (const uint32_t part : order) visits_.emplace_back(part, Goal::kSuccessor);
  std::ranges::sort(order, {}, [this](uint32_t part) { return parts_[part].extent.end; });
  for (const uint32_t part : order) visits_.emplace_back(part, Goal::kPredecessor);
  for (const uint32_t part : order) {
    if (parts_[part].extent.begin < terms_.time.begin) visits_.emplace_back(part, Goal::kShield);
  }
}

// False if no visit is left. The next may need nothing read.
bool PairChanges::open_next_part() {
  if (visits_.empty()) return false;
  const auto [place, goal] = visits_.back();
  visits_.pop_back();
  const lsm::Part& part = parts_[place];
  std::vector<bool>& is_read = is_read_[place];
  Rows wanted;
  const int64_t begin = micros(terms_.time.begin);
  std::optional<uint32_t> shielded;  // A series.
  for (const Point& point : std::views::reverse(points_)) {
    if (point.after.row != kNone && point.after.time < begin) shielded = point.series;
    if (shielded == point.series || (goal == Goal::kShield && point.time >= begin)) continue;
    const auto [low, high] =
        goal == Goal::kPredecessor
            ? std::pair(point.before.time, point.time)
            : std::pair(point.time,
                        goal == Goal::kShield ? std::min(point.after.time, begin) : point.after.time);
    if (!part.extent.overlaps({timestamp(low + 1), timestamp(high)})) continue;
    is_read.resize(series_.size());
    if (is_read[point.series]) continue;
    is_read[point.series] = true;
    wanted.push_back(point.series);
  }
  if (wanted.empty()) return true;
  lsm::ScanSpec spec{.columns = terms_.columns.read};
  // If that costs no more, it is read for all, and so only once.
  if (wanted.size() * terms_.rows_per_seek >= part.rows) {
    is_read.assign(series_.size(), true);
    spec.bounds = bounds_of_all_;
  } else {
    spec.bounds = terms_.columns.bounds_for(series_.keys().take(wanted));
  }
  cursors_ = CursorChain(lsm::scan_parts(std::move(spec), {&part, 1}));
  return true;
}

std::span<PairChanges::Point> PairChanges::points_of(uint32_t series) {
  return {points_.begin() + first_points_[series], points_.begin() + first_points_[series + 1]};
}

void PairChanges::note_neighbours(const Batch& records) {
  records_read_ += records.rows;
  Rows numbers;
  series_.find(terms_.columns.series_of(records), numbers);
  const std::span<const int64_t> times = terms_.columns.times_of(records);
  const auto first = static_cast<uint32_t>(rows_.size());
  Rows chosen;  // They become the rows from `first` on.
  const auto choose = [&](Neighbour& neighbour, uint32_t row) {
    neighbour.time = times[row];
    if (neighbour.row < first) {
      neighbour.row = first + chosen.size();
      chosen.emplace_back();
    }
    chosen[neighbour.row - first] = row;
  };
  for (const uint32_t row : rows_where(
           records.rows, [at = numbers.data()](size_t row) { return at[row] != GroupTable::kNoGroup; })) {
    const std::span<Point> points = points_of(numbers[row]);
    const auto next = std::ranges::lower_bound(points, times[row], {}, &Point::time);
    if (next != points.end() && next->time == times[row]) continue;
    if (next != points.end() && times[row] > next->before.time) choose(next->before, row);
    if (next != points.begin() && times[row] < next[-1].after.time) choose(next[-1].after, row);
  }
  rows_.append(records, chosen);
}

void PairChanges::undo_all() {
  found_ = rows_.view();
  dimensions_of_.resize(found_.rows, 0);
  for (std::vector<Run>& runs : runs_) {
    for (const partition::Dimensions& dimensions : dimensions_) runs.push_back({dimensions});
  }
  std::ranges::sort(events_, {}, [](const Event& event) {
    return std::tuple(event.series, event.count, event.adds, event.row);
  });
  for (std::span<const Event> left = events_; !left.empty();) {
    const uint32_t series = left.front().series;
    const size_t count = lsm::gallop(left.size(), [&](size_t i) { return left[i].series == series; });
    undo(left.first(count), terms_.columns.times_of(found_));
    left = left.subspan(count);
  }
  for (std::vector<Run>& runs : runs_)
    std::erase_if(runs, [](const Run& run) { return run.records.empty(); });
  events_ = {};
  points_ = {};
  parts_ = {};
  is_read_ = {};
  stored_ = {};
}

// The events are those of one series, in order.
void PairChanges::undo(std::span<const Event> events, std::span<const int64_t> times) {
  // The rows of the series by their times, as far as they are near a change.
  std::map<int64_t, uint32_t> series;
  for (const Point& point : points_of(events.front().series)) {
    for (const Neighbour& neighbour : {point.before, point.after}) {
      if (neighbour.row != kNone) series.emplace(neighbour.time, neighbour.row);
    }
  }
  for (const Event& event : events) {
    if (event.adds) {
      series[times[event.row]] = event.row;
    } else {
      series.erase(times[event.row]);
    }
  }

  std::map<std::pair<uint32_t, uint32_t>, int> balances;  // By record and predecessor.
  const auto count = [&](uint32_t record, uint32_t before, int change) {
    if (!terms_.time.contains(timestamp(times[record]))) return;
    balances[{record, times[before] >= times[record] - terms_.reach.count() ? before : kNone}] += change;
  };
  for (size_t left = events.size(); left-- > 0;) {
    const Event& event = events[left];
    // Where marks have left rows out, the series may not be as the event says. Those times are read again.
    const auto own = series.try_emplace(times[event.row], event.row).first;
    if (event.is_wanted) {
      const int change = event.adds ? 1 : -1;
      const uint32_t before = own == series.begin() ? kNone : std::prev(own)->second;
      count(own->second, before, change);
      if (const auto after = std::next(own); after != series.end()) {
        count(after->second, own->second, change);
        count(after->second, before, -change);
      }
    }
    if (event.adds) series.erase(own);
    if (left > 0 && (is_net_ || events[left - 1].count == event.count)) continue;
    for (const auto& [pair, balance] : std::exchange(balances, {})) {
      if (balance == 0) continue;
      Run& run = runs_[balance < 0 ? 1 : 0][dimensions_of_[pair.first]];
      run.records.push_back(pair.first);
      run.predecessors.push_back(pair.second);
    }
  }
}

size_t PairChanges::memory_bytes() const {
  size_t bytes = rows_.memory_bytes() + series_.memory_bytes() + events_.size() * sizeof(Event) +
                 points_.size() * sizeof(Point) + rows_.size() * 5 * sizeof(uint32_t);
  for (const std::vector<bool>& flags : is_read_) bytes += flags.size() / 8;
  return bytes;
}

std::unique_ptr<lsm::Cursor> PairChanges::scan(const Run& run, const lsm::ScanSpec& spec) const {
  Rows own;
  Rows previous;
  for (const uint32_t column : spec.columns)
    (column < kFirstPreviousColumn ? own : previous).push_back(column % kFirstPreviousColumn);
  const Column times = found_.columns[terms_.columns.series_size].take(run.records);
  Rows records;
  Rows predecessors;
  for (const uint32_t pair : lsm::rows_within(times, spec.time)) {
    records.push_back(run.records[pair]);
    predecessors.push_back(run.predecessors[pair]);
  }
  return std::make_unique<RunCursor>(lsm::project(found_, places_in(terms_.columns.read, own)),
                                     lsm::project(found_, places_in(terms_.columns.read, previous)),
                                     std::move(records), std::move(predecessors),
                                     lsm::extent_of(times, spec.time));
}

}  // namespace millrace::window
