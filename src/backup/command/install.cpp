#include "backup/command/install.h"

namespace millrace::backup {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kCheckTimeout = 5s;
// For a majority of a partition's replicas to have it, beyond the time that copying takes at the lowest rate.
constexpr Duration kPatience = 5min;
constexpr uint64_t kBytesPerSecondMin = 1 << 20;
// For the others. They catch up by themselves, but a cluster is healthier if a restore does not outrun them.
constexpr Duration kStragglerPatience = 10s;
// For a partition whose replicas all answer, but neither have the image nor can take it. The only one that
// had it may have lost its disk.
constexpr Duration kStuckPatience = 30s;

struct Progress {
  size_t replicas = 0;
  size_t answering = 0;
  size_t restored = 0;
  std::optional<Address> willing;
};

Task<Progress> check(const Session& session, partition::TablePtr table, partition::PartitionId partition) {
  Progress progress;
  for (const Address& node : table->replicas(partition)) {
    ++progress.replicas;
    if (session.rpc.suspects(node)) continue;
    const auto reply = co_await session.rpc.call(node, CheckRestored{table->id, partition}, kCheckTimeout);
    if (!reply && reply.error().is(sqlstate::kUnavailable)) continue;
    ++progress.answering;
    progress.restored += or_throw(reply).is_restored ? 1 : 0;
    if (reply->can_restore && !progress.willing) progress.willing = node;
  }
  co_return progress;
}

}  // namespace

Task<> install_image(const Session& session, NewTable& table, RestorePartition request, AskToRestore ask) {
  Runtime& runtime = session.runtime();
  const Duration patience = kPatience + std::chrono::seconds(request.saved.bytes / kBytesPerSecondMin);
  Instant deadline = runtime.now() + patience;
  Instant had_hope_at = runtime.now();
  for (;; co_await sleep(runtime, kPollInterval)) {
    const Progress progress = co_await check(session, table.def, request.partition);
    if (progress.restored > 0 || progress.willing || progress.answering < progress.replicas)
      had_hope_at = runtime.now();
    if (2 * progress.restored > progress.replicas) {
      deadline = std::min(deadline, runtime.now() + kStragglerPatience);
      if (progress.restored == progress.answering || runtime.now() > deadline) co_return;
    } else if (runtime.now() > had_hope_at + kStuckPatience) {
      throw Error(sqlstate::kChangedMeanwhile, "lost disks have left partition {} of {} unable to go on",
                  request.partition, table.def->name);
    } else if (runtime.now() > deadline) {
      throw Error(sqlstate::kUnavailable,
                  "only {} of the {} replicas of partition {} of {} have taken it; run the restore again",
                  progress.restored, progress.replicas, request.partition, table.def->name);
    } else if (progress.restored == 0 && progress.willing) {
      const Instant asked_at = runtime.now();
      const auto done = co_await ask(*progress.willing, request);
      deadline += runtime.now() - asked_at;  // The store may be as slow as it likes.
      had_hope_at = runtime.now();
      if (!done && !done.error().is(sqlstate::kUnavailable))
        throw Error(done.error().code(), "{} (table {}, on node {})", done.error().message(), table.def->name,
                    *progress.willing);
    }
    co_await table.follow_moves();
  }
}

}  // namespace millrace::backup
