// Where input waits until it is known what it means, or that it is sound.
#pragma once

#include <deque>
#include <functional>

#include "base/bytes.h"

namespace millrace::format {

// A file without a name. Calls block, and throw Error when they fail.
class SpoolFile {
 public:
  virtual ~SpoolFile() = default;

  // Returns the offset.
  virtual uint64_t append(std::string_view bytes) = 0;
  virtual Bytes read(uint64_t offset, size_t size) const = 0;
};

using MakeSpoolFile = std::function<std::unique_ptr<SpoolFile>()>;

// Gives some bytes of the input once more, by their offset and size.
using ReadAgain = std::function<Bytes(uint64_t, size_t)>;

// A queue of pieces, of which only the first few stay in memory. Without `make_file`, all do.
class Spool {
 public:
  explicit Spool(MakeSpoolFile make_file) : make_file_(std::move(make_file)) {}

  bool empty() const { return pieces_.empty(); }
  void push(std::string_view bytes);
  Bytes pop();

 private:
  // So little that it fits a stream's own share of memory. Streams that waited for more would wait for one
  // another.
  static constexpr size_t kKeptBytesMax = size_t{64} << 10;

  struct Piece {
    Bytes kept;  // Empty if it is in the file.
    uint64_t offset = 0;
    size_t size = 0;
  };

  MakeSpoolFile make_file_;
  std::unique_ptr<SpoolFile> file_;
  std::deque<Piece> pieces_;
  size_t kept_bytes_ = 0;
};

}  // namespace millrace::format
