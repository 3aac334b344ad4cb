// Rows that a query has put by for later.
#pragma once

#include "base/task.h"
#include "column/column.h"
#include "query/exec/core/memory.h"

namespace millrace::query {

// An encoded Batch, in memory or in a spill file. Immutable, and safe on any thread.
class Page {
 public:
  enum class Place : uint8_t { kMemory, kDisk };

  // Blocks if it goes to disk.
  Page(MemoryPtr memory, Bytes encoded, Place place);
  Page(const Page&) = delete;
  ~Page() { memory_->page_bytes_ -= held_.size(); }

  size_t size() const { return size_; }
  bool is_on_disk() const { return file_ != nullptr; }

  // These block if it is on disk.
  Bytes encoded() const;
  Batch rows() const { return from_bytes<Batch>(encoded()); }

 private:
  MemoryPtr memory_;
  Holding holding_;
  Bytes held_;
  std::shared_ptr<SpillFile> file_;
  uint64_t offset_ = 0;
  uint32_t size_;
  uint32_t checksum_ = 0;
};

using PagePtr = std::shared_ptr<const Page>;
using Pages = std::vector<PagePtr>;

// What either end holds while such a page is on its way: copies of it, and rows that are not encoded.
inline size_t streaming_bytes(const QueryMemory& memory, const Bytes& page) {
  return 2 * page.size() + std::min(size_t{512} << 10, memory.work_bytes() / 16);
}

// For workers. keep() uses the disk only once the query has enough pages in memory.
PagePtr spill(const MemoryPtr& memory, const Batch& rows);
PagePtr keep(const MemoryPtr& memory, const Batch& rows);

// For the event loop.
Task<PagePtr> keep(Runtime& runtime, MemoryPtr memory, Bytes encoded);
Task<PagePtr> keep(Runtime& runtime, MemoryPtr memory, Batch rows);
Task<Bytes> read_encoded(Runtime& runtime, PagePtr page);
Task<Batch> read(Runtime& runtime, PagePtr page);

}  // namespace millrace::query
