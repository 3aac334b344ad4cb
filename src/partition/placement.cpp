#include "partition/placement.h"

namespace millrace::partition {

consensus::GroupOptions group_options(const TableDef& table, PartitionId partition, const Address& self) {
  const auto relocation = table.relocations.find(partition);
  if (relocation == table.relocations.end()) return {table.replicas(partition), table.created_at};
  return group_options(relocation->second, table.created_at, self);
}

consensus::GroupOptions group_options(const Relocation& moved, uint64_t created_at, const Address& self) {
  const auto placed = moved.placed_at.find(self);
  if (placed == moved.placed_at.end()) return {moved.founders, created_at};
  // A founder that left and has come back is a newcomer like any other.
  Replicas others = moved.founders;
  std::erase(others, self);
  return {others, placed->second};
}

std::string directory_of(TableId table) { return fmt::format("{}/{}", kTablesDirectory, table); }

std::vector<std::string> paths_of(TableId table, PartitionId partition) {
  if (partition == kClock) return {directory_of(table) + "/clock"};
  const std::string records = fmt::format("{}/{}", directory_of(table), partition);
  return {records, records + "-aside"};
}

}  // namespace millrace::partition
