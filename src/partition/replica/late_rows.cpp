#include "partition/replica/late_rows.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"
#include "column/borrowed_row.h"
#include "column/builder.h"
#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

// Of one entry. A leader logs some thirty a second.
constexpr size_t kBulkRows = 256;
constexpr size_t kMarkedMax = 8;
constexpr size_t kRemovedTimesMax = 64;

// Covers the times. Sorting a bulk load's would cost a quarter of its write, and they end up as a few ranges
// anyway. So those that fall into one of so many even cells become one change.
std::vector<Change> changes_at(std::span<const Timestamp> times, Timestamp seal) {
  constexpr size_t kCells = 1024;
  std::vector<Change> changes;
  if (times.size() <= kCells) {
    for (const Timestamp time : times) {
      if (changes.empty() || changes.back().times.begin != time)
        changes.push_back({{time, time + 1us}, seal});
    }
    return changes;
  }
  const auto [first, last] = std::ranges::minmax(times);
  const auto offset_of = [&](Timestamp time) { return uint64_t(micros(time)) - uint64_t(micros(first)); };
  const int shift = std::bit_width(offset_of(last) / kCells);
  changes.assign(kCells, {lsm::kNoTime, seal});
  for (const Timestamp time : times) {
    TimeRange& cell = changes[offset_of(time) >> shift].times;
    cell = lsm::hull(cell, {time, time + 1us});
  }
  std::erase_if(changes, [](const Change& change) { return lsm::is_empty(change.times); });
  return changes;
}

std::vector<TimeRange> ranges_of(std::span<const Timestamp> times, size_t count_max) {
  std::vector<Change> changes = changes_at(times, {});
  coalesce(changes, count_max);
  std::vector<TimeRange> ranges;
  ranges.reserve(changes.size());
  for (const Change& change : changes) ranges.push_back(change.times);
  return ranges;
}

std::vector<Timestamp> times_in(const Column& times, TimeRange within) {
  std::vector<Timestamp> some;
  for (const uint32_t row : lsm::rows_within(times, within))
    some.push_back(timestamp(times.as<int64_t>()[row]));
  return some;
}

}  // namespace

void LateRows::add(const Batch& added, const Batch& removed, uint32_t event_time) {
  for (const Batch* batch : {&added, &removed}) {
    const auto times = batch->columns[event_time].as<int64_t>();
    for (const uint32_t row : lsm::rows_within(times, {.end = read_mark_}))
      add({nullptr, 0, row, timestamp(times[row]), batch, batch == &removed});
  }
}

void LateRows::add(const Part& part) {
  const Write& write = *part.write;
  if (write.earliest >= read_mark_) return;
  const auto times = write.rows.times();
  for (const uint32_t row : part.rows) {
    if (times[row] < micros(read_mark_) && write.outcomes.of_rows[row] == Outcome::kSaved)
      add({&write, part.frame, row - write.rows.first_row(part.frame), timestamp(times[row])});
  }
}

void LateRows::add_rejoined(TableId dimension, const Batch& records, uint32_t event_time,
                            Timestamp expired_before) {
  if (records.rows == 0) return;
  expired_before_ = expired_before;
  const Column& times = records.columns[event_time];
  // A tail is read again for these, so theirs are not joined with the others.
  std::vector<TimeRange> ranges = ranges_of(times_in(times, {.end = seal_}), kMarkedMax);
  std::ranges::copy(ranges_of(times_in(times, {.begin = seal_}), kMarkedMax), std::back_inserter(ranges));
  rejoined_ = {dimension, std::move(ranges), records.take(lsm::rows_within(times, {.end = seal_})),
               event_time, records.take(lsm::rows_within(times, {seal_, read_mark_}))};
}

void LateRows::add_rejoined(TableId dimension, TimeRange times, Timestamp expired_before) {
  expired_before_ = expired_before;
  rejoined_ = {dimension, {times}};
  if (const TimeRange open = lsm::intersection(times, {seal_, read_mark_}); !lsm::is_empty(open))
    open_marked_.push_back(open);
}

// Each replica takes the rows for the removed ones too.
LoggedChanges LateRows::logged_rejoin(uint64_t count, Timestamp kept_from) const {
  const auto& [dimension, ranges, sealed, event_time, open] = *rejoined_;
  LoggedChanges logged{
      .count = count, .seal = seal_, .extent = lsm::kNoTime, .dimension = dimension, .rejoined = ranges};
  if (sealed) {
    const Column& times = sealed->columns[event_time];
    const Batch kept = sealed->take(lsm::rows_within(times, {kept_from}));
    if (kept.rows > 0) logged.rows = to_bytes(kept);
    logged.extent = lsm::extent_of(times, {kept_from});
    logged.removed_times = ranges_of(times_in(times, {kept_from}), kRemovedTimesMax);
    logged.marked = ranges_of(times_in(times, {.end = kept_from}), kMarkedMax);
    logged.changes = changes_at(times_in(times, {}), seal_);
    coalesce(logged.changes, PartitionState::kChangeLimits.changes_per_entry);
  } else if (ranges.front().begin < seal_) {
    logged.marked = {lsm::intersection(ranges.front(), {.end = seal_})};
    logged.changes = {{logged.marked.front(), seal_}};
  }
  for (Change& change : logged.changes) {
    change.removes = true;
    change.expired_before = expired_before_;
  }
  return logged;
}

