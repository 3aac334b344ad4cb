// The bytes of a file that is being read.
#pragma once

#include "format/readers/spool.h"

namespace millrace::format::parquet {

class InputFile {
 public:
  // What `read` gives must be padded like a Buffer.
  InputFile(uint64_t size, ReadAgain read) : size_(size), read_(std::move(read)) {}

  uint64_t size() const { return size_; }

  // The range is within the file.
  Bytes read(uint64_t offset, size_t size) const {
    const bool is_kept = !kept_.empty() && offset >= kept_at_ && offset + size <= kept_at_ + kept_.size();
    return is_kept ? kept_.slice(offset - kept_at_, size) : read_(offset, size);
  }

  // Serves the many small reads of a range from one, until the next call.
  void keep(uint64_t offset, size_t size) {
    kept_ = size == 0 ? Bytes() : read(offset, size);
    kept_at_ = offset;
  }

 private:
  uint64_t size_;
  ReadAgain read_;
  Bytes kept_;
  uint64_t kept_at_ = 0;
};

}  // namespace millrace::format::parquet
