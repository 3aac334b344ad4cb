#include "lsm/disk/trash_batch.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "lsm/disk/folder.h"

namespace millrace::lsm {

TrashBatch::~TrashBatch() {
  for (const std::string& parent : parents_) {
    try {
      runtime_.disk().sync_directory(parent);
    } catch (const Error& error) {
      spdlog::warn("cannot delete a dropped tree: {}", error.message());
    }
  }
}

std::string TrashBatch::bury(const std::string& directory) {
  std::string grave = fmt::format("{}/{:016x}", Storage::kTrash, runtime_.random());
  if (!has_trash_) runtime_.disk().make_directory(Storage::kTrash);
  has_trash_ = true;
  runtime_.disk().rename(directory, grave);
  parents_.insert(std::filesystem::path(directory).parent_path());
  return grave;
}

void TrashBatch::remove(const std::string& path) {
  try {
    if (!runtime_.disk().exists(path)) return;
    runtime_.disk().remove(path);
    parents_.erase(path);
    parents_.insert(std::filesystem::path(path).parent_path());
  } catch (const Error& error) {
    spdlog::warn("cannot delete {}: {}", path, error.message());
  }
}

}  // namespace millrace::lsm
