#include "partition/table/placement.h"

namespace millrace::partition {

consensus::GroupOptions group_options(const TableDef& table, PartitionId partition) {
  const Replicas& replicas = table.replicas(partition);
  const auto moved = table.relocations.find(partition);
  consensus::GroupOptions options = group_options(
      replicas, moved == table.relocations.end() ? Relocation{replicas} : moved->second,
      is_shard_group(partition) ? table.shards[shard_index(partition)].first_lineages : table.first_lineages);
  // A shard may also be younger than a disk that its table predates, and would then pass for lost.
  options.is_expendable = is_shard_group(partition);
  return options;
}

consensus::GroupOptions group_options(const Replicas& replicas, const Relocation& moved,
                                      const consensus::Lineages& first_lineages) {
  consensus::GroupOptions options{.first_members = moved.founders, .floor = moved.floor};
  if (first_lineages.empty() && moved.floor == consensus::EntryId{}) {
    options.holders = replicas;
    options.holders.insert(options.holders.end(), moved.leaving.begin(), moved.leaving.end());
  }
  for (const Address& founder : moved.founders) {
    if (const auto found = first_lineages.find(founder); found != first_lineages.end())
      options.first_lineages.insert(*found);
  }
  return options;
}

bool must_hold(consensus::Host& groups, const TableDef& table, PartitionId partition, const Address& self) {
  const consensus::GroupId id = group_id(table.id, partition);
  if (!groups.has_record_of(id)) return table.is_held_by(self, partition);
  const consensus::GroupOptions options = group_options(table, partition);
  groups.follow_options(id, options);
  return table.is_held_by(self, partition) || groups.must_keep(id, options);
}

std::string directory_of(TableId table) { return fmt::format("{}/{}", kTablesDirectory, table); }

std::vector<std::string> paths_of(TableId table, PartitionId partition) {
  if (partition == kClock) return {directory_of(table) + "/clock"};
  if (is_shard_group(partition))
    return {fmt::format("{}/shard-{}", directory_of(table), shard_index(partition))};
  const std::string records = fmt::format("{}/{}", directory_of(table), partition);
  return {records, records + "-aside"};
}

}  // namespace millrace::partition