void LateRows::add_erased(Batch removed, uint32_t event_time, std::span<const TimeRange> marked,
                          Timestamp cutoff, Timestamp expired_before) {
  expired_before_ = expired_before;
  const TimeRange sealed{cutoff, seal_};
  for (const TimeRange times : marked) {
    if (const TimeRange some = lsm::intersection(times, sealed); !lsm::is_empty(some))
      marked_.push_back(some);
    if (const TimeRange some = lsm::intersection(times, {seal_, read_mark_}); !lsm::is_empty(some))
      open_marked_.push_back(some);
  }
  if (removed.rows == 0) return;
  erased_ = std::make_shared<Batch>(std::move(removed));
  const auto times = erased_->columns[event_time].as<int64_t>();
  for (const uint32_t row : lsm::rows_within(times, {std::min(cutoff, seal_), read_mark_}))
    add({nullptr, 0, row, timestamp(times[row]), erased_.get(), true});
}

Timestamp LateRows::earliest() const {
  if (rejoined_) return std::max(rejoined_->times.front().begin, expired_before_);
  Timestamp time = marked_.empty() ? kEndOfTime : marked_.front().begin;
  for (const Row& row : rows_) time = std::min(time, row.time);
  return std::max(time, expired_before_);
}

void LateRows::put(std::span<const Row> rows, std::span<const Type> types, Timestamp kept_from,
                   LoggedChanges& logged) {
  std::vector<Timestamp> left_out;
  BatchBuilder kept(types);
  BatchBuilder removed(types);
  std::vector<Timestamp> removed_times;
  BorrowedRow record;
  const Row* first_of_run = nullptr;
  Rows run;  // Of one frame.
  const auto end_run = [&] {
    if (run.empty()) return;
    const Write& write = *first_of_run->write;
    append_from_frame(write.rows.frames()[first_of_run->frame], run, write.types, record, types.size(), kept);
    run.clear();
  };
  for (const Row& row : rows) {
    if (row.time < kept_from) {
      left_out.push_back(row.time);
      continue;
    }
    if (row.is_removed) {
      removed.append(*row.batch, row.number, row.number + 1);
      removed_times.push_back(row.time);
      continue;
    }
    if (!run.empty() && (row.write != first_of_run->write || row.frame != first_of_run->frame)) end_run();
    if (row.write != nullptr) {
      if (run.empty()) first_of_run = &row;
      run.push_back(row.number);
    } else {
      kept.append(*row.batch, row.number, row.number + 1);
    }
    logged.extent = lsm::hull(logged.extent, {row.time, row.time + 1us});
  }
  end_run();
  if (kept.size() > 0) logged.rows = to_bytes(kept.view());
  logged.marked = ranges_of(left_out, kMarkedMax);
  if (removed.size() > 0) logged.removed = to_bytes(removed.view());
  logged.removed_times = ranges_of(removed_times, kRemovedTimesMax);
}

LoggedChanges LateRows::logged(uint64_t count, std::span<const Type> types, Timestamp needed_from,
                               bool room_for_older) const {
  if (rejoined_) return logged_rejoin(count, room_for_older ? kBeginningOfTime : needed_from);
  const auto is_older = [&](const Row& row) { return row.time < needed_from; };
  const bool keeps_older =
      room_for_older && (erased_ || size_t(std::ranges::count_if(rows_, is_older)) <= kBulkRows);

  LoggedChanges logged{count, seal_, lsm::kNoTime};
  put(rows_, types, keeps_older ? kBeginningOfTime : needed_from, logged);
  logged.marked.insert(logged.marked.end(), marked_.begin(), marked_.end());
  std::vector<Timestamp> times_of_added;
  times_of_added.reserve(rows_.size());
  std::vector<Timestamp> times_of_removed;  // Unlike `removed_times`, also of those that are left out.
  for (const Row& row : rows_) (row.is_removed ? times_of_removed : times_of_added).push_back(row.time);
  logged.changes = changes_at(times_of_removed, seal_);
  for (const TimeRange some : marked_) logged.changes.push_back({some, seal_});
  for (Change& change : logged.changes) change.removes = true;
  std::ranges::copy(changes_at(times_of_added, seal_), std::back_inserter(logged.changes));
  for (Change& change : logged.changes) change.expired_before = expired_before_;
  coalesce(logged.changes, PartitionState::kChangeLimits.changes_per_entry);
  return logged;
}

LoggedChanges LateRows::logged_open(std::span<const Type> types, size_t rows_max) const {
  LoggedChanges logged{.seal = seal_, .extent = lsm::kNoTime};
  if (rejoined_) logged.dimension = rejoined_->dimension;
  if (rejoined_ && rejoined_->open.rows > 0) {
    const Column& times = rejoined_->open.columns[rejoined_->event_time];
    logged.rows = to_bytes(rejoined_->open);
    logged.extent = lsm::extent_of(times);
    logged.removed_times = ranges_of(times_in(times, {}), kRemovedTimesMax);
  } else if (!open_rows_.empty()) {
    put(open_rows_, types, erased_ || open_rows_.size() <= rows_max ? seal_ : read_mark_, logged);
  }
  logged.marked.insert(logged.marked.end(), open_marked_.begin(), open_marked_.end());
  return logged;
}

}  // namespace millrace::partition
