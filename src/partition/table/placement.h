// Where a partition or a table clock is found on a node: its Raft group and its files.
#pragma once

#include "consensus/host.h"
#include "partition/table/table.h"

namespace millrace::partition {

inline consensus::GroupId group_id(TableId table, PartitionId partition) { return {table, partition}; }
consensus::GroupOptions group_options(const TableDef& table, PartitionId partition);
consensus::GroupOptions group_options(const Replicas& replicas, const Relocation& moved,
                                      const consensus::Lineages& first_lineages);

// Passes on to `groups` what the catalog now says of one of them, and returns whether this node should have a
// replica of it open.
bool must_hold(consensus::Host& groups, const TableDef& table, PartitionId partition, const Address& self);

inline constexpr const char* kTablesDirectory = "tables";

std::string directory_of(TableId table);
// For a partition, the directories of its records and of those set aside. For the clock or a shard, its one
// file.
std::vector<std::string> paths_of(TableId table, PartitionId partition);

}  // namespace millrace::partition
