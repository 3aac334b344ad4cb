#include "partition/routing/tell_of_write.h"

namespace millrace::partition {

Task<> tell_a_partition(Router& router, TablePtr table, UnheardWrites writes, Instant deadline) {
  constexpr Duration kAnswerWithin = 2s;
  if (writes.empty() || table->valid_from) co_return;  // A dimension has no watermark.
  Runtime& runtime = router.runtime();
  const Future<Result<>> told(runtime);
  const auto attempt = [&](Address node, std::vector<PartitionId> partitions) -> Task<Result<Redirects>> {
    Result<Redirects> left = co_await router.rpc().call(
        std::move(node), TellOfWrites{table->id, std::move(partitions), writes}, kAnswerWithin);
    if (left && left->empty()) told.set({});
    co_return left;
  };
  const auto ask_all = [&]() -> Task<> {
    try {
      const std::vector<PartitionId> missing =
          co_await scatter(router, table->id, table->partition_ids(), deadline - runtime.now(), attempt);
      if (!missing.empty()) throw unreachable(*table, missing);
    } catch (const Error& error) {
      told.set(std::unexpected(error));
    }
  };
  TaskScope asking;
  asking.spawn(ask_all());
  or_throw(co_await told);
}

}  // namespace millrace::partition
