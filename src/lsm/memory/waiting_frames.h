// Frames whose rows are staged or committed, and that the slices still await.
//
// A slice's columns are cold whenever an entry comes, and one entry reaches several slices. So entries wait
// as they were logged, and are then unpacked in one go.
#pragma once

#include "lsm/memory/slice.h"
#include "lsm/rows/logged_rows.h"

namespace millrace::lsm {

// Their rows are numbered through all the frames.
class WaitingFrames {
 public:
  size_t rows() const { return rows_; }
  size_t memory_bytes() const { return bytes_; }
  size_t entries() const { return entries_.size(); }

  void add(const FramedRows& entry);
  void prefetch(size_t row) const;
  // A row of a slice, whether that still awaits it or not.
  void load(const Slice& slice, size_t row, std::span<const Type> types, BorrowedRow& out) const;
  // Leaves none.
  Batch take_all(std::span<const Type> types);

 private:
  size_t frame_of(size_t row) const;

  std::vector<Bytes> entries_;
  std::vector<RowFrame> frames_;
  Rows starts_;  // Of each frame's rows.
  size_t rows_ = 0;
  size_t bytes_ = 0;
};

}  // namespace millrace::lsm
