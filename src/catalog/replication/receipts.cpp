#include "catalog/replication/receipts.h"

#include "base/unexpected.h"
#include "catalog/model/dropped_receipts.h"
#include "partition/routing/erasure.h"

namespace millrace::catalog {
namespace {

using partition::ErasureCommand;

constexpr Duration kPatience = 5s;

}  // namespace

Task<TableReceipts> collect_receipts(partition::Router& router, partition::TablePtr table) {
  TableReceipts all{table->id, table->name, table->erasure_secret, table->beside};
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

void check_needs_no_receipts(const State& state, const partition::TableDef& table) {
  if (!table.is_restoring || table.rollup || table.valid_from || state.layout < 7) return;
  const auto is_same = [&](const auto& other) {
    return other->erasure_secret == table.erasure_secret || other->name == table.name;
  };
  if (std::ranges::none_of(state.dropped_receipts, is_same) &&
      std::ranges::none_of(std::views::values(state.tables), [&](const partition::TablePtr& other) {
        return !other->is_restoring && is_same(other);
      }))
    return;
  throw Error(
      sqlstate::kUnsupported,
      "this command would bring back what was erased from \"{}\"; use the `restore` of the nodes' release",
      table.name);
}

Task<> add_receipts(partition::Router& router, std::shared_ptr<const State> state, Change& change) {
  // A restore's own drops come alone, and are of tables that have taken no erasure.
  auto* together = std::get_if<Together>(&change);
  if (together == nullptr) co_return;
  for (size_t room = kDroppedReceiptsMax; Step& step : together->steps) {
    auto* drop = std::get_if<DropTable>(&step);
    const partition::TablePtr table = drop != nullptr ? find(state->tables, drop->id) : nullptr;
    if (table && !table->rollup && !table->valid_from && !table->is_restoring)
      drop->receipts = fitted(co_await collect_receipts(router, table), room);
  }
}

}  // namespace millrace::catalog
