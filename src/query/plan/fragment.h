// The part of a plan that runs where a table's records are.
#pragma once

#include "lsm/snapshot.h"
#include "query/plan/key_list.h"
#include "query/plan/plan.h"

namespace millrace::query {

struct Fragment {
  // The last operator keeps the top rows by a column of the table, and no NULL there can be among them. So
  // the scan may skip what is worse than the rows found so far.
  struct Race {
    uint32_t column;
    bool descending;
  };

  // The results go to an operator that gathers them by key, so large ones can be divided among the nodes.
  struct Shuffle {
    Op gatherer;
    uint32_t shards = 1;
    uint64_t answer_bytes_max = 0;  // A leader that has more divides it.
  };

  std::vector<Type> output_types() const;
  bool has_partners() const;  // See Join::partner.
  // Whether a lookup needs the partitions' own dimensions.
  bool joins_colocated() const;

  partition::TableId table = 0;
  uint32_t table_width = 0;
  bool aside = false;
  lsm::ScanSpec scan;
  std::vector<Type> scan_types;
  std::optional<KeyList> sought;  // A hint, as the scan's bounds are. The scan has its columns.
  std::vector<Op> ops;
  // Whether the operators gather rows that are all in one partition, and so can finish after each.
  bool per_partition = false;
  std::optional<Race> race;
  std::optional<Shuffle> shuffle;
  // The partitions that can have matching records. Only the coordinator uses them.
  std::vector<partition::PartitionId> partitions;
};

// Takes the first operators off a plan whose source is a TableScan, and leaves those that combine the
// fragment's results. A join goes along unless its right side is in pages.
Fragment split_off_fragment(Plan& plan);

// The place of the operator, if any, that keeps only the latest row of each key that the fragment seeks.
std::optional<size_t> op_that_keeps_latest(const Fragment& fragment, const partition::TablePtr& table);

// After that, if the fragment has a shuffle: takes off the operators that can run on each shard by itself.
std::vector<Op> split_off_shard_ops(Plan& plan);

// All of `right` as a fragment, if the join at that place in `plan` only ever pairs rows of partitions with
// the same number. Both plans have been optimized.
std::optional<Fragment> partner_for(const Plan& plan, size_t join_at, const Plan& right);

}  // namespace millrace::query
