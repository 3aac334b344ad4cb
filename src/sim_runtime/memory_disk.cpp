#include "sim_runtime/memory_disk.h"

#include <filesystem>

#include "base/error.h"

namespace millrace::sim {
namespace {

std::string normal(const std::string& path) {
  std::string result = std::filesystem::path(path).lexically_normal();
  if (result.ends_with('/')) result.pop_back();
  return result == "." ? "" : result;
}

[[noreturn]] void throw_failure() { throw Error(sqlstate::kIo, "input/output error"); }
[[noreturn]] void throw_no_space() { throw Error(sqlstate::kIo, "No space left on device"); }

class MemoryFile final : public File {
 public:
  MemoryFile(MemoryDisk& disk, std::string path, std::shared_ptr<Inode> inode, OpenMode mode)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)), mode_(mode) {}

  uint64_t size() const override { return inode_->bytes().size(); }

  Bytes read(uint64_t offset, size_t size) const override {
    if (disk_.decide(path_, false) != Fate::kSucceeds || !inode_->can_read(offset, size)) throw_failure();
    return Bytes::copy_of(std::string_view(inode_->bytes()).substr(std::min(offset, this->size()), size));
  }

  void write(uint64_t offset, std::string_view bytes) override {
    invariant(mode_ == OpenMode::kWrite || mode_ == OpenMode::kDirect, "the file is open for writing");
    const uint64_t alignment = offset | bytes.size() | reinterpret_cast<uintptr_t>(bytes.data());
    invariant(mode_ != OpenMode::kDirect || alignment % kDirectAlignment == 0, "a direct write is aligned");
    const Fate fate = disk_.decide(path_, true);
    if (fate == Fate::kFails) throw_failure();
    const uint64_t end = offset + bytes.size();
    const uint64_t end_max = end > allocated_bytes() ? allocated_bytes() + disk_.free_bytes() : end;
    const uint64_t fitting = std::clamp(end_max, offset, end) - offset;
    const std::string_view written = bytes.substr(0, fate == Fate::kFailsLate ? fitting / 2 : fitting);
    if (!written.empty()) inode_->write(offset, written);
    if (fate == Fate::kFailsLate) throw_failure();
    if (fitting < bytes.size()) throw_no_space();
  }

  void allocate(uint64_t bytes) override {
    if (disk_.decide(path_, true) != Fate::kSucceeds) throw_failure();
    if (bytes > allocated_bytes() + disk_.free_bytes()) throw_no_space();
    inode_->allocate(bytes);
  }

  uint64_t allocated_bytes() const override { return inode_->allocated_bytes(); }

  void sync() override {
    const Fate fate = disk_.decide(path_, true);
    fate == Fate::kFails ? inode_->fail_sync() : inode_->sync();
    if (fate != Fate::kSucceeds) throw_failure();
  }

 private:
  MemoryDisk& disk_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
  OpenMode mode_;
};

}  // namespace

void MemoryDisk::change(const std::string& path, const std::function<void(const std::string&)>& action) {
  const Fate fate = decide(normal(path), true);
  if (fate != Fate::kFails) action(normal(path));
  if (fate != Fate::kSucceeds) throw_failure();
}

std::shared_ptr<File> MemoryDisk::open(const std::string& path, OpenMode mode) {
  if (!volume.files().contains(normal(path))) {
    if (mode == OpenMode::kRead || mode == OpenMode::kReadDirect)
      throw Error(sqlstate::kIo, "cannot open {}: no such file", path);
    if (free_bytes() == 0) throw_no_space();
    change(path, [&](const std::string& name) { volume.create(name); });
  }
  return std::make_shared<MemoryFile>(*this, normal(path), volume.files().at(normal(path)), mode);
}

bool MemoryDisk::exists(const std::string& path) {
  return volume.files().contains(normal(path)) || volume.is_directory(normal(path));
}

std::vector<std::string> MemoryDisk::list(const std::string& directory) {
  return volume.list(normal(directory));
}

void MemoryDisk::make_directory(const std::string& path) {
  if (!exists(path) && free_bytes() == 0) throw_no_space();
  change(path, [&](const std::string& name) { volume.make_directory(name); });
}

void MemoryDisk::rename(const std::string& from, const std::string& to) {
  change(from, [&](const std::string& name) { volume.rename(name, normal(to)); });
}

void MemoryDisk::remove(const std::string& path) {
  change(path, [&](const std::string& name) { volume.remove(name); });
}

void MemoryDisk::sync_directory(const std::string& path) {
  change(path, [&](const std::string& name) { volume.sync_directory(name); });
}

uint64_t MemoryDisk::free_bytes() {
  const std::optional<uint64_t> capacity = capacity_bytes();
  return capacity ? *capacity - std::min(*capacity, volume.used_bytes()) : uint64_t{1} << 40;
}

}  // namespace millrace::sim
