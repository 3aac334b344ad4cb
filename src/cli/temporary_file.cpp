#include "cli/temporary_file.h"

#include <filesystem>

namespace millrace::cli {
namespace {

constexpr std::string_view kWhere = "a temporary file in $TMPDIR";

int open_unnamed() {
  std::error_code ignored;
  std::string path = std::filesystem::temp_directory_path(ignored) / "millrace-XXXXXX";
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) throw_io_error("make", kWhere);
  ::unlink(path.c_str());
  return descriptor;
}

}  // namespace

TemporaryFile::TemporaryFile() : descriptor_(open_unnamed()) {}

uint64_t TemporaryFile::append(std::string_view bytes) {
  const uint64_t offset = std::exchange(size_, size_ + bytes.size());
  while (!bytes.empty()) {
    const ssize_t written = ::write(descriptor_.number(), bytes.data(), bytes.size());
    if (written < 0) throw_io_error("write", kWhere);
    bytes.remove_prefix(written);
  }
  return offset;
}

Bytes TemporaryFile::read(uint64_t offset, size_t size) const {
  return read_at(descriptor_.number(), offset, size);
}

Bytes read_at(int descriptor, uint64_t offset, size_t size) {
  Buffer bytes;
  const ssize_t got = ::pread(descriptor, bytes.extend(size), size, static_cast<off_t>(offset));
  if (got < 0) throw_io_error("read", "the input again");
  if (std::cmp_less(got, size)) throw Error(sqlstate::kIo, "the file shrank while it was read");
  return bytes.share();
}

}  // namespace millrace::cli
