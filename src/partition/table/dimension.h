// Dimensions, as the readers of records see them.
//
// A dimension's row holds from its valid_from, inclusive, until the next row with the same series: the rest
// of the primary key.
#pragma once

#include <set>

#include "partition/table/join_sides.h"
#include "partition/table/table.h"

namespace millrace::partition {

struct DimensionColumn {
  uint32_t number;  // In the dimension's schema.
  Type type;        // A state from before the column was added gives NULLs of it.

  auto operator<=>(const DimensionColumn&) const = default;
};

// One state of one dimension. Immutable, and safe on any thread.
class Dimension {
 public:
  virtual ~Dimension() = default;

  // For each row of `keys`, the `columns` of the row that is in force at its time. All are NULL if there is
  // none, or if a key or the time is NULL. So a column of the key says which have one, and costs the least.
  //
  // `keys` has the columns of the series, in the order and with the types of the primary key. This may read
  // the disk, so it is not for the event loop, and it throws as lsm::Cursor::next does.
  virtual Batch as_of(const Batch& keys, const Column& times,
                      std::span<const DimensionColumn> columns) const = 0;
};

using DimensionPtr = std::shared_ptr<const Dimension>;

// The states of some dimensions at one position of a partition's log. Cheap to copy. They stay on their node:
// in a message or a log entry this takes no bytes, and arrives empty.
class Dimensions {
 public:
  // Null if the partition has not logged it yet.
  DimensionPtr find(TableId id) const;
  // Throws kUnavailable instead.
  const Dimension& at(TableId id) const;
  // With another state for one of them, or without it if that is null.
  Dimensions with(TableId id, DimensionPtr state) const;
  bool empty() const { return states_ == nullptr; }

  void encode(Buffer& /*out*/) const {}
  static Dimensions decode(Reader& /*in*/) { return {}; }
  // Equal ones give the same answers. Others may too.
  auto operator<=>(const Dimensions&) const = default;

 private:
  std::shared_ptr<const std::map<TableId, DimensionPtr>> states_;
};

// Which times have had stored records that came to join other rows, and where in the log. Once there are
// many, the earliest times are folded together.
struct RejoinHistory {
  struct Entry {
    TimeRange times;
    uint64_t position;

    bool operator==(const Entry&) const = default;
  };

  // `position` is no lower than any before it.
  void add(TimeRange times, uint64_t position);
  // Zero if there has been none.
  uint64_t last_within(TimeRange times) const;

  bool operator==(const RejoinHistory&) const = default;

  std::vector<Entry> entries;  // Disjoint, and in order of time.
};

// A colocated dimension, as a partition's log has it. That is enough to store its rows, so a follower's
// catalog may be behind.
struct AttachedDimension {
  TableId id = 0;
  std::vector<Type> types;
  std::vector<uint32_t> key;  // It ends with valid_from.
  uint64_t attached_at = 0;   // No entry up to this position has rows of it.
  // Whether a view joins it. Only then are its changes traced to the records that they touch.
  bool is_joined = false;
  // The table's, when it was attached or joined. Only a leader that knows of a later one undoes either.
  Epoch epoch = 0;
  // The earliest valid_from among the changes that are logged and have yet to take effect in joins.
  Timestamp pending_from = kEndOfTime;
  Since<8> since_8;
  JoinSides sides;  // If it is joined. Like that, one is taken back only under a later epoch.

  bool is_pending() const { return pending_from < kEndOfTime; }
  bool operator==(const AttachedDimension&) const = default;
};

inline bool is_small_dimension(const TableDef& table) { return table.valid_from && table.colocate_with == 0; }

// Which state of a small dimension a partition's records join.
struct DimensionVersion {
  // A restore gives dimensions new ids, so it keeps only what tells their rows apart.
  DimensionVersion as_restored() const { return {.digest = digest, .hash = hash}; }
  bool is_restored() const { return dimension == 0; }
  bool has_rows_of(const DimensionVersion& other) const {
    return digest == other.digest && (!hash || !other.hash || hash == other.hash);
  }

  TableId dimension = 0;
  uint64_t digest = 0;  // Of its rows.
  // These two are as in the dimension's own partition, and say where to look for what has changed since.
  uint32_t restated = 0;
  consensus::Term last_loss = 0;
  uint32_t ids_drawn = 0;  // A leader whose catalog has drawn fewer may not know of a view that joins it.
  Since<7> since_7;
  std::optional<uint64_t> hash;  // See SmallDimension.

  bool operator==(const DimensionVersion&) const = default;
};

// What a node's catalog says of the dimensions that are colocated with one table.
struct ColocatedDimensions {
  Epoch epoch = 0;  // That table's.
  std::map<TableId, TablePtr> tables;
  std::map<TableId, JoinSides> joined;  // By its views. It has the small ones too.
};

}  // namespace millrace::partition
