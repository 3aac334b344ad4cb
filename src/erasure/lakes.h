// What an erasure has to do with the table's lakes (catalog/model/lakes.h).
#pragma once

#include "erasure/context.h"

namespace millrace::erasure {

// To the nodes that may run a table's lakes. It has them write the changes through that restatement now, and
// gives the ids of those that have. With zero it gives those that owe no earlier request anything.
struct FlushLakes {
  static constexpr std::string_view kName = "erasure.flush_lakes";
  using Reply = std::set<uint32_t>;

  partition::TableId table;
  uint32_t restated;
};

// Sends that, and gives the other lakes, each as "publication lake".
Task<std::vector<std::string>> lakes_behind(Context context, FlushLakes request);

// For an erasure of the records before `before`, which the partitions have logged. Retention must be held.
Task<std::vector<std::string>> warnings_of_lakes(Context context, partition::TableId table, Timestamp before);

}  // namespace millrace::erasure
