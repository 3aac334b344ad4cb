#include "catalog/replication/receipts.h"

#include "base/unexpected.h"
#include "catalog/model/dropped_receipts.h"
#include "partition/routing/erasure.h"

namespace millrace::catalog {
namespace {

using partition::ErasureCommand;

constexpr Duration kPatience = 5s;

}  // namespace

bool keeps_receipts(const partition::TableDef& table) {
  return !table.rollup && table.colocate_with == 0 && !table.is_restoring;
}

Task<TableReceipts> collect_receipts(partition::Router& router, partition::TablePtr table) {
  TableReceipts all{.table = table->id,
                    .name = table->name,
                    .erasure_secret = table->erasure_secret,
                    .ancestry = table->ancestry};
  size_t unanswered = table->partitions.size();
  const Future<> ended(router.runtime());
  const auto ask = [&](partition::PartitionId partition) -> Task<> {
    try {
      const ErasureCommand read{table->id, partition, ErasureCommand::Read{ErasureCommand::Read::kAll}};
      Batch receipts = (co_await send(router, read, kPatience)).receipts;
      if (receipts.rows > 0) all.by_partition[partition] = std::move(receipts);
    } catch (const Error& error) {
      note_if_unexpected(router.runtime().metrics(), error,
                         {sqlstate::kUndefinedTable, sqlstate::kUnavailable});
      all.is_complete = false;
    }
    if (--unanswered == 0) ended.set();
  };
  TaskScope asking;
  for (const partition::PartitionId partition : table->partition_ids()) asking.spawn(ask(partition));
  const Timer timer = router.runtime().after(kPatience, [ended] { ended.set(); });  // A disk may hang.
  co_await ended;
  all.is_complete &= unanswered == 0;
  co_return all;
}

Task<> add_receipts(partition::Router& router, std::shared_ptr<const State> state, Change& change) {
  // A restore's own drops come alone, and are of tables that have taken no erasure.
  auto* together = std::get_if<Together>(&change);
  if (together == nullptr) co_return;
  for (size_t room = kDroppedReceiptsMax; Step& step : together->steps) {
    auto* drop = std::get_if<DropTable>(&step);
    const partition::TablePtr table = drop != nullptr ? find(state->tables, drop->id) : nullptr;
    if (table && keeps_receipts(*table))
      drop->receipts = fitted(co_await collect_receipts(router, table), room);
  }
}

}  // namespace millrace::catalog
