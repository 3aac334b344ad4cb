// A tombstone hides the rows of one key that were logged before it. One log entry either replaces a key's
// row, with a tombstone and a new row, or deletes it, with a tombstone that remembers the row's version.
// Later ones carry that version on, until the key has a row with one as high.
//
// Tombstones are rows themselves: a period of event time, the key's sort columns, a position, and the
// version, which is NULL unless the key was deleted. The period comes first so that a component's tombstones
// lie together, however widely a flush's are scattered over time.
#pragma once

#include "lsm/rows/keys.h"

namespace millrace::lsm {

// Of the tombstones of a tree with these records.
Shape tombstone_shape(const Shape& records);

// A row of a batch that has just the sort columns.
struct KeyAt {
  const Batch* keys;
  size_t row;
};

// The keys from `first` through `last` whose time is within `time`.
struct KeyRange {
  static KeyRange of(KeyAt key);

  TimeRange time;
  KeyAt first;
  std::optional<KeyAt> last;  // Unbounded if missing.
};

// That of a deleted row which is not to be remembered, so that any row of its key is saved.
inline constexpr int64_t kNoVersion = INT64_MIN;

struct Tombstone {
  Position position = 0;                   // Zero stands for none.
  std::optional<int64_t> deleted_version;  // Zero if records have no versions.
};

// Tombstones in their order. Immutable.
class TombstoneRun {
 public:
  using Visit = std::function<void(const TombstoneRun&, size_t row)>;

  // `rows` are in order.
  explicit TombstoneRun(Batch rows) : rows_(std::move(rows)) {}
  // `hidden` is as in LoggedRows.
  static TombstoneRun logged_at(Position position, const Batch& hidden);
  // Has the last tombstone of each key. `runs` are oldest first, and there is at least one.
  static TombstoneRun merged(std::span<const TombstoneRun> runs);

  const Batch& rows() const { return rows_; }
  size_t size() const { return rows_.rows; }
  std::span<const Column> keys() const {
    return std::span(rows_.columns).subspan(1, rows_.columns.size() - 3);
  }
  const Column& times() const { return keys().back(); }
  std::span<const Position> positions() const { return rows_.columns.end()[-2].as<Position>(); }
  TimeRange period_of(size_t row) const;
  Tombstone operator[](size_t row) const;
  // As identity_hashes().
  Bytes hashes() const;

  // Returns the row at which the range begins. With that as `hint`, a range that follows it is found sooner.
  size_t visit(const KeyRange& range, const Visit& visit, size_t hint = 0) const;

 private:
  Batch rows_;
};

// A visitor that keeps the latest tombstone that it is shown.
inline TombstoneRun::Visit keep_latest(Tombstone& latest) {
  return [&latest](const TombstoneRun& run, size_t row) {
    if (run.positions()[row] > latest.position) latest = run[row];
  };
}

}  // namespace millrace::lsm
