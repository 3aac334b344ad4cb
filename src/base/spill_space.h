// The disk that a node uses for what does not fit in memory. Thread-safe; calls block.
//
// A file loses its name as soon as it is made, so the system takes its space back even after a crash. It is
// encrypted with a key that only its object has, since VACUUM cannot take erased records out of it.
#pragma once

#include <array>
#include <mutex>

#include "base/disk.h"
#include "base/metrics.h"

namespace millrace {

class SpillSpace {
 public:
  static constexpr std::string_view kDiskFull = "53100";

  SpillSpace(Disk& disk, Metrics& metrics)
      : disk_(disk),
        used_bytes_(metrics["query_spill_bytes"]),
        written_bytes_(metrics["query_spilled_bytes_total"]) {}

  uint64_t used_bytes() const { return used_bytes_; }

  // Closing a large file takes long, and the last user of one may be the event loop. So files are only
  // retired there, and closed by this call. Asking whether there are any does not block.
  bool has_retired();
  void close_retired();

 private:
  friend class SpillFile;

  struct Retired {
    std::shared_ptr<File> file;
    uint64_t bytes;
  };

  std::shared_ptr<File> create();
  void reserve(size_t bytes);
  void retire(Retired file);

  Disk& disk_;
  Metrics::Value& used_bytes_;
  Metrics::Value& written_bytes_;
  std::mutex naming_;
  bool has_directory_ = false;
  std::mutex retiring_;
  std::vector<Retired> retired_;
};

class SpillFile {
 public:
  explicit SpillFile(std::shared_ptr<SpillSpace> space);
  SpillFile(const SpillFile&) = delete;
  ~SpillFile() { space_->retire({std::move(file_), size_}); }

  uint64_t size() const { return size_; }

  // Returns the offset. Throws kDiskFull if the files have used up their share of the disk.
  uint64_t append(std::string_view bytes);
  Bytes read(uint64_t offset, size_t size) const;

 private:
  // Encrypts or decrypts what lies at `offset`.
  Bytes apply_cipher(uint64_t offset, std::string_view bytes) const;

  std::array<unsigned char, 16> key_{};
  std::shared_ptr<SpillSpace> space_;
  std::shared_ptr<File> file_;
  std::atomic<uint64_t> size_ = 0;
};

}  // namespace millrace
