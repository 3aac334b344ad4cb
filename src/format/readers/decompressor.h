// Undoes gzip or zstd, whichever a stream starts as. Anything else passes through.
#pragma once

#include <memory>

#include "base/bytes.h"

namespace millrace::format {

class Decompressor {
 public:
  Decompressor();
  ~Decompressor();

  // The earlier input must have been read.
  void push(Bytes chunk);
  void finish() { finished_ = true; }

  // Appends up to `bytes_max` to `out`, and returns how many: none if it needs more input, or at the end.
  // Throws if the stream is damaged or cut short.
  size_t read(Buffer& out, size_t bytes_max);
  // Whether the input is known not to be compressed. Then take() is like read(), but copies nothing.
  bool is_plain();
  Bytes take(size_t bytes_max);

  size_t unread_bytes() const { return input_.size(); }
  size_t window_bytes() const;
  // False until the first read.
  bool is_compressed() const { return codec_ != nullptr; }

  class Codec;

 private:
  Bytes input_;
  bool started_ = false;
  bool finished_ = false;
  std::unique_ptr<Codec> codec_;
};

}  // namespace millrace::format
