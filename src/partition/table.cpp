#include "partition/table.h"

#include <algorithm>
#include <numeric>

namespace millrace::partition {

std::vector<PartitionId> TableDef::partition_ids() const {
  std::vector<PartitionId> ids(partitions.size());
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

bool TableDef::is_held_by(const Address& node, PartitionId partition) const {
  if (std::ranges::count(replicas(partition), node) > 0) return true;
  const auto relocation = relocations.find(partition);
  return relocation != relocations.end() && std::ranges::count(relocation->second.leaving, node) > 0;
}

std::string_view name_of(Outcome outcome) {
  constexpr std::string_view kNames[] = {"saved",   "duplicate", "late",    "future",
                                         "expired", "conflict",  "invalid", "unacknowledged"};
  return kNames[static_cast<size_t>(outcome)];
}

Schema aside_schema(const TableDef& table) {
  Schema schema = table.schema;
  for (Field& field : schema) field.not_null = false;
  schema.push_back({"aside_reason", {TypeId::kText}});
  schema.push_back({"aside_feed", {TypeId::kText}});
  schema.push_back({"aside_at", {TypeId::kTimestamp}});
  schema.push_back({"aside_raw", {TypeId::kText}});
  return schema;
}

}  // namespace millrace::partition
