#include "window/scan/change_cursor.h"

#include "column/builder.h"
#include "column/flags.h"
#include "column/kernels.h"
#include "column/prefetch.h"
#include "expr/group_table.h"
#include "lsm/rows/keys.h"

namespace millrace::window {
namespace {

// An entry has only a few late rows, and every pane set pays for each batch.
constexpr size_t kBatchRows = 4096;
constexpr uint32_t kNoKey = expr::GroupTable::kNoGroup;

Rows rows_within(TimeRange time, const Column& event_times) {
  const std::span<const int64_t> times = event_times.as<int64_t>();
  return rows_where(times.size(), [&](size_t row) { return time.contains(timestamp(times[row])); });
}

// Entries are small, and lie wherever there was room when they were logged.
Batch decode_entry(const LoggedRows& logged, size_t entry) {
  constexpr size_t kEntriesAhead = 2;
  if (entry + kEntriesAhead < logged.entries.size()) {
    const Bytes& later = logged.entries[entry + kEntriesAhead].rows;
    prefetch(later.data(), later.size());
  }
  return logged.entries[entry].decode_rows(logged.types);
}

class ChangeCursor final : public lsm::Cursor {
 public:
  ChangeCursor(std::shared_ptr<const LoggedRows> rows, TimeRange time, uint32_t event_time, Widener& widener)
      : rows_(std::move(rows)), time_(time), event_time_(event_time), widener_(widener) {
    if (!widener.columns().empty() && widener.columns().back() >= rows_->types.size())
      throw Error(sqlstate::kUnavailable, "this node has yet to hear of a new column");
    types_ = widener.input_types(rows_->types);
    for (const partition::LoggedChanges& entry : rows_->entries) {
      if (!entry.extent.overlaps(time_)) continue;
      extent_ = {std::min(extent_.begin, entry.extent.begin), std::max(extent_.end, entry.extent.end)};
    }
  }

  TimeRange extent() const override { return extent_; }

  std::optional<Batch> next() override {
    if (next_ == rows_->entries.size()) return {};
    BatchBuilder found(types_);
    // Neighbours mostly join the same state, and are then looked up together.
    std::optional<BatchBuilder> run;
    partition::Dimensions dimensions;
    const auto end_run = [&] {
      if (run) found.append(widener_.widen(run->view(), dimensions));
      run.reset();
    };
    for (size_t decoded = 0; next_ < rows_->entries.size() && decoded < kBatchRows; ++next_) {
      const partition::LoggedChanges& entry = rows_->entries[next_];
      if (!entry.extent.overlaps(time_)) continue;
      const Batch all = decode_entry(*rows_, next_);
      decoded += all.rows;
      const Rows wanted = rows_within(intersection(time_, entry.extent), all.columns[event_time_]);
      if (wanted.empty()) continue;
      if (entry.dimensions != dimensions) end_run();
      dimensions = entry.dimensions;
      const Batch used = lsm::project(all, widener_.columns());
      (run ? *run : run.emplace(types_of(used))).append(used, wanted);
    }
    end_run();
    return found.view();
  }

 private:
  std::shared_ptr<const LoggedRows> rows_;
  TimeRange time_;
  uint32_t event_time_;
  Widener& widener_;
  std::vector<Type> types_;
  TimeRange extent_{kEndOfTime, kBeginningOfTime};
  size_t next_ = 0;
};

class UnchangedCursor final : public lsm::Cursor {
 public:
  UnchangedCursor(std::shared_ptr<const LoggedRows> rows, TimeRange time, uint32_t event_time,
                  Widener& widener)
      : rows_(std::move(rows)), time_(time), event_time_(event_time), widener_(widener) {
    std::ranges::set_union(widener.columns(), std::set(rows_->key.begin(), rows_->key.end()),
                           std::back_inserter(columns_));
    for (const LoggedRows::Stored& stored : rows_->stored) extent_ = lsm::hull(extent_, stored.time);
  }

