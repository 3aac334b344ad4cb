// Reads a partition's stored records, each with its predecessor.
//
// It takes the time in chunks that fit in memory, and links each record to its series' last. If a series has
// none yet, it reads back until it finds one, or has gone beyond the reach.
#pragma once

#include "window/scan/last_records.h"

namespace millrace::window {

struct Pairing {
  partition::TablePtr table;
  Duration reach;
  std::shared_ptr<LastRecordCache> cache;
  bool goes_on = false;  // Whether the time that follows will be read next, so that the cache is to move on.
  size_t chunk_bytes;
  size_t rows_per_seek;  // As in Tuning.
};

// `spec` may have the previous record's columns. The cursor keeps `bytes` at what it holds. That must outlive
// it.
std::unique_ptr<lsm::Cursor> scan_pairs(const partition::Snapshot& view, lsm::ScanSpec spec, Pairing pairing,
                                        size_t& bytes);

}  // namespace millrace::window
