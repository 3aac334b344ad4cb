#include <set>

#include "backup/archive/lease.h"
#include "backup/archive/manifest.h"
#include "backup/command/commands.h"
#include "catalog/model/incarnation.h"

namespace millrace::backup {
namespace {

// A backup that cannot name its files may need any that is older than its manifest.
Task<> spare_files_of(const Archive& archive, const std::string& backup, std::vector<ObjectInfo>& objects) {
  for (const ObjectInfo& manifest : co_await archive.store.list_all(Archive::key_of(""))) {
    if (manifest.key != Archive::key_of(backup)) continue;
    std::erase_if(objects,
                  [&](const ObjectInfo& object) { return object.modified_at <= manifest.modified_at; });
  }
}

Task<std::vector<ObjectInfo>> find_unneeded(const Archive& archive, const Report& report) {
  std::vector<ObjectInfo> objects = co_await archive.store.list_versions(kDataPrefix);
  std::set<std::string> needed;
  for (const std::string& name : co_await archive.names()) {
    try {
      for (const StoredFile& file : co_await archive.files_of(co_await archive.read_manifest(name))) {
        for (size_t piece = 0; piece < file.pieces(); ++piece) needed.insert(file.key_of(piece));
      }
      continue;
    } catch (const Error& error) {
      if (!is_unreadable(error)) throw;
      report(fmt::format("Files that are older than backup {} stay until you delete {}, since {}", name,
                         Archive::key_of(name), error.message()));
    }
    co_await spare_files_of(archive, name, objects);
  }
  std::erase_if(objects, [&](const ObjectInfo& object) { return needed.contains(object.key); });
  co_return objects;
}

Task<> delete_unneeded(const Archive& archive, Lease& lease, const Report& report) {
  co_await lease.take();
  if (co_await lease.has_living_rival()) {
    report(
        "A backup or a restore is running there, so files that are no longer needed stay until the next "
        "--keep");
    co_return;
  }
  std::set<std::string> distinct;
  uint64_t bytes = 0;
  for (const ObjectInfo& object : co_await find_unneeded(archive, report)) {
    distinct.insert(object.key);
    bytes += object.bytes;
  }
  const std::vector<std::string> keys(distinct.begin(), distinct.end());
  std::optional<Error> refusal;
  // A bucket may lock its newer versions, which must not keep the others there too.
  const auto remove = [&](size_t i) -> Task<> {
    lease.check_unbroken();
    try {
      co_await archive.store.remove_versions(keys[i]);
    } catch (const Error& error) {
      if (!error.is(sqlstate::kStoreRefused)) throw;
      refusal = error;
    }
  };
  co_await lease.while_unbroken(for_each_index(archive.runtime, keys.size(), kCallsAtOnce, remove));
  if (refusal)
    throw Error(refusal->code(), "files that no backup needs are still there, since {}", refusal->message());
  report(fmt::format("Deleted {} that no backup needs", size_as_text(bytes)));
}

// The cluster that took a backup.
struct Origin {
  std::string backup;
  uint64_t cluster = 0;
  catalog::Incarnations incarnations;
};

Task<std::vector<Origin>> read_origins(const Archive& archive, const Report& report) {
  std::vector<Origin> origins;
  for (const std::string& name : co_await archive.names()) {
    try {
      const auto state =
          co_await archive.read<catalog::State>((co_await archive.read_manifest(name)).catalog);
      origins.push_back({name, state.cluster, state.incarnations});
    } catch (const Error& error) {
      if (!is_unreadable(error)) throw;
      report(fmt::format("Backup {} stays, and does not count, since {}", name, error.message()));
    }
  }
  co_return origins;
}

}  // namespace

// A backup stands in only for those of its own incarnation. A cluster that was formed anew may still be
// empty, one that was recovered has lost records, and the nodes that it gave up may go on with others.
Task<> keep_newest(Runtime& runtime, ObjectStore& store, Taken latest, size_t count, Report report) {
  if (!latest.is_whole)
    co_return report("No backup is removed, since only earlier ones have the tables that were left out");
  const Archive archive(runtime, store);
  const std::vector<Origin> origins = co_await read_origins(archive, report);
  const auto taker = std::ranges::find(origins, latest.name, &Origin::backup);
  if (taker == origins.end()) co_return;  // The --keep of a newer one has removed it.
  std::vector<std::string> own;
  for (const auto& [name, cluster, incarnations] : origins) {
    if (cluster == taker->cluster && catalog::is_same(incarnations, taker->incarnations)) {
      own.push_back(name);
    } else if (cluster == taker->cluster && catalog::precedes(incarnations, taker->incarnations)) {
      report(fmt::format("Backup {} stays, since it is from before a recovery", name));
    } else {
      report(fmt::format("Backup {} stays, since it is of another cluster", name));
    }
  }
  own.resize(own.size() - std::min(own.size(), count));
  for (const std::string& name : own) {
    co_await store.remove(Archive::key_of(name));
    report(fmt::format("Removed backup {}", name));
  }
  Lease lease(runtime, store, Lease::Kind::kDelete);
  co_await lease.release_after(delete_unneeded(archive, lease, report));
}

}  // namespace millrace::backup
