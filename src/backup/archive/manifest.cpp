#include "backup/archive/manifest.h"

#include <absl/time/time.h>

#include <charconv>

namespace millrace::backup {
namespace {

constexpr std::string_view kManifestPrefix = "backups/";
constexpr std::string_view kReservedPrefix = "begun/";

// Names begin with a count, since the clocks of those who take backups may disagree. Zero for any other name.
uint64_t number_of(std::string_view name) {
  uint64_t number = 0;
  std::from_chars(name.begin(), name.end(), number);
  return name.ends_with(kDraftSuffix) ? 0 : number;
}

Task<std::vector<std::string>> names_under(ObjectStore& store, std::string_view prefix) {
  std::vector<std::string> names;
  for (const ObjectInfo& object : co_await store.list_all(std::string(prefix))) {
    if (std::string name = object.key.substr(prefix.size()); number_of(name) > 0)
      names.push_back(std::move(name));
  }
  std::ranges::sort(names, {}, [](std::string_view name) { return std::pair(number_of(name), name); });
  co_return names;
}

}  // namespace

std::string cluster_prefix(uint64_t cluster) { return fmt::format("{}{:016x}/", kDataPrefix, cluster); }

std::string partition_prefix(uint64_t cluster, partition::TableId table, partition::PartitionId partition) {
  return fmt::format("{}{}/{}/", cluster_prefix(cluster), table, partition);
}

std::vector<StoredFile> SavedImage::files() const {
  std::vector<StoredFile> all = components;
  all.insert(all.end(), log.begin(), log.end());
  return all;
}

uint64_t SavedTable::total(uint64_t SavedPartition::* count) const {
  uint64_t sum = 0;
  for (const SavedPartition& partition : partitions) sum += partition.*count;
  return sum;
}

std::string Archive::key_of(std::string_view backup) { return fmt::format("{}{}", kManifestPrefix, backup); }

Task<> Archive::claim() const {
  // Another first backup may be under way. It writes the marker before anything else.
  const std::vector<ObjectInfo> some = co_await store.list("", 2);
  if (co_await store.get(kMarkerKey)) co_return;
  for (const ObjectInfo& object : some) {
    if (object.key.starts_with(kMarkerKey)) continue;
    throw Error(sqlstate::kInvalidParameter,
                "the location is not empty, and holds no backups of 0.5.0 or later: it has {}", object.key);
  }
  co_await store.put(kMarkerKey, Bytes::copy_of("Backups of Millrace. They share the files under data/.\n"));
}

Task<std::vector<std::string>> Archive::names() const { return names_under(store, kManifestPrefix); }

// Two that draw the same number have both begun before either reads the cluster.
Task<std::string> Archive::reserve_name(Timestamp began_at) const {
  uint64_t last = 0;
  for (const std::string_view prefix :
       {kReservedPrefix, kManifestPrefix}) {  // As a name passes through them.
    const std::vector<std::string> taken = co_await names_under(store, prefix);
    if (!taken.empty()) last = std::max(last, number_of(taken.back()));
  }
  const std::string name = fmt::format(
      "{:04}-{}-{:04x}", last + 1,
      absl::FormatTime("%Y%m%dT%H%M%SZ", absl::FromUnixMicros(micros(began_at)), absl::UTCTimeZone()),
      static_cast<uint16_t>(runtime.random()));
  co_await store.put(fmt::format("{}{}", kReservedPrefix, name), {});
  co_return name;
}

Task<> Archive::release_name(std::string name, bool has_manifest) const {
  for (const std::string& reserved : co_await names_under(store, kReservedPrefix)) {
    if (reserved == name || (has_manifest && number_of(reserved) < number_of(name)))
      co_await store.remove(fmt::format("{}{}", kReservedPrefix, reserved));
  }
}

Task<Manifest> Archive::read_manifest(std::string name) const {
  co_return from_archived<Manifest>(co_await read_object(runtime, store, key_of(name)));
}

Task<Contents> Archive::read_contents(Manifest manifest) const {
  Contents contents{co_await read<catalog::State>(manifest.catalog)};
  contents.catalog.reference_tables =
      co_await read<catalog::ByName<catalog::ReferenceTable>>(manifest.reference_tables);
  contents.tables = co_await read<decltype(contents.tables)>(manifest.tables);
  co_return contents;
}

Task<std::vector<StoredFile>> Archive::files_of(Manifest manifest) const {
  std::vector<StoredFile> files{manifest.catalog, manifest.reference_tables, manifest.tables};
  for (const auto& [id, table] : co_await read<decltype(Contents::tables)>(manifest.tables)) {
    co_await for_each_index(runtime, table.partitions.size(), kCallsAtOnce, [&](size_t partition) -> Task<> {
      const StoredFile& file = table.partitions[partition].image;
      const SavedImage image = co_await read<SavedImage>(file);
      files.push_back(file);
      if (const auto& receipts = table.partitions[partition].receipts) files.push_back(*receipts);
      std::ranges::move(image.files(), std::back_inserter(files));
    });
  }
  co_return files;
}

Task<Manifest> Archive::write_contents(Manifest manifest, Contents contents) const {
  manifest.cluster = contents.catalog.cluster;
  Folder folder = co_await Folder::list(runtime, store, cluster_prefix(manifest.cluster) + "catalog/");
  manifest.reference_tables =
      co_await folder.write("reference", to_stored(std::exchange(contents.catalog.reference_tables, {})));
  manifest.catalog = co_await folder.write("catalog", to_stored(contents.catalog));
  manifest.tables = co_await folder.write("tables", to_stored(contents.tables));
  manifest.new_bytes += folder.written_bytes();
  manifest.bytes = manifest.reference_tables.bytes + manifest.catalog.bytes + manifest.tables.bytes;
  for (const auto& [name, table] : contents.catalog.tables) {
    const SavedTable& saved = contents.tables.at(table->id);
    manifest.bytes += saved.total(&SavedPartition::bytes);
    if (!table->rollup) manifest.records += saved.total(&SavedPartition::records);
  }
  co_return manifest;
}

Task<> Archive::write_manifest(std::string name, Manifest manifest) const {
  Buffer contents;
  contents.append(to_stored(manifest).view());
  return store.put(key_of(name), sealed(key_of(name), std::move(contents)));
}

}  // namespace millrace::backup
