#include "lsm/disk/file_writer.h"

namespace millrace::lsm {
namespace {

constexpr size_t kWriteBytesMin = 1 << 20;
constexpr size_t kCachedBytes = 128 << 10;  // So many are still in the cache to be summed after being copied.
constexpr size_t kPaddedBytesMin = 256 << 10;

}  // namespace

void FileWriter::reserve(size_t more_bytes) {
  if (buffer_.size() + more_bytes <= buffer_.capacity()) return;
  const std::string_view kept = pending();
  const Buffer old = std::exchange(buffer_, {});
  buffer_.reserve(kDirectAlignment + std::max(2 * kept.size(), kept.size() + more_bytes));
  start_ = -reinterpret_cast<uintptr_t>(buffer_.data()) % kDirectAlignment;
  buffer_.extend(start_);
  buffer_.append(kept);
}

void FileWriter::append(std::string_view bytes) {
  reserve(bytes.size());
  for (size_t done = 0; done < bytes.size(); done += kCachedBytes) {
    buffer_.append(bytes.substr(done, kCachedBytes));
    checksum_ = millrace::checksum(bytes.substr(done, kCachedBytes), checksum_);
  }
}

std::string_view FileWriter::write_whole_pages() {
  const Storage& storage = folder_->storage();
  require_room(storage.runtime.disk(), pending().size(), storage.tuning.kept_bytes(is_flush_), is_flush_);
  const std::string_view pages = pending().substr(0, pending().size() / kDirectAlignment * kDirectAlignment);
  if (!pages.empty()) {
    if (!file_) file_ = folder_->create(number_, OpenMode::kDirect);
    file_->write(written_, pages);
    written_ += pages.size();
  }
  return pending().substr(pages.size());
}

void FileWriter::pad() {
  if (size() >= kPaddedBytesMin) append(std::string(aligned_for_direct(size()) - size(), '\0'));
}

void FileWriter::write_some() {
  if (pending().size() < kWriteBytesMin) return;
  const std::string_view rest = write_whole_pages();
  buffer_.truncate(start_);
  buffer_.append(rest);
}

std::optional<Bytes> FileWriter::finish() {
  const bool all_buffered = written_ == 0;
  const std::string_view rest = write_whole_pages();
  if (!rest.empty()) {
    file_ = folder_->create(number_, OpenMode::kWrite);
    file_->write(written_, rest);
  }
  file_->sync();
  written_ += rest.size();
  const Bytes bytes = std::exchange(buffer_, {}).share().slice(std::exchange(start_, 0));
  return all_buffered ? std::optional(bytes) : std::nullopt;
}

}  // namespace millrace::lsm
