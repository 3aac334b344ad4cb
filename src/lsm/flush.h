// Writing rows from memory to components, in steps on a worker.
#pragma once

#include "lsm/component_writer.h"
#include "lsm/slice.h"

namespace millrace::lsm {

// Writes some rows of one slice as one component.
class SliceFlush {
 public:
  SliceFlush(Batch rows, std::shared_ptr<Component> output, const Shape& shape)
      : rows_(std::move(rows)), order_columns_(shape.order()), writer_(std::move(output), shape) {}

  // False when there is nothing more to do but finish().
  bool step();
  ComponentPtr finish() { return writer_.finish(); }

 private:
  Batch rows_;
  std::vector<uint32_t> order_columns_;
  ComponentWriter writer_;
  Rows order_;
  size_t written_ = 0;
};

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
