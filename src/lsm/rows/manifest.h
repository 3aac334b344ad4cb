// What a tree stores about itself. See docs/internals/formats/lsm.md.
#pragma once

#include "base/time.h"
#include "column/column.h"
#include "lsm/rows/shape.h"

namespace millrace::lsm {

// Of manifests and components.
inline constexpr uint32_t kFormatVersion = 3;

// A checked piece of a file.
struct Location {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

// What the rows of a component are. See rows/tombstones.h and rows/receipts.h.
enum class ComponentKind : uint8_t { kRecords, kReplacedKeys, kDeletedKeys, kReceipts };

struct ComponentInfo {
  // For one of tombstones.
  bool may_hide(const ComponentInfo& records) const {
    return last_position > records.tombstones_applied && extent.overlaps(records.extent);
  }

  bool has_summary() const { return summary && summary->size > 0; }

  uint64_t identity = 0;  // Shared by its copies on other replicas.
  uint64_t file = 0;
  uint64_t bytes = 0;
  uint32_t checksum = 0;  // Of the whole file.
  Location root;
  uint64_t rows = 0;
  TimeRange extent;
  std::string key_range;       // An encoded Batch: the sort columns of its first and its last row.
  Position last_position = 0;  // No row in it was logged later.
  bool merged = false;

  Since<6> since_6;
  ComponentKind kind = ComponentKind::kRecords;
  // The tombstones and erasure rules up to this position have been applied. Later ones may hide its rows.
  Position tombstones_applied = 0;
  // Of its SummaryIndex, with size zero if it has none. Missing if it was written before there were
  // summaries.
  std::optional<Location> summary;
};

struct Commit {
  Position position = 0;
  Bytes note;
};

// A slice that was left in memory: every row in `time` from position `first` on.
struct UnsavedSlice {
  TimeRange time;
  Position first = 0;
};

// The last tombstone of the times from `begin` to the next one's.
struct LastTombstone {
  Timestamp begin;
  Position position = 0;
};

// Their positions are as those of tombstones.
struct Sweeps {
  bool is_running() const { return ended < begun; }

  Position begun = 0;
  Position ended = 0;
};

// Every row logged up to `through` is in a component, in `carried`, or described by `unsaved`.
struct Checkpoint {
  // For a tree that goes on with an empty log, as after a restore. Call it before `through` is reset.
  void start_new_log() { earlier_positions += through; }

  Commit durable;  // The last before any unsaved row.
  Position through = 0;
  std::vector<UnsavedSlice> unsaved;
  Bytes carried;                // An encoded Batch of stray rows, too few for a file.
  uint64_t unflushed_rows = 0;  // Unsaved or carried.
  std::vector<Type> types;

  Since<6> since_6;
  // Every tombstone up to `through` that is still needed is in a component or in this encoded Batch. It has
  // all whose key may have a row that is carried or unsaved.
  Bytes carried_tombstones;
  uint64_t tombstones_logged = 0;
  std::vector<LastTombstone> last_tombstones;
  // The positions of tombstones go on from those of the tree's earlier logs: they are the log's plus this.
  Position earlier_positions = 0;
  Bytes erasure_rules;  // An encoded Batch, or nothing if there are none.
  ErasureShape erasure_shape;
  Sweeps sweeps;
};

struct Manifest {
  uint64_t version = 0;  // Random, and new with every change.
  Checkpoint checkpoint;
  Timestamp cutoff = kBeginningOfTime;
  std::vector<ComponentInfo> components;

  Since<6> since_6;
  uint64_t hidden_rows_dropped = 0;  // Each tombstone hides one row. The others are still stored.
};

}  // namespace millrace::lsm
