// What a tree stores about itself. See docs/internals/formats/lsm.md.
#pragma once

#include "base/time.h"
#include "column/column.h"
#include "lsm/rows/shape.h"

namespace millrace::lsm {

// Of manifests and components.
inline constexpr uint32_t kFormatVersion = 2;

// A checked piece of a file.
struct Location {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

struct ComponentInfo {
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

// Every row logged up to `through` is in a component, in `carried`, or described by `unsaved`.
struct Checkpoint {
  Commit durable;  // The last before any unsaved row.
  Position through = 0;
  std::vector<UnsavedSlice> unsaved;
  Bytes carried;                // An encoded Batch of stray rows, too few for a file.
  uint64_t unflushed_rows = 0;  // Unsaved or carried.
  std::vector<Type> types;
};

struct Manifest {
  uint64_t version = 0;  // Random, and new with every change.
  Checkpoint checkpoint;
  Timestamp cutoff = kBeginningOfTime;
  std::vector<ComponentInfo> components;
};

}  // namespace millrace::lsm
