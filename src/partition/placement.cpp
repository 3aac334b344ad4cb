#include "partition/placement.h"

namespace millrace::partition {

consensus::GroupOptions group_options(const TableDef& table, PartitionId partition) {
  const auto moved = table.relocations.find(partition);
  return group_options(
      moved == table.relocations.end() ? Relocation{table.replicas(partition)} : moved->second,
      table.first_lineages);
}

consensus::GroupOptions group_options(const Relocation& moved, const consensus::Lineages& first_lineages) {
  consensus::GroupOptions options{.first_members = moved.founders,
                                  .floor = moved.floor,
                                  .moved_without_floor = first_lineages.empty() && !moved.newcomer.empty()};
  for (const Address& founder : moved.founders) {
    if (const auto found = first_lineages.find(founder); found != first_lineages.end())
      options.first_lineages.insert(*found);
  }
  return options;
}

bool must_hold(consensus::Host& groups, const TableDef& table, PartitionId partition, const Address& self) {
  const consensus::GroupId id = group_id(table.id, partition);
  const auto moved = table.relocations.find(partition);
  if (moved != table.relocations.end()) groups.raise_floor(id, moved->second.floor);
  return table.is_held_by(self, partition) || groups.must_keep(id);
}

std::string directory_of(TableId table) { return fmt::format("{}/{}", kTablesDirectory, table); }

std::vector<std::string> paths_of(TableId table, PartitionId partition) {
  if (partition == kClock) return {directory_of(table) + "/clock"};
  const std::string records = fmt::format("{}/{}", directory_of(table), partition);
  return {records, records + "-aside"};
}

}  // namespace millrace::partition
