// The rows that a partition has lately saved or removed in time that mergers have read, so that panes can
// take them in without a scan.
//
// Every replica keeps two in memory, so a new leader has them too. One has the changes behind the seal,
// numbered by PartitionState::change_count. The other has the open ones, between the seal and the read mark,
// numbered by their positions in the partition's log. Both are only shortcuts: the rows are in the tree like
// any others.
//
// A leader's changes behind the seal are *untaken* until it hears that the mergers have them. They are the
// last to be forgotten, and late writes wait while there are many.
#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "base/memory.h"
#include "column/column.h"
#include "partition/table/changes.h"
#include "partition/table/dimension.h"

namespace millrace::partition {

// The changes of one log entry.
struct LoggedChanges {
  // The rows, with NULL in the columns of `types` that have been added since. Not for the event loop.
  Batch decode_rows(std::span<const Type> types) const;
  Batch decode_removed(std::span<const Type> types) const;
  bool empty() const { return rows.empty() && removed.empty() && marked.empty(); }

  uint64_t count = 0;  // Its number in its change log.
  Timestamp seal;
  TimeRange extent;               // Of `rows`.
  Bytes rows;                     // An encoded Batch, or nothing.
  std::vector<TimeRange> marked;  // The times of rows that are left out, added or removed, as in a bulk load.
  std::vector<Change> changes;    // Of all its rows, for PartitionState::changes. The log does not keep them.
  Bytes removed;                  // As `rows`: those that it replaced or deleted.
  std::vector<TimeRange> removed_times;

  // The dimension that has changed, or zero if records have. `rows` and `removed` are then the same records.
  TableId dimension = 0;
  // With that: covers the times of all the records, sealed or open, that now join other rows.
  std::vector<TimeRange> rejoined;
  // Snapshot::dimensions after the entry, for `rows`, and before it, for `removed`. Each replica fills them
  // in.
  Dimensions dimensions;
  Dimensions removed_dimensions;
};

// What a small dimension was before an entry that has no other change.
struct FormerVersion {
  uint64_t count;  // The entry's.
  TableId dimension;
  DimensionPtr state;
};

struct ChangedRows {
  std::vector<LoggedChanges> logged;  // Oldest first. Each has rows, perhaps also outside the wanted time.
  // Likewise, those with removed rows. Whoever cannot subtract them takes their removed_times as marked.
  std::vector<LoggedChanges> removing;
  std::vector<TimeRange> marked;            // Panes of these times must be read again from the records.
  std::vector<TimeRange> marked_otherwise;  // Those of them that are not for an entry with a FormerVersion.
  std::map<TableId, DimensionPtr> former;   // What those dimensions were before the first such entry.
};

// Tests lower these, so that mergers must often do without the rows.
struct ChangeLogTuning {
  Duration kept_for = 1min;         // Several restatements and a failover.
  size_t open_rows_max = SIZE_MAX;  // Of one entry, between the seal and the read mark.
};

// The memory that a node's change logs share. Use it only on the event loop.
struct ChangeLogPool {
  explicit ChangeLogPool(MemoryBudget& memory, ChangeLogTuning tuning = {})
      : tuning(tuning), bytes_max(memory.limit_bytes() / 32), charge(memory) {}

  // A final waits for the scan of what is untaken, which must take about a second at most. And a follower
  // keeps the changes of three leaders, each of which it may succeed.
  size_t untaken_bytes_max() const { return std::min(bytes_max / 4, size_t{24} << 20); }
  bool wants_mergers() const { return untaken_bytes > untaken_bytes_max() / 2; }
  bool has_room_for_late_rows() const { return !call_mergers || untaken_bytes < untaken_bytes_max(); }

