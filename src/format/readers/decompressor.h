// Undoes gzip or zstd, whichever a stream starts as. Anything else passes through.
//
// Damaged data can give plausible text, which shows only in the checksum at the end of a member or frame. So
// each is first read to its end for nothing, and then again for its text.
#pragma once

#include <memory>
#include <optional>

#include "format/readers/spool.h"

namespace millrace::format {

class Decompressor {
 public:
  // With `read_again`, no file is made.
  Decompressor(MakeSpoolFile make_file, ReadAgain read_again);
  ~Decompressor();

  // The earlier input must have been read.
  void push(Bytes chunk);
  void finish() { finished_ = true; }

  // Appends up to `bytes_max` to `out`, and returns how many: none if it is busy, needs more input, or is at
  // the end. Throws if the stream is damaged or cut short.
  size_t read(Buffer& out, size_t bytes_max);
  // Whether the last read() stopped with work left.
  bool is_busy() const { return busy_; }
  // Whether input waits for its checksum.
  bool holds_input() const { return !replaying_ && replayed_ < checked_; }
  // Whether the input is known not to be compressed. Then take() is like read(), but copies nothing.
  bool is_plain();
  Bytes take(size_t bytes_max);

  size_t unread_bytes() const { return input_.size(); }
  size_t window_bytes() const;
  // False until the first read.
  bool is_compressed() const { return codec_ != nullptr; }

  class Codec;

 private:
  // Each returns how much of `room` it used, or nothing if it could do nothing.
  std::optional<size_t> check(std::span<char> room);
  std::optional<size_t> replay(std::span<char> room);

  Bytes input_;
  Spool spool_;
  ReadAgain read_again_;
  Bytes replay_;
  // Offsets in the input.
  uint64_t checked_ = 0;
  uint64_t replayed_ = 0;
  bool replaying_ = false;
  bool busy_ = false;
  bool started_ = false;
  bool finished_ = false;
  std::unique_ptr<Codec> codec_;
};

}  // namespace millrace::format
