// Reads the rows of partitions' change logs as if they were stored.
#pragma once

#include "lsm/snapshot.h"
#include "partition/routing/change_log.h"

namespace millrace::window {

struct LoggedRows {
  std::vector<partition::LoggedChanges> entries;
  std::vector<Type> types;  // Of the table's columns.
};

// Of `spec` it follows the time and the columns.
std::unique_ptr<lsm::Cursor> scan(std::shared_ptr<const LoggedRows> rows, const lsm::ScanSpec& spec,
                                  uint32_t event_time);

}  // namespace millrace::window
