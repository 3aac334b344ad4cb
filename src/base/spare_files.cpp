#include "base/spare_files.h"

#include <utility>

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

std::string SpareFiles::new_path() {
  if (files_->empty()) disk_.make_directory(kFolder);
  for (size_t number = 0;; ++number) {
    std::string path = fmt::format("{}/{}{}", kFolder, prefix_, number);
    // One that has been handed over may not be renamed or removed yet.
    if (!files_->contains(path) && !disk_.exists(path)) return path;
  }
}

void SpareFiles::allocate(const std::string& path, uint64_t file_bytes) {
  try {
    disk_.open(path, OpenMode::kWrite)->allocate(file_bytes);
  } catch (const Error&) {
    if (!files_->contains(path)) disk_.remove(path);
    throw;
  }
  bytes_ += file_bytes - std::exchange((*files_)[path], file_bytes);
}

void SpareFiles::fill(size_t count, uint64_t file_bytes, uint64_t kept_bytes) {
  const std::scoped_lock lock(mutex_);
  load();
  const uint64_t bytes_before = bytes_;
  const auto has_room = [&] { return disk_.free_bytes() >= file_bytes + kept_bytes; };
  for (const auto& [path, bytes] : *files_) {
    if (bytes < file_bytes && has_room()) allocate(path, file_bytes);
  }
  while (files_->size() < count && has_room()) allocate(new_path(), file_bytes);
  if (bytes_ > bytes_before) disk_.sync_directory(kFolder);
}

void SpareFiles::add(uint64_t file_bytes) {
  const std::scoped_lock lock(mutex_);
  load();
  allocate(new_path(), file_bytes);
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
