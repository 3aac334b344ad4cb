// Collects the receipts of a table's erasures from its partitions.
#pragma once

#include "catalog/service.h"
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

// For the catalog's leader, which collects a dropped table's receipts. It replies once the drops of the table
// that it has begun have ended, and says whether the table is still there.
struct AwaitDrops {
  static constexpr std::string_view kName = "catalog.await_drops";
  using Reply = bool;

  partition::TableId table = 0;
};

// How long collect_receipts() waits for a partition.
inline constexpr Duration kReceiptsPatience = 5s;

// It waits out a failover. If a partition has not answered by then, the result says that it is incomplete.
Task<TableReceipts> collect_receipts(partition::Router& router, partition::TablePtr table);

// The tables whose receipts the change must keep.
std::vector<partition::TablePtr> dropped_with_receipts(const State& state, const Change& change);

// Fills in each DropTable::receipts.
Task<> add_receipts(partition::Router& router, std::shared_ptr<const State> state, Change& change);

// Returns once any drop of the table is sure to keep the receipts that its partitions have now. Throws
// kUndefinedTable if it has been dropped already, and kUnavailable if the catalog has no majority, or a
// leader of 0.5.1.
Task<> confirm_receipts(Rpc& rpc, Service& catalog, partition::TableId table);

}  // namespace millrace::catalog
