// Reads the rows of partitions' change logs as if they were stored.
#pragma once

#include "lsm/snapshot.h"
#include "partition/routing/change_log.h"

namespace millrace::window {

struct LoggedRows {
  std::vector<partition::LoggedChanges> entries;
  std::vector<Type> types;  // Of the table's columns.
};

// Given the entries that add rows and those that remove some, leaves the `rows` of each with the difference
// between the first state and the last. A row that came and went in between is in neither.
void cancel_out(LoggedRows& added, LoggedRows& removed, std::span<const uint32_t> key);

// Of `spec` it follows the time and the columns.
std::unique_ptr<lsm::Cursor> scan(std::shared_ptr<const LoggedRows> rows, const lsm::ScanSpec& spec,
                                  uint32_t event_time);

}  // namespace millrace::window
