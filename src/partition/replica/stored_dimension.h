// Looking series up where a tree stores them.
#pragma once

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
DimensionPtr stored_dimension(lsm::Snapshot rows, const lsm::Shape& shape);

}  // namespace millrace::partition
