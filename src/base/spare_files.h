// Room on a disk that is held for later, as empty files whose blocks are allocated.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/disk.h"

namespace millrace {

// Nothing is written to them, so making them is quick. One that a crash or a copy has left without its blocks
// is made again. Calls block, may come from any thread, and throw Error.
class SpareFiles {
 public:
  static constexpr const char* kFolder = "reserve";

  // `purpose` begins the files' names. Those of an earlier process are taken over.
  SpareFiles(Disk& disk, std::string_view purpose) : disk_(disk), prefix_(fmt::format("{}-", purpose)) {}

  // Of all the files. It does not block, and is zero until another call has looked for them.
  uint64_t bytes() const { return bytes_; }
  // Makes files of `file_bytes` until there are `count`, or one more would leave less than `kept_bytes` free.
  void fill(size_t count, uint64_t file_bytes, uint64_t kept_bytes);
  // Makes one more, which may be smaller than the others until the next fill().
  void add(uint64_t file_bytes);
  // Hands over the path of a file, to be written and renamed, unless only `kept_count` are left.
  std::optional<std::string> take(size_t kept_count = 0);

 private:
  void load();
  std::string new_path();
  void allocate(const std::string& path, uint64_t file_bytes);

  Disk& disk_;
  std::string prefix_;
  std::mutex mutex_;
  std::optional<std::map<std::string, uint64_t>> files_;  // The bytes of each, by its path.
  std::atomic<uint64_t> bytes_ = 0;
};

}  // namespace millrace
