// Writing rows from memory to components, on a worker.
#pragma once

#include "lsm/component_writer.h"
#include "lsm/slice.h"

namespace millrace::lsm {

// The slice's rows from `begin` to `end`, and then those of `more`.
RowSource source_of(const SliceView& slice, size_t begin, size_t end, Batch more = {});

// Some of the strays.
struct Strays {
  Batch batch;
  Position last_position = 0;
};

// What a flush does with the strays. Those in none of these have expired.
struct StraySplit {
  std::vector<Strays> joining;  // For each of the slices that are being flushed, those of its period.
  std::vector<Strays> written;  // Each is to be a component.
  Rows carried;
  Bytes carried_bytes;
};

struct StrayRules {
  Timestamp cutoff;
  Timestamp settled_before;  // Few more rows are expected before this.
  size_t carried_rows_max;
  std::vector<TimeRange> slices;  // Those that are being flushed.
  Position position;              // Of the flush.
};

// Of the strays that join no slice, carries all if they are few. Otherwise it carries the latest, and several
// times as many if they are not settled: a component that overlaps live traffic sends every fresh row to the
// disk to be checked. Unsettled ones that must be written are cut by time, so that such a row meets few of
// them.
StraySplit split_strays(const SliceView& strays, const Shape& shape, const StrayRules& rules);

}  // namespace millrace::lsm
