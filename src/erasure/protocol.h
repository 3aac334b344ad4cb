// What nodes ask each other during a VACUUM.
#pragma once

#include "partition/routing/erasure.h"

namespace millrace::erasure {

// Where in its log each partition's sweep has begun.
using Sweeps = std::map<std::pair<partition::TableId, partition::PartitionId>, lsm::Position>;

// Has a node delete every file that those sweeps have made old. It is repeated until all nodes reply true.
struct Purge {
  static constexpr std::string_view kName = "erasure.purge";
  using Reply = bool;

  uint64_t token;  // Of the VACUUM.
  partition::TableId table;
  Sweeps sweeps;      // Also of the table's roll-ups and dimensions.
  uint32_t restated;  // A restatement that covers the erasures, or zero if the table has no views.
};

// From a node that purges to its own publications. It does not wait for them, since they have no readable
// file.
struct ForgetErased {
  static constexpr std::string_view kName = "erasure.forget";

  partition::TableId table;
  uint32_t restated;  // As in Purge.
};

// Has a node delete its log's old segments, which may hold records that no rule tells of any more: those of a
// dropped table, or of a disk that has gone back.
struct PurgeLog {
  static constexpr std::string_view kName = "erasure.purge_log";
  using Reply = bool;
};

// A node remembers no purge from before its start, since its disk may have gone back. So it first repeats
// that of any sweep in `purged` which it has not seen through.
struct IsPurging {
  static constexpr std::string_view kName = "erasure.is_purging";
  using Reply = bool;

  partition::TableId table;
  Since<7> since_7;
  Sweeps purged;
};

// To the leader of the table's clock, which then runs one unless it does already.
struct VacuumIsDue {
  static constexpr std::string_view kName = "erasure.vacuum_is_due";

  partition::TableId table;
};

}  // namespace millrace::erasure
