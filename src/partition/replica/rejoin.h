// Finds the stored records that a change of a colocated dimension touches.
#pragma once

#include "lsm/rows/logged_rows.h"
#include "partition/replica/stored_dimension.h"

namespace millrace::partition {

// Use it on one thread at a time.
class RejoinSearch {
 public:
  struct Change {
    std::vector<Type> types;  // The dimension's.
    Timestamp from;
    // If `before` is null, any record from `from` on may be touched.
    DimensionPtr before;
    DimensionPtr after;
    std::vector<Batch> keys;  // Of the rows in which those two differ.
    JoinSides sides;
  };

  RejoinSearch(const TableDef& table, std::vector<Type> types, lsm::Snapshot records, Change change);

  // Reads some of the snapshot, and returns whether there is more. This is for a worker, and does not throw.
  bool step();
  // Then takes in the Entry::records of each later entry. Only `on_worker` does it leave out the records of a
  // changed series that join the same values as before.
  void add_entry(const Bytes& logged, bool on_worker);

  // Nothing if they are too many, or were too costly to find.
  std::optional<Batch> records() const;
  // Covers their times in that case.
  TimeRange extent() const { return extent_; }

 private:
  void start();
  void add(const Batch& records, bool compares);
  Rows differing(const Batch& records) const;
  void remove(const lsm::ErasureRules& rules);
  void remove(const Batch& hidden);

  std::vector<uint32_t> hash_key_;
  lsm::Shape shape_;
  lsm::Snapshot snapshot_;
  Change change_;
  std::optional<SeriesFilter> filter_;  // Until it gives up.
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;
  size_t batches_read_ = 0;
  bool has_started_ = false;
  BatchBuilder found_;
  TimeRange extent_;
};

}  // namespace millrace::partition
