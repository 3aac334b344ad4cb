#include "runtime/vm_clock.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstddef>

namespace millrace {

struct VmClock::Page {
  static constexpr uint32_t kMagic = 0x4b4c4356;
  static constexpr uint64_t kHasGeneration = 1 << 8;

  uint32_t magic;
  std::byte unused_before_flags[20];
  uint64_t flags;
  std::byte unused_times[72];
  std::atomic<uint64_t> generation;
};

VmClock::VmClock(const std::string& path) {
  static_assert(offsetof(Page, flags) == 24 && offsetof(Page, generation) == 104);
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return;
  void* memory = mmap(nullptr, sizeof(Page), PROT_READ, MAP_SHARED, file, 0);
  close(file);
  if (memory != MAP_FAILED) page_ = static_cast<Page*>(memory);
}

VmClock::~VmClock() {
  if (page_ != nullptr) munmap(page_, sizeof(Page));
}

uint64_t VmClock::generation() const {
  const bool counts =
      page_ != nullptr && page_->magic == Page::kMagic && (page_->flags & Page::kHasGeneration) != 0;
  return counts ? page_->generation.load() : 0;
}

}  // namespace millrace
