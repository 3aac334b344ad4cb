#include "runtime/posix_disk.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <filesystem>
#include <list>

#include "base/retryable.h"
#include "runtime/witness.h"

namespace millrace {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

void check(const std::error_code& error, std::string_view action, const fs::path& path) {
  if (!error) return;
  errno = error.value();
  throw_io_error(action, path.native());
}

void sync_names(const fs::path& directory) {
  std::optional<Descriptor> file;
  try {
    file.emplace(directory, O_RDONLY | O_DIRECTORY);
  } catch (const Error& error) {
    throw Retryable(error);
  }
  if (fsync(file->number()) != 0) throw_io_error("sync", directory.native());
}

// The parent is synced even if the directory exists, since whoever made it may not have got that far. One
// that may only be entered cannot be opened, so then its whole file system is.
fs::path make_durably(const fs::path& directory) {
  if (std::error_code error; !fs::exists(directory.parent_path(), error))
    make_durably(directory.parent_path());
  if (mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) throw_io_error("create", directory.native());
  if (access(directory.parent_path().c_str(), R_OK) == 0) {
    sync_names(directory.parent_path());
  } else if (syncfs(Descriptor(directory, O_RDONLY | O_DIRECTORY).number()) != 0) {
    throw_io_error("sync", directory.native());
  }
  return directory;
}

int flags_of(OpenMode mode) {
  return mode == OpenMode::kRead || mode == OpenMode::kReadDirect ? O_RDONLY : O_RDWR | O_CREAT;
}

class RunningReads {
 public:
  // The read counts as running for as long as this lives.
  class Entry {
   public:
    explicit Entry(RunningReads& reads) : reads_(reads) {
      const std::scoped_lock lock(reads_.mutex_);
      place_ = reads_.starts_.insert(reads_.starts_.end(), Clock::now());
    }
    Entry(const Entry&) = delete;
    ~Entry() {
      const std::scoped_lock lock(reads_.mutex_);
      reads_.starts_.erase(place_);
    }

   private:
    RunningReads& reads_;
    std::list<Clock::time_point>::iterator place_;
  };

  Duration longest() {
    const std::scoped_lock lock(mutex_);
    return starts_.empty() ? Duration::zero() : std::chrono::floor<Duration>(Clock::now() - starts_.front());
  }

 private:
  std::mutex mutex_;
  std::list<Clock::time_point> starts_;
};

class PosixFile final : public File {
 public:
  PosixFile(std::string path, OpenMode mode, std::shared_ptr<RunningReads> reads)
      : reads_(std::move(reads)), path_(std::move(path)), cached_(path_, flags_of(mode)) {
    if (mode != OpenMode::kDirect && mode != OpenMode::kReadDirect) return;
    // A file system without O_DIRECT refuses the flag, and then writes simply go through the cache.
    fcntl(direct_.emplace(path_, flags_of(mode)).number(), F_SETFL, O_DIRECT);
  }

  uint64_t size() const override { return status().st_size; }
  uint64_t allocated_bytes() const override { return status().st_blocks * S_BLKSIZE; }

  Bytes read(uint64_t offset, size_t size) const override {
    // Replaying a log through the page cache would fill gigabytes of it with what is never read again.
    const bool direct = direct_ && (offset | size) % kDirectAlignment == 0;
    Buffer buffer;
    buffer.extend(size + (direct ? kDirectAlignment : 0));
    const size_t start = direct ? -reinterpret_cast<uintptr_t>(buffer.data()) % kDirectAlignment : 0;
    size_t done = 0;
    const RunningReads::Entry running(*reads_);
    while (done < size) {
      const int file = (direct && done % kDirectAlignment == 0 ? *direct_ : cached_).number();
      const ssize_t count = pread(file, buffer.data() + start + done, size - done, offset + done);
      if (count == 0) break;
      if (count < 0 && errno != EINTR) throw_io_error("read", path_);
      done += std::max<ssize_t>(count, 0);
    }
    return buffer.share().slice(start, done);
  }

  void expect_random_reads() const override { posix_fadvise(cached_.number(), 0, 0, POSIX_FADV_RANDOM); }

  void prefetch(uint64_t offset, size_t size) const override {
    posix_fadvise(cached_.number(), offset, size, POSIX_FADV_WILLNEED);
  }

