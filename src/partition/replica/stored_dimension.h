// Looking series up where a tree stores them.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_set.hpp>

#include "lsm/snapshot.h"
#include "partition/table/dimension.h"

namespace millrace::partition {

// Picks the rows of some series. It may let a few others through.
class SeriesFilter {
 public:
  // `series` has a column for each of `columns`.
  SeriesFilter(const Batch& series, std::vector<uint32_t> columns);

  // For a scan of a tree that stores the first of them as `column`.
  std::vector<lsm::Bound> bounds(uint32_t column) const;
  Rows pick(const Batch& rows) const;

 private:
  std::vector<uint32_t> columns_;
  boost::unordered_flat_set<uint64_t> hashes_;
  Column sorted_;  // The first column.
};

// A state that takes no memory of its own. Each call reads the blocks that may have its series.
class StoredDimension final : public Dimension {
 public:
  StoredDimension(lsm::Snapshot rows, const lsm::Shape& shape)
      : rows_(std::move(rows)), types_(shape.types), key_(shape.key) {}

  Batch as_of(const Batch& keys, const Column& times,
              std::span<const DimensionColumn> columns) const override;
  // From now on this answers instead, also for scans that are under way. It has the same rows.
  void use_index(DimensionPtr index) { index_ = std::move(index); }

 private:
  lsm::Snapshot rows_;
  std::vector<Type> types_;
  std::vector<uint32_t> key_;
  std::atomic<DimensionPtr> index_;
};

}  // namespace millrace::partition
