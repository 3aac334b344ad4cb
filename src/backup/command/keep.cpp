#include <set>

#include "backup/archive/lease.h"
#include "backup/archive/manifest.h"
#include "backup/command/commands.h"

namespace millrace::backup {
namespace {

Task<> delete_unneeded(const Archive& archive, Lease& lease, const Report& report) {
  co_await lease.take();
  if (co_await lease.has_living_rival()) {
    report(
        "A backup or a restore is running there, so files that are no longer needed stay until the next "
        "--keep");
    co_return;
  }
  std::vector<ObjectInfo> objects = co_await archive.store.list_all(kDataPrefix);
  std::set<std::string> needed;
  for (const std::string& name : co_await archive.names()) {
    for (const StoredFile& file : co_await archive.files_of(co_await archive.read_manifest(name))) {
      for (size_t piece = 0; piece < file.pieces(); ++piece) needed.insert(file.key_of(piece));
    }
  }
  std::erase_if(objects, [&](const ObjectInfo& object) { return needed.contains(object.key); });
  uint64_t bytes = 0;
  co_await lease.while_unbroken(for_each_index(archive.runtime, objects.size(), kCallsAtOnce, [&](size_t i) {
    lease.check_unbroken();
    bytes += objects[i].bytes;
    return archive.store.remove(objects[i].key);
  }));
  report(fmt::format("Deleted {} that no backup needs", size_as_text(bytes)));
}

}  // namespace

Task<> keep_newest(Runtime& runtime, ObjectStore& store, std::string latest, size_t count, Report report) {
  const Archive archive(runtime, store);
  // Or a cluster that was formed anew, and is still empty, would displace the backups that it is to be given.
  const uint64_t cluster = (co_await archive.read_manifest(latest)).cluster;
  std::vector<std::string> own;
  for (const std::string& name : co_await archive.names()) {
    if ((co_await archive.read_manifest(name)).cluster == cluster) {
      own.push_back(name);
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
