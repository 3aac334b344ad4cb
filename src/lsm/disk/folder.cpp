#include "lsm/disk/folder.h"

#include <set>

#include "lsm/rows/manifest.h"

namespace millrace::lsm {
namespace {

constexpr std::string_view kComponentSuffix = ".component";

std::string manifest_path(const std::string& directory) { return directory + "/manifest"; }

}  // namespace

void Storage::discard(std::string path) {
  const std::scoped_lock lock(mutex_);
  discarded_.push_back(std::move(path));
}

std::vector<std::string> Storage::take_discarded() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(discarded_, {});
}

Folder::~Folder() {
  if (destroyed_) storage_->discard(directory_);
}

std::string Folder::name_of(uint64_t file) { return fmt::format("{:016x}{}", file, kComponentSuffix); }

std::string Folder::path_of(uint64_t file) const { return fmt::format("{}/{}", directory_, name_of(file)); }

void Folder::prepare_to_write() {
  if (closed_) throw Error(sqlstate::kCancelled, "{} is closed", directory_);
  if (made_ && disk().exists(directory_)) return;
  disk().make_directory(directory_);
  made_ = true;
}

bool Folder::has(uint64_t file) {
  const std::shared_lock lock(mutex_);
  return disk().exists(path_of(file));
}

std::shared_ptr<File> Folder::open(uint64_t file, bool direct) {
  const std::shared_lock lock(mutex_);
  try {
    return disk().open(path_of(file), direct ? OpenMode::kReadDirect : OpenMode::kRead);
  } catch (const Error&) {
    if (disk().exists(path_of(file))) throw;
    throw Error(sqlstate::kDamaged, "the file is missing");
  }
}

std::shared_ptr<File> Folder::create(uint64_t file, OpenMode mode) {
  const std::shared_lock lock(mutex_);
  prepare_to_write();
  return disk().open(path_of(file), mode);
}

void Folder::move_in(const std::string& path, uint64_t file) {
  const std::shared_lock lock(mutex_);
  prepare_to_write();
  disk().rename(path, path_of(file));
}

void Folder::discard(uint64_t file) {
  const std::shared_lock lock(mutex_);
  storage_->discard(path_of(file));
}

void Folder::discard_all_but(std::span<const uint64_t> files) {
  std::set<std::string> kept;
  for (const uint64_t file : files) kept.insert(name_of(file));
  const std::shared_lock lock(mutex_);
  for (const std::string& name : disk().list(directory_)) {
    if (name.ends_with(kComponentSuffix) && !kept.contains(name))
      storage_->discard(fmt::format("{}/{}", directory_, name));
  }
}

std::optional<Bytes> Folder::read_manifest() {
  const std::shared_lock lock(mutex_);
  return recover_document(disk(), manifest_path(directory_), kFormatVersion);
}

void Folder::check_manifest() {
  const std::shared_lock lock(mutex_);
  const std::scoped_lock in_turn(manifest_mutex_);
  if (!closed_) check_document(disk(), manifest_path(directory_));
}

void Folder::write_manifest(uint64_t serial, std::string_view contents) {
  const std::shared_lock lock(mutex_);
  const std::scoped_lock in_turn(manifest_mutex_);
  if (serial < manifest_serial_) return;
  manifest_serial_ = serial;
  prepare_to_write();
  disk().sync_directory(directory_);
  write_document(disk(), manifest_path(directory_), kFormatVersion, contents);
}

void Folder::report(uint64_t file, const Error& error) {
  storage_->runtime.post([weak = weak_from_this(), file, error] {
    const auto folder = weak.lock();
    if (folder && !folder->closed_) folder->on_damage_(file, error);
  });
}

void Folder::close() {
  const std::unique_lock lock(mutex_);
  closed_ = true;
}

void Folder::destroy(TrashBatch& trash) {
  const std::unique_lock lock(mutex_);
  closed_ = true;
  if (!disk().exists(directory_)) return;
  directory_ = trash.bury(directory_);
  destroyed_ = true;
}

}  // namespace millrace::lsm
