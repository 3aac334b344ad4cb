// A stream table's definition and placement.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/network.h"
#include "base/retired.h"
#include "base/time.h"
#include "column/column.h"
#include "column/rules.h"
#include "consensus/types.h"

namespace millrace::partition {

using TableId = uint32_t;  // From 1, and never reused.
using PartitionId = uint32_t;
// Rises when a table's columns change, or somebody may no longer write to it. See catalog/access/fence.h.
using Epoch = uint32_t;

// The nodes of one Raft group. The first is the preferred leader.
using Replicas = std::vector<Address>;

// Stands for the table clock where a PartitionId is expected, since it is placed and reached like one.
inline constexpr PartitionId kClock = UINT32_MAX;

// So do the groups of the shards into which the table's views are divided.
inline constexpr PartitionId kFirstShardGroup = PartitionId{1} << 31;
constexpr PartitionId shard_group(uint32_t index) { return kFirstShardGroup + index; }
constexpr bool is_shard_group(PartitionId id) { return id >= kFirstShardGroup && id != kClock; }
constexpr uint32_t shard_index(PartitionId id) { return id - kFirstShardGroup; }
// "partition 3", "shard 1" or "the clock".
std::string name_of_group(PartitionId id);

constexpr PartitionId partition_of(uint64_t hash, size_t partitions) {
  return static_cast<PartitionId>(((hash >> 32) * partitions) >> 32);
}

struct TableOptions {
  Duration lateness = 30s;
  Duration max_ahead = 10min;
  std::optional<Duration> retention;
  std::optional<Duration> feed_timeout = 5min;
  std::optional<Duration> idle_advance;
  std::optional<uint32_t> open_column;
  // The catalog may have lost a longer retention, so nothing is deleted until one is set again.
  bool retention_in_doubt = false;
  // How far behind the watermark a record is still saved. Without one, any that retention allows is.
  std::optional<Duration> allowed_lateness = 0s;
  std::optional<Timestamp> frozen_before;  // No record before this is saved.
  std::optional<std::string> zone;         // Of event times that come without an offset.
  // The open column, after it has been closed. Saved records still have fields in it.
  std::optional<uint32_t> closed_column;
  // An integer or a timestamp that is never NULL. Of two records with one key, the higher one's is kept.
  std::optional<uint32_t> version_column;

  std::optional<uint32_t> column_of_fields() const { return open_column ? open_column : closed_column; }
  std::optional<Duration> deletes_after() const { return retention_in_doubt ? std::nullopt : retention; }

  void encode(Buffer& out) const;
  static TableOptions decode(Reader& in);
  bool operator==(const TableOptions&) const = default;
};

// `options`, but with those of `other` that say how the watermark moves.
TableOptions moving_watermark_as(TableOptions options, const TableOptions& other);
inline bool moves_watermark_alike(const TableOptions& a, const TableOptions& b) {
  return moving_watermark_as(a, b) == a;
}

// What is remembered of a group that has moved.
struct Relocation {
  Replicas founders;
  Address newcomer;  // The replica that was placed last.
  // Former replicas that keep their copy, because the group has not yet confirmed that it can do without
  // them.
  Replicas leaving;
  // An entry that was committed when the group last had just the replicas that it should.
  consensus::EntryId floor;

  static Relocation decode(Reader& in);
  bool operator==(const Relocation&) const = default;
};

struct ShardDef {
  Replicas replicas;
  std::optional<PartitionId> home;  // The partition that it lives and moves with, if any.
  consensus::Lineages first_lineages;
};

// What makes a table the one in which a view saves its windows. No statement can name such a table.
struct Rollup {
  uint32_t view = 0;
  std::optional<Duration> retention;  // The view's.
  bool is_restored = false;           // It began with windows whose records were gone.
  Since<6> since_6;
  uint32_t meaning = 0;    // As TableDef's, for this view alone.
  bool had_pages = false;  // It is from before layout 6, and may have windows that are yet to be converted.
};

// Says which table a restored one is. Renames and restores keep it. See backup/command/kinship.h.
struct Ancestry {
  uint64_t identity = 0;              // Zero until a restore gives it one: its cluster and id then tell.
  std::vector<uint64_t> copied_from;  // The tables that `restore --as` has made it from, the original first.
};

struct TableDef {
  TableId id = 0;
  std::string name;
  uint64_t version = 1;  // Rises with every change, placement included.

