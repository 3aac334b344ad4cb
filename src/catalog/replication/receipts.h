// Collects the receipts of a table's erasures from its partitions.
#pragma once

#include "catalog/model/change.h"
#include "partition/routing/router.h"

namespace millrace::catalog {

// Whether keys can be erased from it. Colocated dimensions and saved windows go by their table's receipts.
bool keeps_receipts(const partition::TableDef& table);

struct CollectReceipts {
  static constexpr std::string_view kName = "catalog.collect_receipts";
  using Reply = TableReceipts;

  partition::TableId table = 0;

  Permission permission() const { return {Right::kAdmin}; }
};

// It waits out a failover. If a partition has not answered by then, the result says that it is incomplete.
Task<TableReceipts> collect_receipts(partition::Router& router, partition::TablePtr table);

// Fills in each DropTable::receipts.
Task<> add_receipts(partition::Router& router, std::shared_ptr<const State> state, Change& change);

}  // namespace millrace::catalog