  TimeRange extent() const override { return extent_; }

  std::optional<Batch> next() override {
    if (next_entry_ < rows_->entries.size()) return note_keys(rows_->entries[next_entry_++]), Batch();
    if (cursors_.empty()) {
      if (next_stored_ == rows_->stored.size()) return {};
      stored_ = &rows_->stored[next_stored_++];
      if (stored_->time.overlaps(time_))
        cursors_ = stored_->records.scan({intersection(stored_->time, time_), columns_});
      return Batch();
    }
    std::optional<Batch> batch = cursors_.back()->next();
    if (!batch) cursors_.pop_back();
    if (!batch || batch->rows == 0) return Batch();
    Batch used = lsm::project(*batch, places_of(widener_.columns()));
    if (changed_) {
      Rows keys;
      changed_->find(lsm::project(*batch, places_of(rows_->key)), keys);
      used = used.take(rows_where(keys.size(), [&](size_t row) { return keys[row] == kNoKey; }));
    }
    return used.rows == 0 ? Batch() : widener_.widen(std::move(used), stored_->dimensions);
  }

 private:
  void note_keys(const partition::LoggedChanges& entry) {
    if (!entry.extent.overlaps(time_)) return;
    const Batch all = entry.decode_rows(rows_->types);
    const Batch keys = lsm::project(all, rows_->key).take(rows_within(time_, all.columns[event_time_]));
    if (keys.rows == 0) return;
    Rows unused;
    (changed_ ? *changed_ : changed_.emplace(types_of(keys))).assign(keys, unused);
  }

  Rows places_of(std::span<const uint32_t> columns) const {
    Rows places;
    for (const uint32_t column : columns)
      places.push_back(std::ranges::lower_bound(columns_, column) - columns_.begin());
    return places;
  }

  std::shared_ptr<const LoggedRows> rows_;
  TimeRange time_;
  uint32_t event_time_;
  Widener& widener_;
  std::vector<uint32_t> columns_;  // Those that it reads.
  TimeRange extent_ = lsm::kNoTime;
  size_t next_entry_ = 0;
  std::optional<expr::GroupTable> changed_;
  size_t next_stored_ = 0;
  const LoggedRows::Stored* stored_ = nullptr;
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;  // Of that.
};

// The keys whose hashes leave this remainder.
struct Share {
  Rows among(const Batch& rows, TimeRange time) const {
    Rows some = rows_within(time, rows.columns[event_time]);
    if (count == 1) return some;
    const std::vector<uint64_t> hashes = hash_rows(rows, key);
    std::erase_if(some, [&](uint32_t row) { return hashes[row] % count != number; });
    return some;
  }

  std::span<const uint32_t> key;
  uint32_t event_time;
  size_t count;
  size_t number = 0;
};

// Entries can be a hundred times smaller than their rows are in memory. The count is odd, so that a share's
// hashes still differ in their low bits.
size_t count_shares(const LoggedRows& added, const LoggedRows& removed, size_t node_bytes) {
  constexpr size_t kShareRowsMax = 256 << 10;
  constexpr size_t kNodeBytesPerRow = 4 << 10;
  constexpr size_t kSharesMax = 31;
  size_t rows = 0;
  for (const LoggedRows* side : {&added, &removed}) {
    for (const partition::LoggedChanges& entry : side->entries)
      rows += entry.rows.empty() ? 0 : Batch::encoded_rows(entry.rows.view());
  }
  return std::min(kSharesMax, (rows / std::min(kShareRowsMax, node_bytes / kNodeBytesPerRow + 1)) | 1);
}

// The rows that some entries add, or remove.
struct Side {
  // Only the keys of removed rows are numbered, so that side comes first.
  Side(const LoggedRows& logged, bool removes, const Share& share, expr::GroupTable& known)
      : rows(logged.types) {
    const partition::Dimensions none;
    for (size_t next = 0; const partition::LoggedChanges& entry : logged.entries) {
      const partition::Dimensions& dimensions = logged.dimensions.empty() ? none : entry.dimensions;
      if (runs.empty() || runs.back().dimensions != dimensions) runs.push_back({dimensions});
      const Batch all = decode_entry(logged, next++);
      rows.append(all, share.among(all, entry.extent));
      moments.resize(rows.size(), 2 * entry.count + (removes ? 0 : 1));
      runs.back().end = rows.size();
      runs.back().extent = lsm::hull(runs.back().extent, entry.extent);
    }
    if (rows.size() == 0) return;
    const Batch own = lsm::project(rows.view(), share.key);
    keys.assign(own.rows, kNoKey);
    if (removes) known.assign(own, keys);
    if (!removes && known.size() > 0) known.find(own, keys);
  }

