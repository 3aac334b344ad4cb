// A Disk over a Volume.
#pragma once

#include <functional>

#include "base/disk.h"
#include "sim/volume.h"

namespace millrace::sim {

// May be used without a World, by tests that need only a disk.
class MemoryDisk final : public Disk {
 public:
  Volume volume;
  std::optional<Bytes> witness;
  uint64_t capacity_bytes = uint64_t{1} << 40;
  // Called before each read, write, sync or change of names, and may throw. `changes` is false for a read.
  std::function<void(bool changes)> before_operation = [](bool) {};

  std::shared_ptr<File> open(const std::string& path, OpenMode mode) override;
  bool exists(const std::string& path) override;
  std::vector<std::string> list(const std::string& directory) override;
  void make_directory(const std::string& path) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& path) override;
  void sync_directory(const std::string& path) override;
  uint64_t free_bytes() override { return capacity_bytes - std::min(capacity_bytes, volume.used_bytes()); }
  std::optional<Bytes> read_witness() override { return witness; }
  void write_witness(std::string_view bytes) override { witness = Bytes::copy_of(bytes); }
};

}  // namespace millrace::sim
