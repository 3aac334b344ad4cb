// The thresholds of storage.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace millrace::lsm {

inline constexpr Duration kSliceWidth = 10s;
// Rows this far ahead of the others are taken to be those of a feed that the others will catch up with.
inline constexpr Duration kLeadMax = 1h;

// The defaults suit real tables. Tests shrink them to reach every path with few rows.
struct Tuning {
  size_t slice_rows_min = 8192;            // A period of event time gets its own slice from this many rows.
  size_t stray_rows_max = 256 << 10;       // Rows outside those slices are flushed at this many.
  size_t carried_rows_max = 16 << 10;      // Up to this many of them are saved in the manifest instead.
  size_t block_rows = 4096;                // The unit of encoding, checksums and pruning.
  size_t page_blocks = 32;                 // The blocks that one page of a component's index describes.
  size_t merge_inputs_max = 64;            // The widest merge.
  size_t settled_rows_min = 4 << 20;       // A merged component this large is not merged again.
  size_t fresh_file_bytes_max = 16 << 20;  // A flush up to this size is also kept in memory for a while.
  uint64_t free_bytes_min = 256 << 20;     // With less free disk than this, there is no room.
  Duration scrub_every = 24h;              // Each stored file is read back and checked this often,
  uint64_t scrub_bytes_per_second_max = 32 << 20;  // unless that would take more than this.
  size_t summarized_rows_min = 48;   // A block is summarized if this many records share a row, on average,
  size_t summary_percent_max = 6;    // and the summary adds no more than this to their size.
  Duration vacuum_after = 20 * 24h;  // From an erasure. That leaves ten days to finish.

  // Of `free_bytes_min`, what a merge or a copy leaves to the log, and what a flush does, which lets the log
  // go.
  uint64_t kept_bytes(bool by_flush) const { return free_bytes_min / (by_flush ? 128 : 8); }

  static Tuning tiny() {
    Tuning tuning{8, 64, 8, 16, 3, 4, 1024, 1500, 0};
    tuning.summarized_rows_min = 1;
    tuning.summary_percent_max = 10'000;
    return tuning;
  }
};

}  // namespace millrace::lsm
