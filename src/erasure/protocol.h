// What nodes ask each other during a VACUUM.
#pragma once

#include "partition/routing/erasure.h"

namespace millrace::erasure {

// A position in the log of each of some partitions.
using Positions = std::map<std::pair<partition::TableId, partition::PartitionId>, lsm::Position>;
// Where each one's sweep has begun.
using Sweeps = Positions;

// From `erase` to every node, once no new read can show the erased records.
struct NoteErased {
  static constexpr std::string_view kName = "erasure.note_erased";
  using Reply = std::monostate;

  Positions last_rules;  // Of the last rule in each partition that it has reached.
};

// Has a node delete every file that those sweeps have made old. It is repeated until all nodes reply true.
struct Purge {
  static constexpr std::string_view kName = "erasure.purge";
  using Reply = bool;

  uint64_t token;  // Of the VACUUM.
  partition::TableId table;
  Sweeps sweeps;      // Also of the table's roll-ups and dimensions.
  uint32_t restated;  // A restatement that covers the erasures, or zero if the table has no views.
  Since<8> since_8;
  // As in NoteErased, for the partitions that have rules to purge. Without it, any sweep may follow a rule.
  std::optional<Positions> last_rules;
};

// From a node that purges to its own SQL sessions. It ends the cursors that may hold erased rows, and is
// repeated until it replies that no running statement may hold any either.
struct EndReaders {
  static constexpr std::string_view kName = "erasure.end_readers";
  using Reply = bool;

  std::set<partition::TableId> tables;
  Duration began_before;  // An Instant of that node, from its clock's epoch.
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

// The folders in which a node keeps its data from before a recovery. They may have any key, and may be the
// only copy of other records, so only the operator removes them.
struct ListSetAside {
  static constexpr std::string_view kName = "erasure.list_set_aside";
  using Reply = std::vector<std::string>;
};

// A node remembers no purge from before its start, since its disk may have gone back. So it first repeats
// that of any sweep in `purged` which it has not seen through. One that has such a folder is never done.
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
