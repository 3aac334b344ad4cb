#include "base/reserving_disk.h"

#include "base/spare_files.h"

namespace millrace {
namespace {

// The more there are, the less another program can take when one of them is given up.
constexpr size_t kPieces = 32;

// Open files share it, since they may outlive the disk.
class Reserve {
 public:
  explicit Reserve(std::shared_ptr<Disk> disk) : disk_(std::move(disk)), files_(*disk_, "free") {}

  uint64_t bytes() const { return files_.bytes(); }
  // Two pieces stay free, or every write would have to give one up again.
  void fill(uint64_t bytes) { files_.fill(kPieces, bytes / kPieces, 2 * bytes / kPieces); }

  // `call` must be safe to repeat.
  template <class Call>
  void draw_for(Call call) {
    if (!error_if_full(call)) return;
    const std::scoped_lock lock(drawing_);
    uint64_t given_up_bytes = 0;
    while (const std::exception_ptr error = error_if_full(call)) {
      const uint64_t bytes = give_up_piece();
      if (bytes == 0) std::rethrow_exception(error);
      given_up_bytes = bytes;
    }
    take_back(given_up_bytes);
  }

 private:
  template <class Call>
  static std::exception_ptr error_if_full(Call& call) {
    try {
      call();
      return nullptr;
    } catch (const Error& error) {
      if (!is_disk_full(error)) throw;
      return std::current_exception();
    }
  }

  // Returns its bytes. It never throws, since the caller's own error says whether it may try again.
  uint64_t give_up_piece() {
    try {
      const std::optional<std::string> path = files_.take();
      if (!path) return 0;
      const uint64_t bytes = disk_->open(*path, OpenMode::kRead)->allocated_bytes();
      disk_->remove(*path);
      disk_->sync_directory(SpareFiles::kFolder);  // A journaling file system frees the blocks only then.
      return bytes;
    } catch (const Error&) {
      return 0;
    }
  }

  // A program that goes on writing would otherwise get what the call has left of a piece.
  void take_back(uint64_t piece_bytes) {
    constexpr uint64_t kSlackBytes = 16 << 10;  // For the file system's own records.
    try {
      const uint64_t left_bytes = std::min(disk_->free_bytes(), piece_bytes);
      if (left_bytes > 2 * kSlackBytes) files_.add(left_bytes - kSlackBytes);
    } catch (const Error&) {
      return;  // The call itself has succeeded.
    }
  }

  std::mutex drawing_;
  std::shared_ptr<Disk> disk_;
  SpareFiles files_;
};

class ReservingFile final : public File {
 public:
  ReservingFile(std::shared_ptr<File> file, std::shared_ptr<Reserve> reserve)
      : reserve_(std::move(reserve)), file_(std::move(file)) {}

  void write(uint64_t offset, std::string_view bytes) override {
    reserve_->draw_for([&] { file_->write(offset, bytes); });
  }

  uint64_t size() const override { return file_->size(); }
  Bytes read(uint64_t offset, size_t size) const override { return file_->read(offset, size); }
  void expect_random_reads() const override { file_->expect_random_reads(); }
  void prefetch(uint64_t offset, size_t size) const override { file_->prefetch(offset, size); }
  void allocate(uint64_t bytes) override {
    reserve_->draw_for([&] { file_->allocate(bytes); });
  }
  uint64_t allocated_bytes() const override { return file_->allocated_bytes(); }
  void sync() override { file_->sync(); }

 private:
  std::shared_ptr<Reserve> reserve_;
  std::shared_ptr<File> file_;
};

class ReservingDisk final : public Disk {
 public:
  explicit ReservingDisk(std::shared_ptr<Disk> disk)
      : disk_(std::move(disk)), reserve_(std::make_shared<Reserve>(disk_)) {}

  uint64_t reserved_bytes() const override { return reserve_->bytes(); }
  void fill_reserve(uint64_t bytes) override { reserve_->fill(bytes); }

  std::shared_ptr<File> open(const std::string& path, OpenMode mode) override {
    if (mode == OpenMode::kRead || mode == OpenMode::kReadDirect) return disk_->open(path, mode);
    std::shared_ptr<File> file;
    reserve_->draw_for([&] { file = disk_->open(path, mode); });
    return std::make_shared<ReservingFile>(std::move(file), reserve_);
  }
  void make_directory(const std::string& path) override {
    reserve_->draw_for([&] { disk_->make_directory(path); });
  }
  void rename(const std::string& from, const std::string& to) override {
    reserve_->draw_for([&] { disk_->rename(from, to); });
  }

  bool exists(const std::string& path) override { return disk_->exists(path); }
  std::vector<std::string> list(const std::string& directory) override { return disk_->list(directory); }
  void remove(const std::string& path) override { disk_->remove(path); }
  void sync_directory(const std::string& path) override { disk_->sync_directory(path); }
  uint64_t free_bytes() override { return disk_->free_bytes(); }
  Duration read_delay() const override { return disk_->read_delay(); }
  std::optional<Bytes> read_witness() override { return disk_->read_witness(); }
  void write_witness(std::string_view bytes) override { disk_->write_witness(bytes); }
  std::optional<Bytes> read_witness_notes() override { return disk_->read_witness_notes(); }
  void write_witness_notes(std::string_view bytes) override { disk_->write_witness_notes(bytes); }
  uint64_t boot_id() override { return disk_->boot_id(); }

 private:
  std::shared_ptr<Disk> disk_;
  std::shared_ptr<Reserve> reserve_;
};

}  // namespace

std::unique_ptr<Disk> with_reserve(std::shared_ptr<Disk> disk) {
  return std::make_unique<ReservingDisk>(std::move(disk));
}

}  // namespace millrace
