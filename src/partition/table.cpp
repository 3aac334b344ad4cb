#include "partition/table.h"

#include <numeric>

namespace millrace::partition {

std::vector<PartitionId> TableDef::partition_ids() const {
  std::vector<PartitionId> ids(partitions.size());
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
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
