// A Disk over a Volume.
#pragma once

#include <functional>

#include "base/disk.h"
#include "sim_runtime/volume.h"

namespace millrace::sim {

enum class Fate : uint8_t {
  kSucceeds,
  kFails,
  kFailsLate,  // After taking effect. A write takes effect in part.
};

// May be used without a World, by tests that need only a disk.
class MemoryDisk final : public Disk {
 public:
  Volume volume;
  std::optional<Bytes> witness;
  std::optional<Bytes> witness_notes;
  uint64_t boot = 0;
  std::function<std::optional<uint64_t>()> capacity_bytes = [] { return std::nullopt; };
  // Called before each read, write, sync or change of names. `changes` is false for a read.
  std::function<Fate(const std::string& path, bool changes)> decide = [](const std::string&, bool) {
    return Fate::kSucceeds;
  };

  std::shared_ptr<File> open(const std::string& path, OpenMode mode) override;
  bool exists(const std::string& path) override;
  std::vector<std::string> list(const std::string& directory) override;
  void make_directory(const std::string& path) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& path) override;
  void sync_directory(const std::string& path) override;
  uint64_t free_bytes() override;
  std::optional<Bytes> read_witness() override { return witness; }
  void write_witness(std::string_view bytes) override { witness = Bytes::copy_of(bytes); }
  std::optional<Bytes> read_witness_notes() override { return witness_notes; }
  void write_witness_notes(std::string_view bytes) override { witness_notes = Bytes::copy_of(bytes); }
  uint64_t boot_id() override { return boot; }

 private:
  void change(const std::string& path, const std::function<void(const std::string&)>& action);
};

}  // namespace millrace::sim
