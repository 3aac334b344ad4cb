#include "erasure/redate.h"

#include "base/finalized.h"
#include "erasure/vacuum.h"

namespace millrace::erasure {

Task<> redate_erasures(Context context, partition::TablePtr table, Timestamp made_at) {
  refuse_before_layout_8("CALL redate_erasures");
  if (table->colocate_with != 0) {
    throw Error(sqlstate::kInvalidParameter,
                R"("{}" is erased with "{}", so call redate_erasures for that table)", table->name,
                context.catalog.state()->name_of(table->colocate_with).value_or(""));
  }
  const Timestamp now = (co_await present_time(context, table->id)).by_clocks;
  if (made_at > now || made_at <= kBeginningOfTime)
    throw Error(sqlstate::kInvalidParameter, "the time of the erasures must be in the past");
  // A dimension takes over its table's receipts, so the table comes first.
  std::vector<partition::TablePtr> tables = colocated_with(*context.catalog.state(), table->id);
  tables.insert(tables.begin(), table);
  for (const partition::TablePtr& each : tables) {
    co_await for_each_index(context.runtime(), each->partitions.size(), kPartitionsAtOnce,
                            [&](partition::PartitionId partition) -> Task<> {
                              co_await send(
                                  context.router,
                                  {each->id, partition, partition::ErasureCommand::Redate{now, made_at}});
                            });
  }
  // Until the old rules are purged, a replica may still hide the rows that they cover.
  co_await vacuum(context, table->id);
}

}  // namespace millrace::erasure
