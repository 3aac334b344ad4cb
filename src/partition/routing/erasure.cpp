#include "partition/routing/erasure.h"

#include "base/spill_space.h"

namespace millrace::partition {

Task<ErasureCommand::Answer> send(Router& router, ErasureCommand command, Duration patience) {
  // A node that fails is noticed by its silence, long before this.
  constexpr Duration kAnswerTimeMax = 1h;
  std::optional<ErasureCommand::Answer> answer;
  try {
    answer = co_await ask_role(router, command.table, command.partition, patience, kAnswerTimeMax,
                               [&] { return command; });
  } catch (const Error& error) {
    if (!error.is(SpillSpace::kDiskFull)) throw;
    throw Error(sqlstate::kUnavailable, "{}", error.message());
  }
  if (!answer) throw unreachable(*router.table(command.table), std::array{command.partition});
  co_return std::move(*answer);
}

}  // namespace millrace::partition
