#include "base/spare_files.h"

#include <cstring>
#include <random>
#include <utility>

namespace millrace {
namespace {

// What holds the room where a file system allocates only what is written. Zeros might be compressed away. A
// shorter one is the start of a longer one.
std::string filler(uint64_t bytes) {
  std::mt19937_64 random(0);  // NOLINT(cert-msc32-c,cert-msc51-cpp,bugprone-random-generator-seed)
  std::string text(bytes, '\0');
  for (size_t at = 0; at < bytes; at += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(&text[at], &word, std::min(sizeof(word), bytes - at));
  }
  return text;
}

void hold_room(File& file, uint64_t bytes) {
  try {
    file.allocate(bytes);
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnsupported)) throw;
    file.write(0, filler(bytes));
    file.sync();
  }
}

}  // namespace

void SpareFiles::load() {
  if (files_) return;
  std::map<std::string, uint64_t> found;
  for (const std::string& name : disk_.list(kFolder)) {
    if (!name.starts_with(prefix_)) continue;
    const std::string path = fmt::format("{}/{}", kFolder, name);
    const auto file = disk_.open(path, OpenMode::kRead);
    // One that has other contents was being put to use when the process ended.
    const uint64_t size = file->size();
    if (file->allocated_bytes() > 0 && (size == 0 || file->read(0, size).view() == filler(size))) {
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
    hold_room(*disk_.open(path, OpenMode::kWrite), file_bytes);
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
