// Restores a backup's partitions by having their nodes install its files.
#include "backup/archive/lease.h"
#include "backup/command/dispatcher.h"
#include "backup/command/install.h"
#include "backup/command/later_backups.h"
#include "backup/command/loader.h"
#include "catalog/model/names.h"

namespace millrace::backup {
namespace {

using partition::TableDef;

constexpr int kStartsMax = 3;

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
    const AskToRestore ask = [this](Address node, RestorePartition request) {
      return dispatcher_.call(std::move(node), std::move(request));
    };
    co_await for_each_index(
        runtime_, saved.partitions.size(), at_once, [&](partition::PartitionId partition) {
          return install_image(session_, table,
                               {table.def->id, partition, saved.partitions[partition],
                                original.rollup ? std::optional(kept) : std::nullopt, table.dimensions,
                                later_.erasures_in(original, partition)},
                               ask);
        });
    co_return saved.total(&SavedPartition::records);
  }

  // They came with the records.
  Task<uint64_t> load_aside(const TableDef& original, NewTable& /*table*/) override {
    co_return contents_.tables.at(original.id).total(&SavedPartition::set_aside);
  }

  // Its table's clock had not heard of it yet.
  Task<bool> has_saved_windows(const TableDef& /*original*/, TimeRange /*ends*/) override { co_return false; }

 private:
  const Session& session_;
  Runtime& runtime_;
  const Contents& contents_;
  const LaterBackups& later_;
  Dispatcher dispatcher_;
};

Task<std::vector<std::string>> finished_backups(const Archive& archive) {
  std::vector<std::string> names = co_await archive.names();
  if (names.empty()) throw Error(sqlstate::kInvalidParameter, "the location holds no finished backup");
  co_return names;
}

Task<> protect_backups(Lease& lease, const Report& report) {
  try {
    co_await lease.take();
  } catch (const Error& error) {
    // The location may be read-only.
    co_return report(
        fmt::format("A --keep can remove this backup meanwhile, since the restore can leave no lease: {}",
                    error.message()));
  }
  co_await lease.await_rivals();
}

// The newest, unless that lacks what an interrupted restore has left: a backup leaves such tables out.
Task<std::string> default_backup(const Session& session, const Archive& archive,
                                 const RestoreOptions& options) {
  std::vector<std::string> unfinished;
  const catalog::State present = co_await session.state();
  for (const auto& [name, table] : present.tables) {
    if (!table->is_restoring) continue;
    if (options.table.empty()) unfinished.push_back(name);
    if (name == key_named(present, options.new_name.empty() ? options.table : options.new_name))
      unfinished.push_back(options.table);
  }
  const std::vector<std::string> names = co_await finished_backups(archive);
  if (unfinished.empty()) co_return names.back();
  for (const std::string& name : std::views::reverse(names)) {
    try {
      const auto saved =
          co_await archive.read<catalog::State>((co_await archive.read_manifest(name)).catalog);
      if (std::ranges::any_of(unfinished, [&](const std::string& table) {
            return saved.has_relation(key_named(saved, table)) ||
                   saved.has_relation(parse_name(present, table).text());
          }))
        co_return name;
    } catch (const Error& error) {
      if (!is_unreadable(error)) throw;
      throw Error(error.code(), "{}; name the backup to restore with --backup", error.message());
    }
  }
  co_return names.back();
}

Task<> restore_named(const Session& session, const Place& place, const RestoreOptions& options) {
  const Archive archive(session.runtime(), place.store);
  const Contents contents = co_await archive.read_contents(co_await archive.read_manifest(options.backup));
  const uint32_t layout = (co_await session.state()).layout;
  if (contents.catalog.layout > layout) {
    throw Error(sqlstate::kUnsupported,
                "the backup has layout {}, and the cluster {}; finalize its upgrade first",
                contents.catalog.layout, layout);
  }
  session.report(fmt::format("Restoring backup {}", options.backup));
  Contents wanted = narrowed(contents, options, session, layout);
  LaterBackups later(contents);
  co_await later.read(session, &archive, options, wanted.catalog);
  ImageLoader loader(session, place, options.backup, contents, later);
  co_await restore_contents(session, std::move(wanted), loader);
}

// A try that fails has dropped its tables, so the next one gets new partitions.
Task<> try_until_whole(const Session& session, const Place& place, Lease& lease, RestoreOptions options) {
  co_await protect_backups(lease, session.report);
  const Archive archive(session.runtime(), place.store);
  const bool is_named = !options.backup.empty();
  for (int starts = 1;; ++starts) {
    if (!is_named) options.backup = co_await default_backup(session, archive, options);
    std::optional<Error> failure;
    try {
      co_return co_await restore_named(session, place, options);
    } catch (const Error& error) {
      failure = error;
    }
    if (failure->is(sqlstate::kBadObject) &&
        std::ranges::count(co_await archive.names(), options.backup) == 0) {
      failure = Error(is_named ? sqlstate::kBadObject : sqlstate::kChangedMeanwhile,
                      "backup {} has been removed", options.backup);
    }
    if (!failure->is(sqlstate::kChangedMeanwhile)) throw Error(*failure);
    if (starts == kStartsMax)
      throw Error(sqlstate::kCancelled, "{}, and the restore has begun {} times", failure->message(), starts);
    session.report(fmt::format("The restore starts over, since {}", failure->message()));
  }
}

}  // namespace

Task<> restore(Session session, Place place, RestoreOptions options) {
  const Archive archive(session.runtime(), place.store);
  const std::vector<std::string> names = co_await finished_backups(archive);
  if (!options.backup.empty() && std::ranges::count(names, options.backup) == 0) {
    throw Error(sqlstate::kInvalidParameter,
                "the location has no backup \"{}\"; `millrace backup --list` names them", options.backup);
  }
  Lease lease(session.runtime(), place.store, Lease::Kind::kUse);
  co_await lease.release_after(try_until_whole(session, place, lease, options));
}

}  // namespace millrace::backup
