#include "partition/replica/dimension_versions.h"

#include "lsm/rows/keys.h"
#include "partition/table/small_dimension.h"

namespace millrace::partition {
namespace {

auto is_restored_from(const DimensionCopies::Copy& copy) {
  return [&copy](const DimensionVersion& logged) {
    return logged.is_restored() && logged.has_rows_of(copy.version);
  };
}

}  // namespace

bool DimensionVersions::follow(const DimensionCopies& copies, std::span<const TableId> joined,
                               const std::map<TableId, JoinSides>& sides, std::span<const TableId> awaited,
                               uint32_t ids_drawn, std::vector<DimensionVersion>& versions,
                               consensus::LogIndex next) {
  const auto is_fresh = [&](TableId dimension) {
    return copies.latest(dimension) != nullptr && copies.latest(dimension)->asked_at >= leads_since_;
  };
  const auto is_ahead = [&](const DimensionVersion& logged) { return logged.ids_drawn > ids_drawn; };
  if (!std::ranges::all_of(awaited, is_fresh) || std::ranges::any_of(versions, is_ahead)) return false;

  const std::vector<DimensionVersion> logged = versions;
  std::erase_if(versions, [](const DimensionVersion& version) { return !version.is_restored(); });
  Taken taken{next};
  for (const TableId dimension : joined) {
    if (!is_fresh(dimension)) {
      const auto old = std::ranges::find(logged, dimension, &DimensionVersion::dimension);
      if (old != logged.end()) versions.push_back(*old);
      continue;
    }
    const DimensionCopies::Copy& copy = *copies.latest(dimension);
    for (const TimeRange times : changed_times(dimension, copy, logged)) {
      const bool was_taken = !taken_.empty() && taken_.back().states.contains(dimension);
      differing_.try_emplace(dimension, was_taken ? taken_.back().states.at(dimension) : nullptr);
      differences_.push_back({sides.at(dimension).times_joining(times)});
    }
    std::erase_if(versions, is_restored_from(copy));
    DimensionVersion& version = versions.emplace_back(copy.version);
    version.dimension = dimension;
    version.ids_drawn = ids_drawn;
    taken.states[dimension] = copy.rows;
  }
  if (versions != logged || (!joined.empty() && (taken_.empty() || taken_.back().states != taken.states)))
    taken_.push_back(std::move(taken));
  return true;
}

std::vector<TimeRange> DimensionVersions::changed_times(TableId dimension, const DimensionCopies::Copy& copy,
                                                        std::span<const DimensionVersion> logged) const {
  std::vector<TimeRange> all_time(1);
  const auto old = std::ranges::find(logged, dimension, &DimensionVersion::dimension);
  if (old == logged.end()) {
    // A backup's saved windows were computed with the versions that it logged, and not with the rows it has.
    const bool may_differ = std::ranges::any_of(logged, &DimensionVersion::is_restored) &&
                            std::ranges::none_of(logged, is_restored_from(copy));
    return may_differ ? all_time : std::vector<TimeRange>();
  }
  if (old->has_rows_of(copy.version)) return {};
  std::vector<TimeRange> times;
  for (const DimensionCopies::Step& step : std::views::reverse(copy.steps)) {
    std::ranges::copy(step.differences, std::back_inserter(times));
    if (step.from.has_rows_of(*old)) return times;
  }
  // This node never had the old version.
  const Timestamp from = copy.changes.earliest_after(old->restated);
  if (from == kEndOfTime || old->last_loss != copy.version.last_loss) return all_time;
  return {{.begin = from}};
}

void DimensionVersions::mark_differences(LoggedChanges& logged, Timestamp cutoff, Timestamp expired_before,
                                         Instant now) {
  if (differences_.empty()) return;
  constexpr size_t kRangesMax = PartitionState::kChangeLimits.changes_per_entry;
  if (logged.changes.empty() && differing_.size() == 1) {
    const auto& [dimension, before] = *differing_.begin();
    if (before && logged.dimension == 0) {
      former_.push_back({{logged.count, dimension, before}, before->memory_bytes(), now});
      former_bytes_ += former_.back().bytes;
    }
    logged.dimension = dimension;
  }
  differing_.clear();
  coalesce(differences_, kRangesMax);
  for (const Change& difference : std::exchange(differences_, {})) {
    logged.rejoined.push_back(difference.times);
    const TimeRange sealed{std::max(difference.times.begin, cutoff),
                           std::min(difference.times.end, logged.seal)};
    if (lsm::is_empty(sealed)) continue;
    logged.marked.push_back(sealed);
    logged.changes.push_back(
        {.times = sealed, .seal = logged.seal, .removes = true, .expired_before = expired_before});
  }
  coalesce(logged.changes, kRangesMax);
}

void DimensionVersions::mark_open_differences(LoggedChanges& logged, TimeRange open) const {
  if (differing_.size() == 1 && logged.empty()) logged.dimension = differing_.begin()->first;
  for (const Change& difference : differences_) {
    if (difference.times.overlaps(open)) logged.marked.push_back(lsm::intersection(difference.times, open));
  }
}

void DimensionVersions::add_to(Snapshot& snapshot) const {
  const auto next = std::ranges::upper_bound(taken_, snapshot.position, {}, &Taken::from);
  if (next == taken_.begin()) return;
  for (const Former& former : former_) snapshot.change_log.add(former.version);
  for (const auto& [dimension, state] : std::prev(next)->states) {
    snapshot.dimensions = snapshot.dimensions.with(dimension, state);
    snapshot.change_log.join(dimension, state);
    snapshot.open_change_log.join(dimension, state);
  }
}

void DimensionVersions::forget_before(consensus::LogIndex committed) {
  while (taken_.size() > 1 && taken_[1].from <= committed) taken_.pop_front();
}

void DimensionVersions::trim_former(const ChangeLogPool& pool, Instant now) {
  constexpr size_t kFormerMax = 128;  // Each snapshot lists them.
  for (; !former_.empty() && (former_.size() > kFormerMax || former_bytes_ > pool.bytes_max ||
                              now - former_.front().replaced_at > pool.tuning.kept_for);
       former_.pop_front())
    former_bytes_ -= former_.front().bytes;
}

}  // namespace millrace::partition
