// Writes gzip streams from pieces that are compressed apart, so that many streams can share each piece.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace millrace::format {

// Some text as deflate blocks, which refer to nothing before them and can be followed by any others.
struct Deflated {
  Bytes blocks;
  uint32_t crc = 0;  // These two are of the text.
  uint64_t size = 0;
};

// It takes about a nanosecond a byte, and the text must be shorter than 2 GiB.
Deflated deflated(std::string_view text);

// One gzip member. A reader gets all that has been added from what has been taken, without waiting for more.
class GzipStream {
 public:
  // Neither is copied, so each must last as long as the result of the next take() is used.
  void add(const Deflated& text);
  void add(std::string_view text);  // It is stored as it is.
  void finish();
  // The next bytes of the stream, which are valid until anything more is added.
  std::vector<std::string_view> take() { return std::exchange(pieces_, {}); }

 private:
  void add_own(std::string bytes);
  void begin_piece();

  std::vector<std::string_view> pieces_;
  std::deque<std::string> own_;
  bool has_begun_ = false;
  uint32_t crc_ = 0;
  uint64_t size_ = 0;
};

}  // namespace millrace::format
