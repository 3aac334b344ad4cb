// The keys that a scan seeks, from a list in a condition or from the other side of a join.
#pragma once

#include "lsm/snapshot.h"
#include "partition/table/table.h"

namespace millrace::query {

// Only records that agree with one of its rows are of interest. Unlike bounds, it says which values go
// together, so that each partition and each component is searched for its own keys alone.
struct KeyList {
  KeyList in_partition(const partition::TableDef& table, partition::PartitionId partition) const;
  KeyList within(const partition::TableDef& table, TimeRange time) const;

  // Null if it does not have that column of the table.
  const Column* find(uint32_t column) const;
  // Only if it has rows.
  std::vector<lsm::Bound> bounds() const;

  std::vector<uint32_t> columns;  // Of the table's primary key.
  Batch values;                   // None is NULL.
};

}  // namespace millrace::query