  Schema schema;                   // Columns keep their places. See column/dropped.h.
  std::vector<uint32_t> key;       // The primary key, as declared. It includes event_time.
  std::vector<uint32_t> hash_key;  // The part of the key that chooses the partition.
  uint32_t event_time = 0;
  TableOptions options;

  std::vector<Replicas> partitions;
  Replicas clock;
  Retired<uint64_t, 2> created_at;
  std::map<PartitionId, Relocation> relocations;

  Since<2> since_2;
  Epoch epoch = 0;
  consensus::Lineages first_lineages;  // Of the nodes, when the table was made. Empty before 0.3.0.
  std::vector<ShardDef> shards;        // None until its first view. Adding some leaves `version` alone.
  uint32_t former_shard_count = 0;     // Before it last gained any.
  std::optional<Rollup> rollup;

  Since<6> since_6;
  uint64_t moves = 0;  // How many of its versions changed only its placement.
  // Rises when a view's query comes to mean something else, as by new rules for a time zone. The clock then
  // restates all time.
  uint32_t meaning = 0;
  bool is_restoring = false;  // Only the restore may read or write it, since it may lack records.
  // Makes it a dimension (see dimension.h). It is then event_time too, and the last column of `key`.
  std::optional<uint32_t> valid_from;
  // The table whose partitions hold this dimension's rows, or zero. It then has no groups and no clock of its
  // own: `partitions` and `relocations` are copies of that table's.
  TableId colocate_with = 0;
  // Its user left the partitions to the cluster. Each set of replicas then has one leader, until load spreads
  // them.
  bool gathers_leaders = false;
  // Keys the hashes of erased keys. A restored table has its original's.
  Int128 erasure_secret = 0;
  ColumnRules rules;  // Each DEFAULT has its value, and came with the table.

  Since<7> since_7;
  Retired<std::set<std::string>, 8> beside;

  Since<8> since_8;
  Ancestry ancestry;

  // Throws while it is being restored.
  void check_is_whole() const;
  uint64_t definition_version() const { return version - moves; }

  const Replicas& replicas(PartitionId partition) const {
    if (is_shard_group(partition)) return shards.at(shard_index(partition)).replicas;
    return partition == kClock ? clock : partitions[partition];
  }
  std::vector<PartitionId> partition_ids() const;
  // Those, and the clock's and the shards'. None if it is colocated.
  std::vector<PartitionId> group_ids() const;
  // The nodes that are, or are still, replicas of a partition.
  Replicas holders(PartitionId partition) const;
  // Whether `node` is, or is still, a replica of a partition.
  bool is_held_by(const Address& node, PartitionId partition) const;

  // `hash` is hash_rows() over hash_key.
  PartitionId partition_of(uint64_t hash) const { return partition::partition_of(hash, partitions.size()); }
};

using TablePtr = std::shared_ptr<const TableDef>;

// What became of a record. These numbers are sent to clients.
enum class Outcome : uint8_t {
  kSaved,
  kDuplicate,
  kLate,
  kFuture,
  kExpired,
  kConflict,
  kInvalid,
  kUnacknowledged,
  kCorrected,   // It has replaced a lower version.
  kSuperseded,  // A higher version is stored.
  kErased,      // An erasure covers it, and it is stored nowhere.
  // No writer is told these two. They are why the values that a record had are in <table>_aside.
  kReplaced,
  kDeleted,
};

inline constexpr size_t kOutcomes = std::to_underlying(Outcome::kErased) + 1;
using OutcomeCounts = std::array<uint64_t, kOutcomes>;
OutcomeCounts count_outcomes(std::span<const Outcome> outcomes);

constexpr bool is_set_aside(Outcome outcome) {
  return outcome >= Outcome::kLate && outcome <= Outcome::kInvalid;
}
// The table has the record, or a later version of it, or has erased it.
constexpr bool is_accepted(Outcome outcome) {
  return outcome <= Outcome::kDuplicate || (outcome >= Outcome::kCorrected && outcome <= Outcome::kErased);
}
std::string_view name_of(Outcome outcome);

// The columns of <table>_aside: the table's, all nullable, then aside_reason, aside_feed, aside_at,
// aside_raw.
Schema aside_schema(const TableDef& table);

}  // namespace millrace::partition
