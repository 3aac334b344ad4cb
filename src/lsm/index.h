// A component's index has two levels of one form: the root describes pages, and a page describes blocks.
#pragma once

#include "column/builder.h"
#include "lsm/manifest.h"
#include "lsm/snapshot.h"

namespace millrace::lsm {

struct Index {
  std::vector<uint32_t> rows;  // For each entry.
  std::vector<Location>
      locations;     // In the root, one for each page. In a page, one for each column of each block.
  Batch first_keys;  // The sort columns of each entry's first row.
  // Two rows for each entry: values that none in it is below, and above. NULL where that is not known.
  Batch zones;

  size_t size() const { return rows.size(); }
  size_t memory_bytes() const;

  TimeRange extent(size_t entry, uint32_t time_column) const;
  bool may_match(size_t entry, std::span<const Bound> bounds) const;
};

// Adds the two rows of a zone for `values`. `sorted` says that they ascend.
void add_zone(const Column& values, bool sorted, ColumnBuilder& zones);
// Adds the zone that covers all of `parts`, which are zones.
void add_hull_of_zones(const Column& parts, ColumnBuilder& zones);

}  // namespace millrace::lsm
