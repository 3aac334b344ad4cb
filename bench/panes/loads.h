// Tables, their records and their views, on which to time a leader's work for views.
#pragma once

#include "base/time.h"
#include "column/column.h"
#include "grid/workload/record.h"

namespace millrace::bench {

inline constexpr Timestamp kStart = timestamp(1'800'000'000'000'000);

struct Size {
  int64_t records_per_second = 250'000;  // One of six leaders for 30M meters.
  int seconds = 30;
  int seconds_per_scan = 5;
  int views = 600;
  uint64_t seed = 1;
  int repeats = 1;
  int only = 0;  // For a profile: 1 has only the bases, and 2 only the deltas.
  int top = 0;   // So many of the dearest sets are listed.
};

// The table is called t. Its key is its first two columns, of which the second is the event time, ts.
struct Load {
  Schema schema;
  std::vector<std::string> views;
  std::vector<Batch> arrivals;  // For each second from kStart.
  int seconds_per_scan_max = 10;
  uint32_t shards = 2;
};

// Of the benchmark's own table.
Schema reading_schema();
Batch batch_of(std::span<const grid::Record> readings);

std::vector<std::string> load_names();
Load make_load(std::string_view name, const Size& size);

}  // namespace millrace::bench
