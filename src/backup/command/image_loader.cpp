// Restores a backup's partitions by having their nodes install its files.
#include "backup/archive/lease.h"
#include "backup/command/dispatcher.h"
#include "backup/command/install.h"
#include "backup/command/later_backups.h"
#include "backup/command/loader.h"

namespace millrace::backup {
namespace {

using partition::TableDef;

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
    co_await for_each_index(
        runtime_, saved.partitions.size(), at_once, [&](partition::PartitionId partition) {
          return install_image(session_, table,
                               {table.def->id, partition, saved.partitions[partition],
                                original.rollup ? std::optional(kept) : std::nullopt, table.dimensions,
                                later_.erasures_in(original, partition)},
                               std::bind_front(&Dispatcher::call<RestorePartition>, &dispatcher_));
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
