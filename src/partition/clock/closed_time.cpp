#include "partition/clock/closed_time.h"

#include "partition/clock/client.h"

namespace millrace::partition {

Task<Timestamp> closed_before(Router& router, std::vector<TablePtr> tables) {
  Timestamp before = kBeginningOfTime;
  for (const TablePtr& table : tables) {
    const TableOptions& options = table->options;
    before = std::max(before, options.frozen_before.value_or(kBeginningOfTime));
    if (!options.allowed_lateness) continue;
    const Timestamp seal = (co_await read_clock(router, table->id)).marks.seal();
    if (seal > kBeginningOfTime) before = std::max(before, seal - *options.allowed_lateness);
  }
  co_return before;
}

}  // namespace millrace::partition
