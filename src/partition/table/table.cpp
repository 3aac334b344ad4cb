#include "partition/table/table.h"

#include <algorithm>
#include <numeric>

#include "base/simd.h"

namespace millrace::partition {

// The byte that says whether there is a retention has the doubt too.
constexpr uint8_t kHasRetention = 1;
constexpr uint8_t kRetentionInDoubt = 2;

void TableOptions::encode(Buffer& out) const {
  using millrace::encode;
  encode(out, lateness);
  encode(out, max_ahead);
  out.put<uint8_t>((retention ? kHasRetention : 0) | (retention_in_doubt ? kRetentionInDoubt : 0));
  if (retention) encode(out, *retention);
  encode(out, feed_timeout);
  encode(out, idle_advance);
  encode(out, open_column);
  encode(out, allowed_lateness);
  encode(out, frozen_before);
  encode(out, zone);
  encode(out, closed_column);
  encode(out, version_column);
}

TableOptions TableOptions::decode(Reader& in) {
  using millrace::decode;
  TableOptions options{decode<Duration>(in), decode<Duration>(in)};
  const auto flags = in.get<uint8_t>();
  if ((flags & kHasRetention) != 0) options.retention = decode<Duration>(in);
  options.retention_in_doubt = (flags & kRetentionInDoubt) != 0;
  options.feed_timeout = decode<std::optional<Duration>>(in);
  options.idle_advance = decode<std::optional<Duration>>(in);
  options.open_column = decode<std::optional<uint32_t>>(in);
  if (in.layout() < 6) {
    options.allowed_lateness = 0s;
    return options;
  }
  options.allowed_lateness = decode<std::optional<Duration>>(in);
  options.frozen_before = decode<std::optional<Timestamp>>(in);
  options.zone = decode<std::optional<std::string>>(in);
  options.closed_column = decode<std::optional<uint32_t>>(in);
  options.version_column = decode<std::optional<uint32_t>>(in);
  return options;
}

TableOptions moving_watermark_as(TableOptions options, const TableOptions& other) {
  options.lateness = other.lateness;
  options.feed_timeout = other.feed_timeout;
  options.idle_advance = other.idle_advance;
  return options;
}

Relocation Relocation::decode(Reader& in) {
  using millrace::decode;
  if (in.layout() >= 2) {
    Relocation moved{decode<Replicas>(in), decode<Address>(in), decode<Replicas>(in),
                     decode<consensus::EntryId>(in)};
    if (in.layout() == 5) decode<consensus::Term>(in);
    return moved;
  }
  Relocation old{decode<Replicas>(in)};
  const auto placed_at = decode<std::map<Address, uint64_t>>(in);
  const auto last = std::ranges::max_element(placed_at, {}, [](const auto& placed) { return placed.second; });
  if (last != placed_at.end()) old.newcomer = last->first;
  old.leaving = decode<Replicas>(in);
  return old;
}

void TableDef::check_is_whole() const {
  constexpr std::string_view kNotInPrerequisiteState = "55000";
  if (!is_restoring) return;
  throw Error(kNotInPrerequisiteState,
              "table \"{}\" is being restored; if that was interrupted, run the restore again", name);
}

std::vector<PartitionId> TableDef::partition_ids() const {
  std::vector<PartitionId> ids(partitions.size());
  std::iota(ids.begin(), ids.end(), 0);
  return ids;
}

std::vector<PartitionId> TableDef::group_ids() const {
  if (colocate_with != 0) return {};
  std::vector<PartitionId> ids = partition_ids();
  ids.push_back(kClock);
  for (uint32_t index = 0; index < shards.size(); ++index) ids.push_back(shard_group(index));
  return ids;
}

std::string name_of_group(PartitionId id) {
  if (id == kClock) return "the clock";
  return is_shard_group(id) ? fmt::format("shard {}", shard_index(id)) : fmt::format("partition {}", id);
}

Replicas TableDef::holders(PartitionId partition) const {
  Replicas nodes = replicas(partition);
  if (const auto relocation = relocations.find(partition); relocation != relocations.end())
    std::ranges::copy(relocation->second.leaving, std::back_inserter(nodes));
  return nodes;
}

bool TableDef::is_held_by(const Address& node, PartitionId partition) const {
  if (std::ranges::count(replicas(partition), node) > 0) return true;
  const auto relocation = relocations.find(partition);
  return relocation != relocations.end() && std::ranges::count(relocation->second.leaving, node) > 0;
}

// Nearly all are the first, so this seldom takes more than a pass or two.
OutcomeCounts count_outcomes(std::span<const Outcome> outcomes) {
  OutcomeCounts counts{};
  for (size_t i = 0, left = outcomes.size(); i < kOutcomes && left > 0; left -= counts[i++]) {
    counts[i] = vectorized([outcomes, wanted = static_cast<Outcome>(i)] {
      uint32_t count = 0;
      for (const Outcome outcome : outcomes) count += outcome == wanted ? 1 : 0;
      return count;
    });
  }
  return counts;
}

std::string_view name_of(Outcome outcome) {
  constexpr std::string_view kNames[] = {"saved",    "duplicate", "late",           "future",    "expired",
                                         "conflict", "invalid",   "unacknowledged", "corrected", "superseded",
                                         "erased",   "replaced",  "deleted"};
  return kNames[static_cast<size_t>(outcome)];
}

Schema aside_schema(const TableDef& table) {
  Schema schema = table.schema;
  for (Field& field : schema) field.not_null = false;
  schema.push_back({"aside_reason", {TypeId::kText}});
  schema.push_back({"aside_feed", {TypeId::kText}});
  schema.push_back({"aside_at", {TypeId::kTimestamp}});
  schema.push_back({"aside_raw", {TypeId::kText}});
  schema.push_back({"aside_cause", {TypeId::kText}});
  return schema;
}

}  // namespace millrace::partition
