// A tree's directory, as workers and snapshots see it. They may outlive the tree.
#pragma once

#include <mutex>
#include <shared_mutex>

#include "base/error.h"
#include "base/runtime.h"
#include "lsm/disk/cache.h"
#include "lsm/disk/trash_batch.h"
#include "lsm/rows/tuning.h"

namespace millrace::lsm {

// What all of a node's folders share. Thread-safe.
class Storage {
 public:
  // Where the directories of destroyed trees wait for their last reader.
  static constexpr const char* kTrash = "trash";

  Storage(Runtime& runtime, Tuning tuning)
      : runtime(runtime),
        tuning(tuning),
        cache(runtime.memory(), runtime.memory().limit_bytes() / 32),
        search_aids(runtime.memory(), runtime.memory().limit_bytes() / 16),
        fresh_files(runtime.memory(), runtime.memory().limit_bytes() / 32) {}

  // The size of a buffer that only saves time. A small node has less than it would like.
  size_t affordable(size_t bytes) const { return std::min(bytes, runtime.memory().limit_bytes() / 64); }

  // Deleting can block, so it is left to the scheduler.
  void discard(std::string path);
  std::vector<std::string> take_discarded();

  Runtime& runtime;
  const Tuning tuning;
  Cache cache;        // Indexes, and the columns that searches for keys have decoded.
  Cache search_aids;  // Filters and excerpts of the components that are being searched a lot.
  Cache fresh_files;  // The latest flushes, whole: followers and queries are about to ask for them.

 private:
  std::mutex mutex_;
  std::vector<std::string> discarded_;
};

// Thread-safe. Files are known by number.
class Folder : public std::enable_shared_from_this<Folder> {
 public:
  using OnDamage = std::function<void(uint64_t file, const Error&)>;

  // Stands for the manifest in a report of damage.
  static constexpr uint64_t kManifest = 0;

  Folder(std::shared_ptr<Storage> storage, std::string directory, OnDamage on_damage)
      : storage_(std::move(storage)), directory_(std::move(directory)), on_damage_(std::move(on_damage)) {}
  ~Folder();

  static std::string name_of(uint64_t file);
  // Others may call it only on the loop, since destroy() moves the directory.
  std::string path_of(uint64_t file) const;
  Storage& storage() const { return *storage_; }

  bool has(uint64_t file);
  // A missing file is kDamaged. With `direct`, aligned reads skip the page cache.
  std::shared_ptr<File> open(uint64_t file, bool direct = false);
  std::shared_ptr<File> create(uint64_t file, OpenMode mode);
  void move_in(const std::string& path, uint64_t file);
  void discard(uint64_t file);
  // Discards all that a crash left behind.
  void discard_all_but(std::span<const uint64_t> files);

  std::optional<Bytes> read_manifest();
  // Throws kDamaged unless the disk has a whole manifest.
  void check_manifest();
  // Makes the names of new files durable first. Does nothing if a write with a higher serial overtook it.
  void write_manifest(uint64_t serial, std::string_view contents);

  // Calls on_damage from the loop, unless the folder has been closed by then.
  void report(uint64_t file, const Error& error);

  // On the loop. From here on files can be read but not made, so another tree may take the directory.
  void close();
  // Closes the folder, and deletes it once nothing refers to it.
  void destroy(TrashBatch& trash);

 private:
  Disk& disk() const { return storage_->runtime.disk(); }
  void prepare_to_write();

  std::shared_ptr<Storage> storage_;
  std::shared_mutex mutex_;  // Exclusive for changing the next three.
  std::string directory_;
  bool closed_ = false;
  bool destroyed_ = false;
  std::atomic<bool> made_ = false;
  std::mutex manifest_mutex_;
  uint64_t manifest_serial_ = 0;
  OnDamage on_damage_;
};

}  // namespace millrace::lsm