  void write(uint64_t offset, std::string_view bytes) override {
    const int file = (direct_ ? *direct_ : cached_).number();
    for (size_t done = 0; done < bytes.size();) {
      const ssize_t count = pwrite(file, bytes.data() + done, bytes.size() - done, offset + done);
      if (count < 0 && (errno == ENOSPC || errno == EDQUOT))
        throw Retryable(
            Error(sqlstate::kIo, "cannot write {}: {}", path_, std::generic_category().message(errno)));
      if (count < 0 && errno != EINTR) throw_io_error("write", path_);
      done += std::max<ssize_t>(count, 0);
    }
  }

  void allocate(uint64_t bytes) override {
    while (fallocate(cached_.number(), FALLOC_FL_KEEP_SIZE, 0, bytes) != 0) {
      if (errno == EOPNOTSUPP) break;
      if (errno != EINTR) throw_io_error("allocate", path_);
    }
    // ZFS reports success, and allocates nothing.
    if (allocated_bytes() < bytes)
      throw Error(sqlstate::kUnsupported, "cannot allocate {}: its file system does not do that", path_);
  }

  void sync() override {
    if (fdatasync(cached_.number()) != 0) throw_io_error("sync", path_);
  }

 private:
  struct stat status() const {
    struct stat found{};
    if (fstat(cached_.number(), &found) != 0) throw_io_error("measure", path_);
    return found;
  }

  std::shared_ptr<RunningReads> reads_;
  std::string path_;
  Descriptor cached_;
  std::optional<Descriptor> direct_;
};

class PosixDisk final : public Disk {
 public:
  PosixDisk(const std::string& directory, const Address& node, const std::string& witness_directory)
      : root_(fs::weakly_canonical(fs::absolute(directory))),
        lock_(make_durably(root_), O_RDONLY | O_DIRECTORY) {
    if (!node.empty()) witness_.emplace(node, witness_directory);
    if (flock(lock_.number(), LOCK_EX | LOCK_NB) != 0) {
      throw Error(sqlstate::kIo, "another process is using {}", root_.native());
    }
  }

  std::shared_ptr<File> open(const std::string& path, OpenMode mode) override {
    return std::make_shared<PosixFile>(root_ / path, mode, reads_);
  }

  bool exists(const std::string& path) override {
    std::error_code error;
    const bool found = fs::exists(root_ / path, error);
    check(error, "find", root_ / path);
    return found;
  }

  std::vector<std::string> list(const std::string& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator next(root_ / directory, error), end; next != end; next.increment(error)) {
      names.push_back(next->path().filename());
    }
    if (error != std::errc::no_such_file_or_directory) check(error, "list", root_ / directory);
    std::ranges::sort(names);
    return names;
  }

  void make_directory(const std::string& path) override { make_durably(root_ / path); }

  void rename(const std::string& from, const std::string& to) override {
    std::error_code error;
    fs::rename(root_ / from, root_ / to, error);
    check(error, "rename", root_ / from);
  }

  void remove(const std::string& path) override {
    std::error_code error;
    fs::remove_all(root_ / path, error);
    if (error != std::errc::no_such_file_or_directory) check(error, "remove", root_ / path);
  }

  void sync_directory(const std::string& path) override { sync_names(root_ / path); }

  uint64_t free_bytes() override {
    struct statvfs status{};
    if (fstatvfs(lock_.number(), &status) != 0) throw_io_error("measure", root_.native());
    // One that has no size, such as ramfs, is never full.
    return status.f_blocks == 0 ? uint64_t{1} << 50 : status.f_bavail * status.f_frsize;
  }

  Duration read_delay() const override { return reads_->longest(); }

  std::optional<Bytes> read_witness() override { return witness_.value().read(); }
  void write_witness(std::string_view bytes) override { witness_.value().write(bytes); }
  std::optional<Bytes> read_witness_notes() override { return witness_.value().read_notes(); }
  void write_witness_notes(std::string_view bytes) override { witness_.value().write_notes(bytes); }
  uint64_t boot_id() override { return witness_.value().boot_id(); }

 private:
  fs::path root_;
  Descriptor lock_;
  std::optional<Witness> witness_;
  std::shared_ptr<RunningReads> reads_ = std::make_shared<RunningReads>();
};

}  // namespace

std::shared_ptr<File> open_posix_file(const std::string& path, OpenMode mode) {
  return std::make_shared<PosixFile>(path, mode, std::make_shared<RunningReads>());
}

void make_directory_durably(const std::string& path) { make_durably(path); }

std::unique_ptr<Disk> open_posix_disk(const std::string& directory, const Address& node,
                                      const std::string& witness_directory) {
  return std::make_unique<PosixDisk>(directory, node, witness_directory);
}

}  // namespace millrace
