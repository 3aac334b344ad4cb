// Keeps erased rows from the subscribers that are behind.
#pragma once

#include "partition/table/table.h"

namespace millrace::window {

// From a node that purges to itself. It replies once each older subscriber to the table's views has been
// given that restatement, or has been ended.
struct PurgeSubscribers {
  static constexpr std::string_view kName = "window.purge_subscribers";
  // A subscriber that keeps reading has this long to catch up. A large window may wait half of it.
  static constexpr Duration kPatience = 1min;
  using Reply = std::monostate;

  partition::TableId table = 0;
  uint32_t restated = 0;  // It covers the erasures.
  Duration began_before;  // An Instant of that node, from its clock's epoch.
};

}  // namespace millrace::window
