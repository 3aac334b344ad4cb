// The part of a plan that runs where a table's records are.
#pragma once

#include "lsm/snapshot.h"
#include "query/plan/plan.h"

namespace millrace::query {

struct Fragment {
  // The last operator keeps the top rows by a column of the table, and no NULL there can be among them. So
  // the scan may skip what is worse than the rows found so far.
  struct Race {
    uint32_t column;
    bool descending;
  };

  std::vector<Type> output_types() const;

  partition::TableId table = 0;
  uint32_t table_width = 0;
  bool aside = false;
  lsm::ScanSpec scan;
  std::vector<Type> scan_types;
  std::vector<Op> ops;
  // Whether the operators gather rows that are all in one partition, and so can finish after each.
  bool per_partition = false;
  std::optional<Race> race;
  // The partitions that can have matching records. Only the coordinator uses them.
  std::vector<partition::PartitionId> partitions;
};

// Takes the first operators off a plan whose source is a TableScan, and leaves those that combine the
// fragment's results. A join goes along only if `can_send` says that its right side is at hand and small.
Fragment split_off_fragment(Plan& plan, const std::function<bool(const Join&)>& can_send);

}  // namespace millrace::query
