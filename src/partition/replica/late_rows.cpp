#include "partition/replica/late_rows.h"

#include <algorithm>

#include "base/codec.h"
#include "column/borrowed_row.h"
#include "column/builder.h"
#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

// Of one entry. A leader logs some thirty a second.
constexpr size_t kBulkRows = 256;
constexpr size_t kMarkedMax = 8;

// Rows often share their time with the one before.
void note(std::vector<Change>& changes, Timestamp time, Timestamp seal) {
  if (changes.empty() || changes.back().times.begin != time) changes.push_back({{time, time + 1us}, seal});
}

}  // namespace

void LateRows::add(const Part& part) {
  const Write& write = *part.write;
  if (write.earliest >= seal_) return;
  const auto times = write.rows.times();
  for (const uint32_t row : part.rows) {
    if (times[row] < micros(seal_) && write.outcomes.of_rows[row] == Outcome::kSaved)
      rows_.push_back({&write, part.frame, row - write.rows.first_row(part.frame), timestamp(times[row])});
  }
}

LoggedChanges LateRows::logged(uint64_t count, std::span<const Type> types, Timestamp needed_from,
                               bool room_for_older) const {
  const auto is_older = [&](const Row& row) { return row.time < needed_from; };
  const bool keeps_older = room_for_older && size_t(std::ranges::count_if(rows_, is_older)) <= kBulkRows;

  LoggedChanges logged{count, seal_, lsm::kNoTime};
  std::vector<Change> marked;
  BatchBuilder kept(types);
  BorrowedRow record;
  for (const Row& row : rows_) {
    note(logged.changes, row.time, seal_);
    if (!keeps_older && is_older(row)) {
      note(marked, row.time, seal_);
      continue;
    }
    row.write->rows.frames()[row.frame].load(row.number, row.write->types, record);
    kept.append(record.as_batch(row.write->types));
    logged.extent = lsm::hull(logged.extent, {row.time, row.time + 1us});
  }
  if (kept.size() > 0) logged.rows = to_bytes(kept.view());
  coalesce(logged.changes, PartitionState::kChangeLimits.changes_per_entry);
  coalesce(marked, kMarkedMax);
  for (const Change& change : marked) logged.marked.push_back(change.times);
  return logged;
}

}  // namespace millrace::partition
