// The directory of a backup of 0.4.0 or earlier. See docs/internals/formats/backup.md.
#pragma once

#include "catalog/model/state.h"
#include "partition/clock/reading.h"

namespace millrace::backup::legacy {

inline constexpr uint32_t kFormatVersion = 2;

struct SavedRows {
  uint64_t chunks = 0;
  uint64_t rows = 0;
  Since<3> since_3;
  std::vector<uint32_t> checksums;  // Of each chunk's contents. None before 0.4.0.
};

struct SavedPartition {
  SavedRows records;
  SavedRows aside;
};

struct SavedTable {
  std::optional<Timestamp> watermark;  // One that every partition had logged before it was read.
  bool sealing = false;
  Timestamp cutoff = kBeginningOfTime;  // Some partitions lack the records before this.
  std::vector<SavedPartition> partitions;
  Since<3> since_3;
  std::vector<std::string> open_feeds;
};

// See partition::ClockRecord::dropped_size. A restore adds each to its table's retention.
struct DroppedViews {
  // They end a manifest, and the earliest manifests of layout 3 end before them.
  static DroppedViews decode(Reader& in) {
    if (in.remaining() == 0) return {};
    return {millrace::decode<std::map<partition::TableId, Duration>>(in)};
  }

  std::map<partition::TableId, Duration> window_sizes;
};

struct Manifest {
  catalog::State catalog;
  std::map<partition::TableId, SavedTable> tables;
  Since<3> since_3;
  DroppedViews dropped_views;
  Since<5> since_5;
  std::map<partition::TableId, Timestamp> saved_from;  // RollupMark::from, by the table of the saved windows.
};

inline std::string table_path(partition::TableId table) { return std::to_string(table); }

inline std::string partition_path(partition::TableId table, size_t partition) {
  return fmt::format("{}/{}", table_path(table), partition);
}

inline std::string chunk_path(partition::TableId table, size_t partition, bool aside, uint64_t chunk) {
  return fmt::format("{}/{}-{}", partition_path(table, partition), aside ? "aside" : "records", chunk);
}

}  // namespace millrace::backup::legacy
