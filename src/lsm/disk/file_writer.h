// Writes a component's file from start to end, past the page cache.
//
// Filling the page cache costs several times the write itself, and most copies of a component are never read.
#pragma once

#include "lsm/disk/folder.h"

namespace millrace::lsm {

// Throws kIo.
class FileWriter {
 public:
  FileWriter(std::shared_ptr<Folder> folder, uint64_t file, bool is_flush)
      : folder_(std::move(folder)), number_(file), is_flush_(is_flush) {}

  uint64_t size() const { return written_ + pending().size(); }
  uint32_t checksum() const { return checksum_; }

  // These three only buffer.
  void reserve(size_t more_bytes);
  void append(std::string_view bytes);
  // Fills the last page of a large file, which saves a write of its own here and on each follower.
  void pad();
  // Writes what is buffered, if that is enough to be worth it.
  void write_some();
  // Writes the rest, and syncs. The file is not empty. Returns the whole file if it was all still buffered.
  std::optional<Bytes> finish();

 private:
  std::string_view pending() const { return buffer_.view().substr(start_); }
  // Returns what is left over.
  std::string_view write_whole_pages();

  std::shared_ptr<Folder> folder_;
  uint64_t number_;
  bool is_flush_;
  std::shared_ptr<File> file_;
  Buffer buffer_;
  size_t start_ = 0;  // The first aligned byte of the buffer.
  uint64_t written_ = 0;
  uint32_t checksum_ = 0;
};

}  // namespace millrace::lsm