  // Those whose moment is that of their key, or whose key has lost no row.
  std::vector<partition::LoggedChanges> at(std::span<const uint64_t> moment_of_key) const {
    std::vector<partition::LoggedChanges> entries;
    const Batch all = rows.view();
    for (uint32_t row = 0; const Run& run : runs) {
      Rows kept;
      for (; row < run.end; ++row) {
        if (keys[row] == kNoKey || moments[row] == moment_of_key[keys[row]]) kept.push_back(row);
      }
      if (!kept.empty())
        entries.push_back(
            {.extent = run.extent, .rows = to_bytes(all.take(kept)), .dimensions = run.dimensions});
    }
    return entries;
  }

  // Neighbouring rows that join the same state.
  struct Run {
    partition::Dimensions dimensions;
    size_t end = 0;
    TimeRange extent = lsm::kNoTime;
  };

  BatchBuilder rows;
  Rows keys;
  std::vector<uint64_t> moments;  // They order what befell one key, which is all in one partition.
  std::vector<Run> runs;
};

}  // namespace

partition::LoggedChanges removals_of(const partition::LoggedChanges& entry) {
  TimeRange extent = entry.removed_times.front();
  for (const TimeRange times : entry.removed_times) extent = lsm::hull(extent, times);
  return {
      .count = entry.count, .extent = extent, .rows = entry.removed, .dimensions = entry.removed_dimensions};
}

void cancel_out(LoggedRows& added, LoggedRows& removed, const partition::TableDef& table, size_t node_bytes) {
  const std::span<const uint32_t> key = table.key;
  std::vector<partition::LoggedChanges> net_added;
  std::vector<partition::LoggedChanges> net_removed;
  for (Share share{key, table.event_time, count_shares(added, removed, node_bytes)};
       share.number < share.count; ++share.number) {
    expr::GroupTable known(types_of(lsm::project(BatchBuilder(added.types).view(), key)));
    const Side went(removed, true, share, known);
    const Side came(added, false, share, known);
    std::vector<uint64_t> first(known.size(), UINT64_MAX);
    std::vector<uint64_t> last(known.size());
    for (const Side* side : {&came, &went}) {
      for (size_t row = 0; const uint32_t one : side->keys) {
        const uint64_t moment = side->moments[row++];
        if (one == kNoKey) continue;
        first[one] = std::min(first[one], moment);
        last[one] = std::max(last[one], moment);
      }
    }
    std::ranges::move(came.at(last), std::back_inserter(net_added));
    std::ranges::move(went.at(first), std::back_inserter(net_removed));
  }
  added.entries = std::move(net_added);
  removed.entries = std::move(net_removed);
}

std::unique_ptr<lsm::Cursor> scan(std::shared_ptr<const LoggedRows> rows, TimeRange time, uint32_t event_time,
                                  Widener& widener) {
  if (!rows->stored.empty())
    return std::make_unique<UnchangedCursor>(std::move(rows), time, event_time, widener);
  return std::make_unique<ChangeCursor>(std::move(rows), time, event_time, widener);
}

}  // namespace millrace::window
