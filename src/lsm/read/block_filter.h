// Applying a scan's time range and bounds to the rows of a block, before its other columns are decoded.
#pragma once

#include <algorithm>

#include "lsm/sieve.h"
#include "lsm/snapshot.h"

namespace millrace::lsm {

// Some rows of a slice, or a block of a component.
class Block {
 public:
  virtual ~Block() = default;

  virtual size_t size() const = 0;
  // `pick` is null for the column itself.
  virtual Column read(uint32_t column, const FieldPick* pick, size_t begin, size_t end) = 0;
  // The rows that tombstones hide, in order.
  virtual Rows hidden() = 0;
  virtual bool is_sorted_by(uint32_t /*column*/) const { return false; }
};

// Serves one cursor, and learns from its earlier blocks whether the bounds and the sieve are worth trying.
class BlockFilter {
 public:
  // All must outlive it.
  BlockFilter(const Shape& shape, const ScanSpec& spec, const Sieve& sieve)
      : shape_(shape), spec_(spec), sieve_(sieve) {}

  // The spec's bounds, and the last one from narrow().
  std::span<const Bound> bounds() const { return narrowed_.empty() ? spec_.bounds : narrowed_; }
  bool sifts(uint32_t column) const { return std::ranges::count(bounds(), column, &Bound::column) > 0; }
  void narrow(Bound bound);

  // The spec's columns. `extent` covers the block's times.
  Batch read(Block& block, TimeRange extent);
  Batch no_rows() const;

 private:
  class Columns;

  const FieldPick* pick_at(size_t place) const;
  std::optional<Rows> sift(Columns& columns, size_t rows);

  const Shape& shape_;
  const ScanSpec& spec_;
  const Sieve& sieve_;
  std::vector<Bound> narrowed_;
  size_t blocks_to_rest_ = 0;
  size_t vain_sifts_ = 0;  // In a row, and then the blocks for which the sieve has rested.
};

// The rows that may be within a bound.
Rows rows_within(const Column& values, const Bound& bound);

}  // namespace millrace::lsm
