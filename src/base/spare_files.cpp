#include "base/spare_files.h"

namespace millrace {

void SpareFiles::load() {
  if (files_) return;
  std::map<std::string, uint64_t> found;
  for (const std::string& name : disk_.list(kFolder)) {
    if (!name.starts_with(prefix_)) continue;
    const std::string path = fmt::format("{}/{}", kFolder, name);
    const auto file = disk_.open(path, OpenMode::kRead);
    // One that has contents was being put to use when the process ended.
    if (file->size() == 0 && file->allocated_bytes() > 0) {
      found[path] = file->allocated_bytes();
    } else {
      disk_.remove(path);
    }
  }
  for (const auto& [path, bytes] : found) bytes_ += bytes;
  files_ = std::move(found);
}

void SpareFiles::fill(size_t count, uint64_t file_bytes, uint64_t kept_bytes) {
  const std::scoped_lock lock(mutex_);
  load();
  const size_t count_before = files_->size();
  for (size_t number = 0; files_->size() < count; ++number) {
    const std::string path = fmt::format("{}/{}{}", kFolder, prefix_, number);
    if (files_->contains(path)) continue;
    if (disk_.free_bytes() < file_bytes + kept_bytes) break;
    if (files_->empty()) disk_.make_directory(kFolder);
    // It has been handed over, and is not renamed or removed yet.
    if (disk_.exists(path)) continue;
    try {
      disk_.open(path, OpenMode::kWrite)->allocate(file_bytes);
    } catch (const Error&) {
      disk_.remove(path);
      throw;
    }
    bytes_ += (*files_)[path] = file_bytes;
  }
  if (files_->size() > count_before) disk_.sync_directory(kFolder);
}

std::optional<std::string> SpareFiles::take(size_t kept_count) {
  const std::scoped_lock lock(mutex_);
  load();
  if (files_->size() <= kept_count) return std::nullopt;
  auto file = files_->extract(files_->begin());
  bytes_ -= file.mapped();
  return std::move(file.key());
}

}  // namespace millrace
