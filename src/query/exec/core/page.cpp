#include "query/exec/core/page.h"

#include "base/async.h"

namespace millrace::query {
namespace {

// A page this small is decoded faster than it is handed to a worker.
constexpr size_t kLightBytes = 32 << 10;

}  // namespace

Page::Page(MemoryPtr memory, Bytes encoded, Place place)
    : memory_(std::move(memory)), holding_(memory_), size_(encoded.size()) {
  if (place == Place::kMemory) {
    holding_.set(size_);
    // A copy, because the bytes may pin a far larger buffer.
    held_ = Bytes::copy_of(encoded.view());
    memory_->page_bytes_ += size_;
    return;
  }
  file_ = memory_->spill_file();
  offset_ = file_->append(encoded.view());
  checksum_ = checksum(encoded.view());
  memory_->spilled_bytes_ += size_;
}

Bytes Page::encoded() const {
  if (!file_) return held_;
  Bytes bytes = file_->read(offset_, size_);
  if (checksum(bytes.view()) != checksum_) throw Error(sqlstate::kDamaged, "a query's spill file is damaged");
  return bytes;
}

PagePtr spill(const MemoryPtr& memory, const Batch& rows) {
  return std::make_shared<Page>(memory, to_bytes(rows), Page::Place::kDisk);
}

PagePtr keep(const MemoryPtr& memory, const Batch& rows) {
  const Bytes encoded = to_bytes(rows);
  return std::make_shared<Page>(
      memory, encoded, memory->has_room_for_page(encoded.size()) ? Page::Place::kMemory : Page::Place::kDisk);
}

Task<PagePtr> keep(Runtime& runtime, MemoryPtr memory, Bytes encoded) {
  if (memory->has_room_for_page(encoded.size()))
    co_return std::make_shared<Page>(memory, encoded, Page::Place::kMemory);
  co_return co_await offload(runtime, Priority::kScan, [memory, encoded] {
    return std::make_shared<Page>(memory, encoded, Page::Place::kDisk);
  });
}

Task<PagePtr> keep(Runtime& runtime, MemoryPtr memory, Batch rows) {
  return offload(runtime, Priority::kScan,
                 [memory = std::move(memory), rows = std::move(rows)] { return keep(memory, rows); });
}

Task<Bytes> read_encoded(Runtime& runtime, PagePtr page) {
  if (!page->is_on_disk()) co_return page->encoded();
  co_return co_await offload(runtime, Priority::kScan, [page] { return page->encoded(); });
}

Task<Batch> read(Runtime& runtime, PagePtr page) {
  if (!page->is_on_disk() && page->size() <= kLightBytes) co_return page->rows();
  co_return co_await offload(runtime, Priority::kScan, [page] { return page->rows(); });
}

}  // namespace millrace::query
