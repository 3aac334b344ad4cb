// A component's index has two levels of one form: the root describes pages, and a page describes blocks.
#pragma once

#include "column/builder.h"
#include "lsm/rows/manifest.h"
#include "lsm/snapshot.h"

namespace millrace::lsm {

// Where a field of a jsonb column lies, within that column of a block.
struct FieldLocation {
  uint32_t block;
  uint32_t column;
  std::string path;
  Location location;
};

struct Index {
  std::vector<uint32_t> rows;  // For each entry.
  std::vector<Location>
      locations;     // In the root, one for each page. In a page, one for each column of each block.
  Batch first_keys;  // The sort columns of each entry's first row.
  // Two rows for each entry: values that none in it is below, and above. NULL where that is not known.
  Batch zones;
  std::vector<FieldLocation> fields;  // Of a page, in order of block.

  void encode(Buffer& out) const;
  // `in` holds nothing else.
  static Index decode(Reader& in);

  size_t size() const { return rows.size(); }
  size_t memory_bytes() const;

  TimeRange extent(size_t entry, uint32_t time_column) const;
  const Location* find_field(size_t block, uint32_t column, std::string_view path) const;
  bool may_match(size_t entry, std::span<const Bound> bounds) const;
};

// Adds the two rows of a zone for `values`. `sorted` says that they ascend.
void add_zone(const Column& values, bool sorted, ColumnBuilder& zones);
// Adds the zone that covers all of `parts`, which are zones.
void add_hull_of_zones(const Column& parts, ColumnBuilder& zones);

}  // namespace millrace::lsm
