// What comparisons with constants let a scan skip: times, blocks and partitions.
#pragma once

#include "partition/table/table.h"
#include "window/definition/storage_bounds.h"

namespace millrace::query {

// The times that a condition's terms leave for a timestamp column. Removes the terms that say no more.
TimeRange take_time_range(std::vector<expr::Expr>& terms, uint32_t column);

// Equal jsonb values that are spelt differently hash differently. Only 0.1.0 took them in a key.
bool keeps_equal_keys_together(const partition::TableDef& table);

// These bounds are on the table's own columns, and have at least one value.
std::vector<partition::PartitionId> partitions_with(const partition::TableDef& table,
                                                    std::span<const expr::Bound> bounds);

}  // namespace millrace::query
