#include "window/scan/change_cursor.h"

#include "column/builder.h"
#include "column/flags.h"
#include "expr/group_table.h"
#include "lsm/rows/keys.h"

namespace millrace::window {
namespace {

// An entry has only a few late rows, and every pane set pays for each batch.
constexpr size_t kBatchRows = 4096;

class ChangeCursor final : public lsm::Cursor {
 public:
  ChangeCursor(std::shared_ptr<const LoggedRows> rows, const lsm::ScanSpec& spec, uint32_t event_time)
      : rows_(std::move(rows)), time_(spec.time), columns_(spec.columns), event_time_(event_time) {
    for (const uint32_t column : columns_) {
      if (column >= rows_->types.size())
        throw Error(sqlstate::kUnavailable, "this node has yet to hear of a new column");
      types_.push_back(rows_->types[column]);
    }
    for (const partition::LoggedChanges& entry : rows_->entries) {
      if (!entry.extent.overlaps(time_)) continue;
      extent_ = {std::min(extent_.begin, entry.extent.begin), std::max(extent_.end, entry.extent.end)};
    }
  }

  TimeRange extent() const override { return extent_; }

  std::optional<Batch> next() override {
    if (next_ == rows_->entries.size()) return {};
    BatchBuilder found(types_);
    for (size_t decoded = 0; next_ < rows_->entries.size() && decoded < kBatchRows; ++next_) {
      const partition::LoggedChanges& entry = rows_->entries[next_];
      if (!entry.extent.overlaps(time_)) continue;
      const Batch all = entry.decode_rows(rows_->types);
      decoded += all.rows;
      Batch wanted{.rows = all.rows};
      for (const uint32_t column : columns_) wanted.columns.push_back(all.columns[column]);
      const std::span<const int64_t> times = all.columns[event_time_].as<int64_t>();
      found.append(wanted,
                   rows_where(all.rows, [&](size_t row) { return time_.contains(timestamp(times[row])); }));
    }
    return found.view();
  }

 private:
  std::shared_ptr<const LoggedRows> rows_;
  TimeRange time_;
  std::vector<uint32_t> columns_;
  uint32_t event_time_;
  std::vector<Type> types_;
  TimeRange extent_{kEndOfTime, kBeginningOfTime};
  size_t next_ = 0;
};

// The rows that some entries add, or remove.
struct Side {
  Side(const LoggedRows& logged, bool removes, std::span<const uint32_t> key, expr::GroupTable& known)
      : rows(logged.types) {
    for (const partition::LoggedChanges& entry : logged.entries) {
      rows.append(removes ? entry.decode_removed(logged.types) : entry.decode_rows(logged.types));
      moments.resize(rows.size(), 2 * entry.count + (removes ? 0 : 1));
      for (const TimeRange times : removes ? entry.removed_times : std::vector{entry.extent})
        extent = lsm::hull(extent, times);
    }
    if (rows.size() > 0) known.assign(lsm::project(rows.view(), key), keys);
  }

  // Those whose moment is that of their key.
  partition::LoggedChanges at(std::span<const uint64_t> moment_of_key) const {
    const Rows kept =
        rows_where(keys.size(), [&](size_t row) { return moments[row] == moment_of_key[keys[row]]; });
    return {.extent = extent, .rows = to_bytes(rows.view().take(kept))};
  }

  BatchBuilder rows;
  Rows keys;
  std::vector<uint64_t> moments;  // They order what befell one key, which is all in one partition.
  TimeRange extent = lsm::kNoTime;
};

}  // namespace

void cancel_out(LoggedRows& added, LoggedRows& removed, std::span<const uint32_t> key) {
  expr::GroupTable known(types_of(lsm::project(BatchBuilder(added.types).view(), key)));
  const Side came(added, false, key, known);
  const Side went(removed, true, key, known);
  std::vector<uint64_t> first(known.size(), UINT64_MAX);
  std::vector<uint64_t> last(known.size());
  for (const Side* side : {&came, &went}) {
    for (size_t row = 0; const uint32_t one : side->keys) {
      first[one] = std::min(first[one], side->moments[row]);
      last[one] = std::max(last[one], side->moments[row++]);
    }
  }
  added.entries = {came.at(last)};
  removed.entries = {went.at(first)};
}

std::unique_ptr<lsm::Cursor> scan(std::shared_ptr<const LoggedRows> rows, const lsm::ScanSpec& spec,
                                  uint32_t event_time) {
  return std::make_unique<ChangeCursor>(std::move(rows), spec, event_time);
}

}  // namespace millrace::window
