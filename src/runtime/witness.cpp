#include "runtime/witness.h"

#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <atomic>
#include <random>

namespace millrace {

namespace {

// A write fills the spare slot and then counts itself, so a kill at any moment leaves a whole value.
template <size_t kBytesMax>
class SharedValue {
 public:
  std::optional<Bytes> read() const {
    const Slot& slot = slots_[writes_ % 2];
    if (writes_ == 0 || slot.size > kBytesMax) return std::nullopt;
    return Bytes::copy_of({slot.bytes, slot.size});
  }

  void write(std::string_view bytes) {
    invariant(bytes.size() <= kBytesMax, "the witness is small");
    Slot& slot = slots_[(writes_ + 1) % 2];
    slot.size = bytes.copy(slot.bytes, bytes.size());
    ++writes_;
  }

 private:
  struct Slot {
    uint32_t size;
    char bytes[kBytesMax];
  };

  std::atomic<uint64_t> writes_;
  Slot slots_[2];
};

}  // namespace

struct Witness::Page {
  SharedValue<2040> witness;
  SharedValue<Disk::kWitnessNotesBytesMax> notes;
  uint64_t boot_id;  // Zero until it is drawn.
};

void Witness::check_directory(const std::string& directory) {
  struct statfs status{};
  if (statfs(directory.c_str(), &status) != 0) throw_io_error("find", directory);
  if (status.f_type == TMPFS_MAGIC) return;
  throw Error(sqlstate::kInvalidParameter, "the witness must not outlast a reboot, so {} must be on a tmpfs",
              directory);
}

std::string Witness::path_for(const Address& node, const std::string& directory) {
  std::string name = node;
  std::ranges::replace(name, '/', '_');
  return fmt::format("{}/millrace-{}-{}", directory, geteuid(), name);
}

Witness::Witness(const Address& node, const std::string& directory)
    : file_(path_for(node, directory), O_RDWR | O_CREAT | O_NOFOLLOW) {
  const std::string path = path_for(node, directory);
  struct stat status{};
  if (fstat(file_.number(), &status) != 0 || status.st_uid != geteuid()) {
    throw Error(sqlstate::kIo, "{} belongs to another user", path);
  }
  if (flock(file_.number(), LOCK_EX | LOCK_NB) != 0) {
    throw Error(sqlstate::kIo, "another node on this machine is also named {}", node);
  }
  if (fallocate(file_.number(), 0, 0, sizeof(Page)) != 0) throw_io_error("allocate", path);
  // A mapping keeps its descriptor's lock, and can outlive a killed process while `ps` is looking at it.
  const Descriptor unlocked(path, O_RDWR | O_NOFOLLOW);
  void* memory = mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, unlocked.number(), 0);
  if (memory == MAP_FAILED) throw_io_error("map", path);
  page_ = static_cast<Page*>(memory);
  if (std::random_device device; page_->boot_id == 0)
    page_->boot_id = std::uniform_int_distribution<uint64_t>(1)(device);
}

Witness::~Witness() { munmap(page_, sizeof(Page)); }

std::optional<Bytes> Witness::read() {
  const std::scoped_lock lock(mutex_);
  return page_->witness.read();
}

void Witness::write(std::string_view bytes) {
  const std::scoped_lock lock(mutex_);
  page_->witness.write(bytes);
}

std::optional<Bytes> Witness::read_notes() {
  const std::scoped_lock lock(mutex_);
  return page_->notes.read();
}

void Witness::write_notes(std::string_view bytes) {
  const std::scoped_lock lock(mutex_);
  page_->notes.write(bytes);
}

uint64_t Witness::boot_id() const { return page_->boot_id; }

}  // namespace millrace
