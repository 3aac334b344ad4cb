#include "partition/host/orphan_cleaner.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "partition/table/placement.h"

namespace millrace::partition {
namespace {

constexpr Duration kRetryDelay = 1s;

}  // namespace

void OrphanCleaner::start() {
  started_ = true;
  pending_.emplace(kTablesDirectory);
  sweep_pending();
}

void OrphanCleaner::sweep(TableId table) {
  if (!started_) return;
  pending_.insert(directory_of(table));
  sweep_pending();
}

void OrphanCleaner::sweep_pending() {
  std::erase_if(pending_, [this](const std::string& directory) {
    try {
      if (directory == kTablesDirectory) {
        // They sort after it, so this sweep comes to them.
        for (const std::string& name : groups_.runtime().disk().list(directory))
          pending_.insert(fmt::format("{}/{}", directory, name));
      } else {
        delete_strays(directory);
      }
      return true;
    } catch (const Error& error) {
      spdlog::warn("cannot clear dropped replicas out of {}, and will try again: {}", directory,
                   error.message());
      return false;
    }
  });
  retry_ = pending_.empty() ? nullptr : groups_.runtime().after(kRetryDelay, [this] { sweep_pending(); });
}

void OrphanCleaner::delete_strays(const std::string& directory) {
  std::set<std::string> kept;
  TableId table = 0;
  std::from_chars(directory.data() + directory.rfind('/') + 1, directory.data() + directory.size(), table);
  for (const consensus::GroupId id : groups_.groups_of(table)) {
    for (const std::string& path : paths_of(id.table, id.index)) kept.insert(path);
  }
  Disk& disk = groups_.runtime().disk();
  bool deleted = false;
  for (const std::string& name : disk.list(directory)) {
    // A document's draft has a suffix, and belongs to whoever has the document.
    if (kept.contains(fmt::format("{}/{}", directory, name.substr(0, name.find('.'))))) continue;
    disk.remove(fmt::format("{}/{}", directory, name));
    deleted = true;
  }
  if (deleted) disk.sync_directory(directory);
}

}  // namespace millrace::partition
