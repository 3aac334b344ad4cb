// Where a partition or a table clock is found on a node: its Raft group and its files.
#pragma once

#include "consensus/host.h"
#include "partition/table.h"

namespace millrace::partition {

inline consensus::GroupId group_id(TableId table, PartitionId partition) { return {table, partition}; }
consensus::GroupOptions group_options(const TableDef& table, PartitionId partition, const Address& self);
// For a group that was founded at catalog version `created_at`.
consensus::GroupOptions group_options(const Relocation& moved, uint64_t created_at, const Address& self);

inline constexpr const char* kTablesDirectory = "tables";

std::string directory_of(TableId table);
// For a partition, the directories of its records and of those set aside. For the clock, its one file.
std::vector<std::string> paths_of(TableId table, PartitionId partition);

}  // namespace millrace::partition
