// What a backup says about itself. See docs/internals/formats/backup.md.
#pragma once

#include "backup/archive/files.h"
#include "catalog/model/state.h"
#include "partition/clock/reading.h"
#include "partition/replica/image.h"

namespace millrace::backup {

inline constexpr const char* kMarkerKey = "millrace-backups";
inline constexpr const char* kDataPrefix = "data/";

std::string cluster_prefix(uint64_t cluster);
std::string partition_prefix(uint64_t cluster, partition::TableId table, partition::PartitionId partition);

// A partition::Image's rows. It is a file of its own, which backups share for as long as the rows are the
// same.
struct SavedImage {
  Bytes meta;  // As in consensus::Snapshot.
  std::vector<StoredFile> components;
  std::vector<StoredFile> log;  // Each has partition::LogEntries: those that change rows.
  lsm::Position position = 0;

  std::vector<StoredFile> files() const;
};

struct SavedPartition {
  StoredFile image;
  std::optional<partition::EntryDigest> last_change;
  partition::PartitionState header;
  uint64_t records = 0;
  uint64_t set_aside = 0;
  uint64_t bytes = 0;
  std::optional<StoredFile> receipts;  // A Batch, as in lsm/rows/receipts.h. Earlier backups need it too.
};

struct SavedTable {
  std::optional<Timestamp> watermark;  // One that every partition had logged before it was read.
  bool sealing = false;
  Timestamp cutoff = kBeginningOfTime;  // Some partitions lack the records before this.
  std::vector<std::string> open_feeds;
  std::vector<partition::Absence> absences;
  partition::ChangeHistory changes;
  // See partition::ClockRecord::dropped_size. A restore adds it to the retention.
  Duration kept_for_dropped_view{};
  std::map<partition::TableId, Timestamp> saved_from;  // RollupMark::from, by the table of the saved windows.
  // While these are the same, none of its logs has gone back.
  std::vector<uint64_t> losses;
  std::vector<SavedPartition> partitions;
  Since<7> since_7;
  Retired<std::map<partition::TableId, uint32_t>, 8> saved_restated;
  // If its clock doubted the time: what erasures were dated by instead.
  std::optional<Timestamp> confirmed_time;
  Retired<std::map<partition::TableId, Timestamp>, 8> settled;
  // As `saved_from`: the ends of the windows that an accepted loss took, and that are not yet marked as lost.
  std::map<partition::TableId, TimeRange> lost;

  uint64_t total(uint64_t SavedPartition::* count) const;
};

struct Contents {
  catalog::State catalog;
  std::map<partition::TableId, SavedTable> tables;
};

// It is written last, so a backup without one does not exist.
struct Manifest {
  uint64_t cluster = 0;
  Timestamp began_at;
  uint64_t records = 0;
  uint64_t bytes = 0;      // Of all the files that it needs.
  uint64_t new_bytes = 0;  // That it wrote itself.
  // The Contents, in parts that change at different times.
  StoredFile catalog;
  StoredFile reference_tables;
  StoredFile tables;
};

// The backups of a location. Its calls throw as the store's do, and kBadObject.
class Archive {
 public:
  Archive(Runtime& runtime, ObjectStore& store) : runtime(runtime), store(store) {}

  static std::string key_of(std::string_view backup);

  // Marks an empty location as one for backups. Throws if it holds anything else.
  Task<> claim() const;
  // In the order in which they began. So each has all that any before it was bound to have.
  Task<std::vector<std::string>> names() const;
  // One after those of all that have begun. Call it before reading the cluster.
  Task<std::string> reserve_name(Timestamp began_at) const;
  // Once its backup has ended. If that has a manifest, the lower names need no reservation either.
  Task<> release_name(std::string name, bool has_manifest) const;

  Task<Manifest> read_manifest(std::string name) const;
  Task<Contents> read_contents(Manifest manifest) const;
  // All that a restore would read.
  Task<std::vector<StoredFile>> files_of(Manifest manifest) const;

  // Returns `manifest` with the files and the sums filled in.
  Task<Manifest> write_contents(Manifest manifest, Contents contents) const;
  Task<> write_manifest(std::string name, Manifest manifest) const;

  template <class T>
  Task<T> read(StoredFile file) const {
    co_return from_archived<T>(co_await read_file(runtime, store, std::move(file)));
  }

  Runtime& runtime;
  ObjectStore& store;
};

}  // namespace millrace::backup
