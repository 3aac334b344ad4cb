// Restores a backup's partitions by having their nodes install its files.
#include "backup/archive/lease.h"
#include "backup/command/dispatcher.h"
#include "backup/command/later_backups.h"
#include "backup/command/loader.h"

namespace millrace::backup {
namespace {

using partition::TableDef;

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

class ImageLoader final : public Loader {
 public:
  ImageLoader(const Session& session, const Place& place, const std::string& backup, const Contents& contents,
              const LaterBackups& later)
      : session_(session),
        runtime_(session.runtime()),
        contents_(contents),
        later_(later),
        dispatcher_(session, place, Archive::key_of(backup)) {}

  Task<uint64_t> load_records(const TableDef& original, NewTable& table, TimeRange kept) override {
    if (kept.begin >= kept.end) co_return 0;
    const SavedTable& saved = contents_.tables.at(original.id);
    const size_t at_once = kPartitionsPerNode * (co_await session_.state()).nodes.size();
    co_await for_each_index(runtime_, saved.partitions.size(), at_once,
                            [&](partition::PartitionId partition) {
                              return load(table, {table.def->id, partition, saved.partitions[partition],
                                                  original.rollup ? std::optional(kept) : std::nullopt,
                                                  table.dimensions, later_.erasures_in(original, partition)});
                            });
    co_return saved.total(&SavedPartition::records);
  }

  // They came with the records.
  Task<uint64_t> load_aside(const TableDef& original, NewTable& /*table*/) override {
    co_return contents_.tables.at(original.id).total(&SavedPartition::set_aside);
  }

  // Its table's clock had not heard of it yet.
  Task<bool> has_saved_windows(const TableDef& /*original*/, TimeRange /*ends*/) override { co_return false; }

  bool erases_from(const TableDef& original) const override { return later_.erase_from(original.id); }

 private:
  // One replica fetches the image, and the others copy it from there.
  Task<> load(NewTable& table, RestorePartition request) {
    const Duration patience = kPatience + std::chrono::seconds(request.saved.bytes / kBytesPerSecondMin);
    Instant deadline = runtime_.now() + patience;
    Instant had_hope_at = runtime_.now();
    for (;; co_await sleep(runtime_, kPollInterval)) {
      const Progress progress = co_await check(table.def, request.partition);
      if (progress.restored > 0 || progress.willing || progress.answering < progress.replicas)
        had_hope_at = runtime_.now();
      if (2 * progress.restored > progress.replicas) {
        deadline = std::min(deadline, runtime_.now() + kStragglerPatience);
        if (progress.restored == progress.answering || runtime_.now() > deadline) co_return;
      } else if (runtime_.now() > std::min(deadline, had_hope_at + kStuckPatience)) {
        throw Error(sqlstate::kUnavailable,
                    "only {} of the {} replicas of partition {} of {} have taken it; run the restore again",
                    progress.restored, progress.replicas, request.partition, table.def->name);
      } else if (progress.restored == 0 && progress.willing) {
        const Instant asked_at = runtime_.now();
        const auto done = co_await dispatcher_.call(*progress.willing, request);
        deadline += runtime_.now() - asked_at;  // The store may be as slow as it likes.
        had_hope_at = runtime_.now();
        if (!done && !done.error().is(sqlstate::kUnavailable))
          throw Error(done.error().code(), "{} (table {}, on node {})", done.error().message(),
                      table.def->name, *progress.willing);
      }
      co_await table.follow_moves();
    }
  }

  Task<Progress> check(partition::TablePtr table, partition::PartitionId partition) {
    Progress progress;
    for (const Address& node : table->replicas(partition)) {
      ++progress.replicas;
      if (session_.rpc.suspects(node)) continue;
      const auto reply = co_await session_.rpc.call(node, CheckRestored{table->id, partition}, kCheckTimeout);
      if (!reply && reply.error().is(sqlstate::kUnavailable)) continue;
      ++progress.answering;
      progress.restored += or_throw(reply).is_restored ? 1 : 0;
      if (reply->can_restore && !progress.willing) progress.willing = node;
    }
    co_return progress;
  }

  const Session& session_;
  Runtime& runtime_;
  const Contents& contents_;
  const LaterBackups& later_;
  Dispatcher dispatcher_;
};

Task<> restore_named(const Session& session, const Place& place, Lease& lease, RestoreOptions options) {
  bool has_lease = true;
  try {
    co_await lease.take();
  } catch (const Error& error) {
    has_lease = false;  // The location may be read-only.
    session.report(fmt::format(
        "The restore fails if a --keep removes this backup meanwhile, since it can leave no lease: {}",
        error.message()));
  }
  if (has_lease) co_await lease.await_rivals();
  const Archive archive(session.runtime(), place.store);
  const Contents contents = co_await archive.read_contents(co_await archive.read_manifest(options.backup));
  if (const uint32_t layout = (co_await session.state()).layout; contents.catalog.layout > layout) {
    throw Error(sqlstate::kUnsupported,
                "the backup has layout {}, and the cluster {}; finalize its upgrade first",
                contents.catalog.layout, layout);
  }
  session.report(fmt::format("Restoring backup {}", options.backup));
  Contents wanted = narrowed(contents, options, session.report);
  LaterBackups later(contents);
  co_await later.read(session, &archive, options.backup, wanted.catalog);
  ImageLoader loader(session, place, options.backup, contents, later);
  co_await restore_contents(session, std::move(wanted), loader);
}

}  // namespace

Task<> restore(Session session, Place place, RestoreOptions options) {
  const Archive archive(session.runtime(), place.store);
  const std::vector<std::string> names = co_await archive.names();
  if (names.empty()) throw Error(sqlstate::kInvalidParameter, "the location holds no finished backup");
  if (options.backup.empty()) options.backup = names.back();
  if (std::ranges::count(names, options.backup) == 0) {
    throw Error(sqlstate::kInvalidParameter,
                "the location has no backup \"{}\"; `millrace backup --list` names them", options.backup);
  }
  Lease lease(session.runtime(), place.store, Lease::Kind::kUse);
  co_await lease.release_after(restore_named(session, place, lease, options));
}

}  // namespace millrace::backup
