// Writing rows from memory to components, on a worker.
#pragma once

#include "lsm/component_writer.h"
#include "lsm/slice.h"

namespace millrace::lsm {

// The slice's rows from `begin` to `end`.
RowSource source_of(const SliceView& slice, size_t begin, size_t end);

// What a flush does with the strays. Those in neither set have expired.
struct StraySplit {
  std::vector<Batch> written;  // Each is to be a component.
  Position last_written = 0;
  Rows carried;
  Bytes carried_bytes;
};

struct StrayRules {
  Timestamp cutoff;
  Timestamp settled_before;  // Few more rows are expected before this.
  size_t carried_rows_max;
};

// Carries all the strays if they are few. Otherwise it carries the latest, and several times as many if they
// are not settled: a component that overlaps live traffic sends every fresh row to the disk to be checked.
// Unsettled ones that must be written are cut by time, so that such a row meets few of them.
StraySplit split_strays(const SliceView& strays, const Shape& shape, StrayRules rules);

}  // namespace millrace::lsm
