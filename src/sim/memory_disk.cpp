#include "sim/memory_disk.h"

#include <filesystem>

#include "base/error.h"

namespace millrace::sim {
namespace {

std::string normal(const std::string& path) {
  std::string result = std::filesystem::path(path).lexically_normal();
  if (result.ends_with('/')) result.pop_back();
  return result == "." ? "" : result;
}

class MemoryFile final : public File {
 public:
  MemoryFile(MemoryDisk& disk, std::shared_ptr<Inode> inode, OpenMode mode)
      : disk_(disk), inode_(std::move(inode)), mode_(mode) {}

  uint64_t size() const override { return inode_->bytes().size(); }

  Bytes read(uint64_t offset, size_t size) const override {
    disk_.before_operation(false);
    return Bytes::copy_of(std::string_view(inode_->bytes()).substr(std::min(offset, this->size()), size));
  }

  void write(uint64_t offset, std::string_view bytes) override {
    invariant(mode_ != OpenMode::kRead, "the file is open for writing");
    const uint64_t alignment = offset | bytes.size() | reinterpret_cast<uintptr_t>(bytes.data());
    invariant(mode_ != OpenMode::kDirect || alignment % kDirectAlignment == 0, "a direct write is aligned");
    disk_.before_operation(true);
    const uint64_t end = offset + bytes.size();
    if (end > size() && end - size() > disk_.free_bytes())
      throw Error(sqlstate::kIo, "no space left on device");
    inode_->write(offset, bytes);
  }

  void sync() override {
    disk_.before_operation(true);
    inode_->sync();
  }

 private:
  MemoryDisk& disk_;
  std::shared_ptr<Inode> inode_;
  OpenMode mode_;
};

}  // namespace

std::shared_ptr<File> MemoryDisk::open(const std::string& path, OpenMode mode) {
  const auto found = volume.files().find(normal(path));
  if (found != volume.files().end()) return std::make_shared<MemoryFile>(*this, found->second, mode);
  if (mode == OpenMode::kRead) throw Error(sqlstate::kIo, "cannot open {}: no such file", path);
  before_operation(true);
  return std::make_shared<MemoryFile>(*this, volume.create(normal(path)), mode);
}

bool MemoryDisk::exists(const std::string& path) {
  return volume.files().contains(normal(path)) || volume.is_directory(normal(path));
}

std::vector<std::string> MemoryDisk::list(const std::string& directory) {
  return volume.list(normal(directory));
}

void MemoryDisk::make_directory(const std::string& path) {
  before_operation(true);
  volume.make_directory(normal(path));
}

void MemoryDisk::rename(const std::string& from, const std::string& to) {
  before_operation(true);
  volume.rename(normal(from), normal(to));
}

void MemoryDisk::remove(const std::string& path) {
  before_operation(true);
  volume.remove(normal(path));
}

void MemoryDisk::sync_directory(const std::string& path) {
  before_operation(true);
  volume.sync_directory(normal(path));
}

}  // namespace millrace::sim
