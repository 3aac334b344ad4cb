// Reads the rows of partitions' change logs as if they were stored.
#pragma once

#include "lsm/snapshot.h"
#include "partition/routing/change_log.h"
#include "window/scan/widener.h"

namespace millrace::window {

struct LoggedRows {
  // One partition's records of some time, as they join those states.
  struct Stored {
    lsm::Snapshot records;
    TimeRange time;
    partition::Dimensions dimensions;
  };

  // An entry's rows count only within its `extent`, so narrowing that leaves some out.
  std::vector<partition::LoggedChanges> entries;
  std::vector<Type> types;                  // Of the table's columns.
  std::set<partition::TableId> dimensions;  // Those that its readers join. Others' changes are left out.
  // If there are any, it stands for these records instead, but for those that have the `key` of an entry's
  // row.
  std::vector<Stored> stored;
  std::vector<uint32_t> key;
};

// An entry whose `rows` are those that this one removed.
partition::LoggedChanges removals_of(const partition::LoggedChanges& entry);

// Given the entries that add rows and the removals_of() those that remove some, leaves the `rows` of each
// with the difference between the first state and the last. A row that came and went in between is in
// neither. The entries' counts order the changes of a key. The less memory the node has, the more passes that
// takes.
void cancel_out(LoggedRows& added, LoggedRows& removed, const partition::TableDef& table, size_t node_bytes);

// Gives the inputs of the rows within `time`. The widener must outlive it.
std::unique_ptr<lsm::Cursor> scan(std::shared_ptr<const LoggedRows> rows, TimeRange time, uint32_t event_time,
                                  Widener& widener);

}  // namespace millrace::window
