// A choice of rows that is likely to be most of a stretch, and that many columns are to be copied by.
#pragma once

#include "column/column.h"

namespace millrace {

// Cheap to copy.
class DenseRows {
 public:
  // Both must outlive it. `masks` is scratch.
  DenseRows(RowSpan rows, std::vector<uint64_t>& masks);

  size_t size() const { return rows_.size(); }
  size_t operator[](size_t i) const { return rows_[i]; }

  // Copies the rows' slots, of `width` bytes each. `to` is padded like a Buffer.
  void copy(const void* from, size_t width, void* to) const;

 private:
  RowSpan rows_;
  std::span<const uint64_t>
      masks_;  // A bit for each row from the first on. Empty unless that is the faster way.
};

}  // namespace millrace
