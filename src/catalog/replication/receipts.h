// Collects the receipts of a table's erasures from its partitions.
#pragma once

#include "catalog/model/change.h"
#include "partition/routing/router.h"

namespace millrace::catalog {

// From layout 7 on.
struct CollectReceipts {
  static constexpr std::string_view kName = "catalog.collect_receipts";
  using Reply = TableReceipts;

  partition::TableId table = 0;

  Permission permission() const { return {Right::kAdmin}; }
};

// It waits out a failover, and then does without the partitions that have not answered.
Task<TableReceipts> collect_receipts(partition::Router& router, partition::TablePtr table);

// Throws if `table` is being restored, and the cluster may know of erasures in it.
void check_needs_no_receipts(const State& state, const partition::TableDef& table);

// Fills in each DropTable::receipts.
Task<> add_receipts(partition::Router& router, std::shared_ptr<const State> state, Change& change);

}  // namespace millrace::catalog
