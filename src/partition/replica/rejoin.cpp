#include "partition/replica/rejoin.h"

#include "lsm/rows/keys.h"
#include "lsm/rows/logged_rows.h"

namespace millrace::partition {
namespace {

// Of one log entry, and so of each replica's change log.
constexpr size_t kRecordsMax = 64 << 10;
constexpr size_t kBytesMax = 4 << 20;
// A few seconds' worth, for which the change's sender waits.
constexpr size_t kBatchesMax = 32 << 10;
constexpr size_t kBatchesPerStep = 128;

}  // namespace

RejoinSearch::RejoinSearch(const TableDef& table, std::vector<Type> types, lsm::Snapshot records,
                           Change change)
    : hash_key_(table.hash_key),
      shape_{std::move(types), table.key, table.event_time},
      snapshot_(std::move(records)),
      change_(std::move(change)),
      found_(shape_.types),
      extent_(lsm::kNoTime) {}

void RejoinSearch::start() {
  extent_ = snapshot_.extent({change_.from}).value_or(lsm::kNoTime);
  if (!change_.before || change_.keys.empty()) return;
  BatchBuilder keys(types_of(change_.keys.front()));
  for (const Batch& some : std::exchange(change_.keys, {})) keys.append(some);
  filter_.emplace(keys.view(), hash_key_);
  cursors_ = snapshot_.scan(
      {{change_.from}, lsm::consecutive(shape_.types.size()), filter_->bounds(hash_key_.front())});
}

bool RejoinSearch::step() {
  try {
    if (!std::exchange(has_started_, true)) start();
    BatchBuilder candidates(shape_.types);
    for (size_t i = 0; i < kBatchesPerStep && !cursors_.empty() && candidates.memory_bytes() < kBytesMax;
         ++i) {
      const std::optional<Batch> batch = cursors_.back()->next();
      batch ? candidates.append(*batch, filter_->pick(*batch)) : cursors_.pop_back();
      ++batches_read_;
    }
    add(candidates.view(), true);
  } catch (const Error&) {
    filter_.reset();  // If a tree is damaged, it has told its owner.
  }
  if (batches_read_ > kBatchesMax) filter_.reset();
  if (!filter_) cursors_.clear();
  return !cursors_.empty();
}

void RejoinSearch::add_entry(const Bytes& logged, bool on_worker) {
  const lsm::LoggedRows entry = lsm::decode_logged(Bytes::copy_of(logged.view()));
  if (entry.erasure) return remove(entry.erasure->rules);
  const Column& times = entry.batch.columns[shape_.time];
  extent_ = lsm::hull(extent_, lsm::extent_of(times.take(entry.rows), {change_.from}));
  if (!filter_) return;
  remove(entry.hidden);
  Rows picked = filter_->pick(entry.batch);
  std::erase_if(picked, [&](uint32_t row) {
    return timestamp(times.as<int64_t>()[row]) < change_.from || !std::ranges::binary_search(entry.rows, row);
  });
  try {
    add(entry.batch.take(picked), on_worker);
  } catch (const Error&) {
    filter_.reset();
  }
}

std::optional<Batch> RejoinSearch::records() const {
  return filter_ ? std::optional(found_.view()) : std::nullopt;
}

void RejoinSearch::add(const Batch& records, bool compares) {
  if (records.rows == 0) return;
  found_.append(records, compares ? differing(records) : lsm::consecutive(records.rows));
  if (found_.size() > kRecordsMax || found_.borrow().memory_bytes() > kBytesMax) filter_.reset();
}

Rows RejoinSearch::differing(const Batch& records) const {
  std::vector<DimensionColumn> columns;
  columns.reserve(change_.types.size());
  for (const Type type : change_.types) columns.emplace_back(columns.size(), type);
  const Batch series = lsm::project(records, hash_key_);
  std::vector<bool> differs(records.rows);
  const auto compare_at = [&](const Column& times) {
    const Batch before = change_.before->as_of(series, times, columns);
    const Batch after = change_.after->as_of(series, times, columns);
    for (size_t row = 0; row < records.rows; ++row) {
      differs[row] =
          differs[row] || std::ranges::any_of(columns, [&](DimensionColumn column) {
            return !identical_values(before.columns[column.number], row, after.columns[column.number], row);
          });
    }
  };
  const Column& times = records.columns[shape_.time];
  if (change_.sides.left) compare_at(times);
  if (change_.sides.right) {
    ColumnBuilder just_before(times.type);
    for (const int64_t time : times.as<int64_t>()) just_before.add(time - 1);
    compare_at(just_before.view());
  }
  return rows_where(records.rows, [&](size_t row) -> bool { return differs[row]; });
}

void RejoinSearch::remove(const lsm::ErasureRules& rules) {
  if (rules.empty() || found_.size() == 0) return;
  const Batch all = std::exchange(found_, BatchBuilder(shape_.types)).view();
  found_.append(all,
                lsm::all_but(rules.among([&](uint32_t column) { return all.columns[column]; }), 0, all.rows));
}

void RejoinSearch::remove(const Batch& hidden) {
  if (hidden.rows == 0 || found_.size() == 0) return;
  const Rows key = lsm::consecutive(shape_.key.size());
  const Batch gone = lsm::project(hidden, key).take(lsm::sorted_by(hidden, key));
  const Batch all = std::exchange(found_, BatchBuilder(shape_.types)).view();
  const Batch keys = lsm::project(all, shape_.order());
  found_.append(all, rows_where(all.rows, [&](size_t row) {
                  const size_t through = lsm::count_through(gone, keys, row);
                  return through == 0 || lsm::compare_keys(gone, through - 1, keys, row) != 0;
                }));
}

}  // namespace millrace::partition
