// Writing rows from memory to components, on a worker.
#pragma once

#include "lsm/component_writer.h"
#include "lsm/slice.h"

namespace millrace::lsm {

// Bounds the time and the memory that one step of a flush takes. A larger slice makes several components.
inline constexpr size_t kFlushRowsMax = 1 << 20;

// The slice's rows from `begin` to `end`.
RowSource source_of(const SliceView& slice, size_t begin, size_t end);

// What a flush does with the strays. Those in neither set have expired.
struct StraySplit {
  Batch written;
  Position last_written = 0;
  Rows carried;
  Bytes carried_bytes;
};

// Carries all the strays if they are few, and otherwise the latest. A component with a few rows from fast
// clocks would overlap live traffic, and send every fresh row to the disk to be checked.
StraySplit split_strays(const SliceView& strays, const Shape& shape, Timestamp cutoff,
                        size_t carried_rows_max);

}  // namespace millrace::lsm
