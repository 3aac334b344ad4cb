#include "base/spill_space.h"

#include "base/error.h"

namespace millrace {
namespace {

// Spilling stops well before the disk is so full that writes are refused.
constexpr uint64_t kFreeBytesMin = uint64_t{1} << 30;

}  // namespace

bool SpillSpace::has_retired() {
  const std::scoped_lock lock(retiring_);
  return !retired_.empty();
}

void SpillSpace::close_retired() {
  std::unique_lock lock(retiring_);
  std::vector<Retired> closing = std::exchange(retired_, {});
  lock.unlock();
  for (auto& [file, bytes] : closing) {
    file.reset();
    used_bytes_ -= static_cast<int64_t>(bytes);
  }
}

void SpillSpace::retire(Retired file) {
  const std::scoped_lock lock(retiring_);
  retired_.push_back(std::move(file));
}

std::shared_ptr<File> SpillSpace::create() {
  const std::scoped_lock lock(naming_);
  if (!has_directory_) disk_.make_directory("spill");
  has_directory_ = true;
  // A crash here leaves one empty file, which is the next to be used.
  std::shared_ptr<File> file = disk_.open("spill/next", OpenMode::kWrite);
  disk_.remove("spill/next");
  return file;
}

// The files may have half of the space that would be free without them.
void SpillSpace::reserve(size_t bytes) {
  close_retired();
  if (disk_.free_bytes() < std::max(used_bytes() + bytes, kFreeBytesMin)) {
    throw Error(kDiskFull, "the query must spill to disk, and a node has no room beyond the {} MiB in use",
                used_bytes() >> 20);
  }
  used_bytes_ += static_cast<int64_t>(bytes);
  written_bytes_ += static_cast<int64_t>(bytes);
}

uint64_t SpillFile::append(std::string_view bytes) {
  space_->reserve(bytes.size());
  const uint64_t offset = size_.fetch_add(bytes.size());
  file_->write(offset, bytes);
  return offset;
}

}  // namespace millrace
