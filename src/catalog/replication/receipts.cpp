#include "catalog/replication/receipts.h"

#include "base/finalized.h"
#include "base/unexpected.h"
#include "catalog/model/dropped_receipts.h"
#include "partition/routing/erasure.h"

namespace millrace::catalog {
namespace {

using partition::ErasureCommand;

constexpr Duration kConfirmPatience = kReceiptsPatience + 3s;  // A drop, and a failover.
constexpr Duration kRetryPause = 50ms;

void check_exists(bool exists) {
  if (exists) return;
  throw Error(sqlstate::kUndefinedTable,
              "the table was dropped meanwhile, so erase the keys again if it is ever restored");
}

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
      Batch receipts = (co_await send(router, read, kReceiptsPatience)).receipts;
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
  const Timer timer =
      router.runtime().after(kReceiptsPatience, [ended] { ended.set(); });  // A disk may hang.
  co_await ended;
  all.is_complete &= unanswered == 0;
  co_return all;
}

std::vector<partition::TablePtr> dropped_with_receipts(const State& state, const Change& change) {
  std::vector<partition::TablePtr> tables;
  // A restore's own drops come alone, and are of tables that have taken no erasure.
  if (!std::holds_alternative<Together>(change)) return tables;
  for (const DropTable* drop : steps_of_kind<DropTable>(change)) {
    if (partition::TablePtr table = find(state.tables, drop->id); table && keeps_receipts(*table))
      tables.push_back(std::move(table));
  }
  return tables;
}

Task<> add_receipts(partition::Router& router, std::shared_ptr<const State> state, Change& change) {
  const std::vector<partition::TablePtr> tables = dropped_with_receipts(*state, change);
  if (tables.empty()) co_return;
  std::map<partition::TableId, TableReceipts> all;
  co_await for_each_index(router.runtime(), tables.size(), tables.size(), [&](size_t i) -> Task<> {
    all.emplace(tables[i]->id, co_await collect_receipts(router, tables[i]));
  });
  for (size_t room = kDroppedReceiptsMax; Step& step : std::get<Together>(change).steps) {
    auto* drop = std::get_if<DropTable>(&step);
    if (drop != nullptr && all.contains(drop->id)) drop->receipts = fitted(all.at(drop->id), room);
  }
}

Task<> confirm_receipts(Rpc& rpc, Service& catalog, partition::TableId table) {
  constexpr int kSilencesMax = 4;  // A leader that has just been elected may have missed the question.
  int silences = 0;
  Runtime& runtime = rpc.runtime();
  for (const Instant deadline = runtime.now() + kConfirmPatience; runtime.now() < deadline;
       co_await sleep(runtime, kRetryPause)) {
    for (const std::shared_ptr<const State> state = catalog.state(); const Address& keeper : state->keepers) {
      if (!rpc.can_reach(keeper)) continue;
      const Result<bool> exists = co_await rpc.call(keeper, AwaitDrops{table}, kConfirmPatience);
      if (exists) co_return check_exists(*exists);
    }
    const Result<> synced =
        co_await catalog.sync();  // That finds a way to a leader which this node cannot reach.
    if (synced && !has_layout_8() && ++silences == kSilencesMax) {
      throw Error(
          sqlstate::kUnavailable,
          "the catalog's leader runs 0.5.1, which cannot tell an erasure that its table is being dropped: "
          "upgrade that node first");
    }
  }
  throw Error(sqlstate::kUnavailable, "the catalog has no majority");
}

}  // namespace millrace::catalog
