// Reading records by their keys, from any node.
#pragma once

#include "lsm/tree.h"
#include "partition/routing/router.h"

namespace millrace::partition {

struct FoundRecords {
  Batch records;
  Batch unanswered;  // Keys to ask for again, since an answer holds only a few megabytes.
};

struct FindRecords {
  struct Reply {
    std::vector<FoundRecords> found;
    Redirects redirected;
  };

  static constexpr std::string_view kName = "partition.find_records";

  TableId table;
  std::map<PartitionId, Batch> keys;  // As records, with NULL in the other columns.
};

// The stored records that have the keys of `rows`, in no order. They count every change that was acknowledged
// before the call. Throws kUnavailable if a partition does not answer within `patience`.
Task<Batch> find_records(Router& router, TablePtr table, Batch rows, Duration patience);

// A leader's part of that. What it finds may not be committed yet. It calls `leads` after each wait, and
// gives nothing once that is false.
Task<std::optional<FoundRecords>> find_in_tree(Runtime& runtime, lsm::Tree& tree, Batch keys,
                                               std::function<bool()> leads);

}  // namespace millrace::partition
