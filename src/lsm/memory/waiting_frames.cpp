#include "lsm/memory/waiting_frames.h"

#include <algorithm>

#include "column/prefetch.h"

namespace millrace::lsm {

void WaitingFrames::add(const FramedRows& entry) {
  entries_.push_back(entry.logged);
  bytes_ += entry.logged.size();
  frames_.insert(frames_.end(), entry.frames.begin(), entry.frames.end());
  for (const RowFrame& frame : entry.frames) starts_.push_back(std::exchange(rows_, rows_ + frame.rows()));
}

size_t WaitingFrames::frame_of(size_t row) const {
  return std::ranges::upper_bound(starts_, row) - starts_.begin() - 1;
}

void WaitingFrames::prefetch(size_t row) const {
  const std::string_view bytes = frames_[frame_of(row)].bytes();
  millrace::prefetch(bytes.data(), bytes.size());
}

void WaitingFrames::load(const Slice& slice, size_t row, std::span<const Type> types,
                         BorrowedRow& out) const {
  const size_t filled = slice.rows().size();
  if (row < filled) return slice.rows().load(row, out);
  row = slice.awaited()[row - filled];
  const size_t frame = frame_of(row);
  frames_[frame].load(row - starts_[frame], types, out);
}

Batch WaitingFrames::take_all(std::span<const Type> types) {
  for (const Bytes& entry : entries_) warm(entry.data(), entry.size());
  Batch all = unpack_frames(frames_, types);
  entries_.clear();
  frames_.clear();
  starts_.clear();
  rows_ = bytes_ = 0;
  return all;
}

}  // namespace millrace::lsm