  ChangeLogTuning tuning;
  size_t bytes_max;
  MemoryCharge charge;
  size_t untaken_bytes = 0;
  std::function<void()> call_mergers;  // If it is not empty, it is told whenever it wants them.
  size_t logs = 0;                     // That hold anything.
  int patience = 1;                    // Multiplies `kept_for` while the pool is under a third full.
};

// A flood of stragglers must not push out late rows, whose loss costs a scan of whole windows.
struct ChangeLogPools {
  explicit ChangeLogPools(MemoryBudget& memory, ChangeLogTuning tuning = {})
      : sealed(memory, tuning), open(memory, tuning) {
    // A set that was suspended, or waited for a slow leader, would lose all its open panes.
    open.patience = 3;
  }

  ChangeLogPool sealed;
  ChangeLogPool open;
};

class ChangeLog {
  struct Shared;

 public:
  // The log as of one snapshot. Safe on any thread.
  class Reader {
   public:
    // The changes to `wanted` by the entries after that number. Nothing if the log does not reach back that
    // far. With `only`, the changes of other dimensions are left out, and it reaches back
    // only to when views began to join these.
    std::optional<ChangedRows> after(uint64_t count, TimeRange wanted = {},
                                     const std::set<TableId>* only = nullptr) const;
    // The count when that restatement was logged, given that a change has come since. Nothing likewise.
    std::optional<uint64_t> count_at(uint32_t restatement) const;
    // Has all rows join this state of a small dimension. Wherever an earlier one differed, the time is
    // marked.
    void join(TableId dimension, DimensionPtr state) { joined_.emplace_back(dimension, std::move(state)); }
    // In the order of their entries.
    void add(FormerVersion version) { former_.push_back(std::move(version)); }

   private:
    friend class ChangeLog;

    std::shared_ptr<Shared> shared_;
    uint64_t through_ = 0;
    uint64_t whole_after_ = 0;
    std::vector<std::pair<TableId, DimensionPtr>> joined_;
    std::vector<FormerVersion> former_;
  };

  explicit ChangeLog(std::shared_ptr<ChangeLogPool> pool) : pool_(std::move(pool)) {}
  ChangeLog(const ChangeLog&) = delete;
  ~ChangeLog() { clear(); }

  // Forgets all. It will be given every entry after that number.
  void restart(uint64_t count);
  // Their numbers rise. The change before it belongs to the restatement `previous`.
  void add(LoggedChanges changes, Instant now, uint32_t previous = UINT32_MAX);
  // Forgets what is old, and what is beyond this log's share of a full pool.
  void trim(Instant now);
  void forget_before(Instant time);
  void clear();

  // The mergers have the entries through that number, or are not waited for. A replica that does not lead
  // waits for none.
  static constexpr uint64_t kAll = UINT64_MAX;
  void set_taken_through(uint64_t count);
  // Those that it has forgotten count as taken.
  uint64_t taken_through() const { return std::max(taken_through_, whole_after_); }
  size_t untaken_bytes() const { return untaken_bytes_; }

  // The other half is kept for the rows that live windows need.
  bool is_half_full() const { return is_beyond(pool_->bytes_max / 2); }
  Reader through(uint64_t count) const;

 private:
  struct Kept {
    size_t bytes() const {
      return sizeof(Kept) + changes.rows.size() + changes.removed.size() +
             (changes.marked.size() + changes.removed_times.size()) * sizeof(TimeRange);
    }

    LoggedChanges changes;
    Instant at;
    uint32_t previous;
  };

  struct Shared {
    std::mutex mutex;
    std::deque<Kept> entries;  // Only the event loop changes these.
    uint64_t forgotten_through = 0;
  };

  bool is_beyond(size_t pool_bytes) const;
  bool must_forget_first() const;
  void set_bytes(size_t bytes);
  void set_untaken_bytes(size_t bytes);

  std::shared_ptr<ChangeLogPool> pool_;
  std::shared_ptr<Shared> shared_;  // Null while it is empty.
  size_t bytes_ = 0;
  uint64_t whole_after_ = 0;  // It has every entry after this number.
  uint64_t taken_through_ = kAll;
  size_t untaken_bytes_ = 0;
};

}  // namespace millrace::partition
