// Comparing rows with those that a tree holds for their keys.
#pragma once

#include "lsm/rows/tombstones.h"

namespace millrace::lsm {

// Fills in the findings of a probe's rows. Their stored rows can be read once it is destroyed.
class FindingWriter {
 public:
  // All three must outlive it.
  FindingWriter(const Shape& shape, const Probe& probe, std::span<Finding> findings)
      : shape_(shape), probe_(probe), findings_(findings) {}
  FindingWriter(const FindingWriter&) = delete;
  ~FindingWriter();

  // The key of the probe's `row` is held with these values.
  void note_held(size_t row, const Batch& stored, size_t stored_row, Position tombstones_applied);
  // It hides the row only if it is later than what is known.
  void note_tombstone(size_t row, const Tombstone& tombstone);

 private:
  const Shape& shape_;
  const Probe& probe_;
  std::span<Finding> findings_;
  std::optional<BatchBuilder> copies_;
  std::shared_ptr<Batch> stored_;
  size_t stored_bytes_ = 0;
};

}  // namespace millrace::lsm
