// Decides which of a node's trees flush and merge, and when.
#pragma once

#include <memory>

#include "base/runtime.h"

namespace millrace::lsm {

// Thresholds. The defaults suit real tables; tests shrink them to reach every path with few rows.
struct Tuning {
  size_t slice_rows_min = 8192;         // A period of event time gets its own slice from this many rows.
  size_t stray_rows_max = 256 << 10;    // Rows outside those slices are flushed at this many.
  size_t carried_rows_max = 16 << 10;   // Up to this many of them are saved in the manifest instead.
  size_t block_rows = 4096;             // The unit of encoding, checksums and pruning.
  size_t merge_inputs_max = 64;         // The widest merge.
  size_t settled_rows_min = 4 << 20;    // A component this large is not worth merging again.
  uint64_t free_bytes_min = 256 << 20;  // With less free disk than this, there is no room.

  static Tuning tiny() { return {8, 64, 8, 16, 4, 1024, 0}; }
};

// One per node. It must outlive its trees.
class Scheduler {
 public:
  explicit Scheduler(Runtime& runtime, Tuning tuning = {});
  ~Scheduler();

  // False while unflushed rows fill their share of memory, or the disk is nearly full. Leaders should then
  // hold or refuse writes. Cheap.
  bool has_room() const;

  // While held, no merge takes a step. For measuring what a backlog costs.
  void hold_merges(bool held);

 private:
  friend class Tree;
  class Impl;

  std::unique_ptr<Impl> impl_;
};

}  // namespace millrace::lsm
