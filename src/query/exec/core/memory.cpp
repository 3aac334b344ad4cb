#include "query/exec/core/memory.h"

#include "base/error.h"
#include "base/memory_gate.h"
#include "base/refusable.h"

namespace millrace::query {
namespace {

// A query with less than this part of the pool is not failed for the sake of others.
constexpr size_t kSmallShare = 32;
// The same, once small ones have filled it a second time.
constexpr size_t kTinyShare = 1024;
// An operator may always have this part of its query's limit, or it would spill a few rows at a time.
constexpr size_t kOperatorShareMin = 128;
constexpr size_t kBatchBytesMin = 16 << 10;
constexpr size_t kColumnBytesMin = 1 << 10;

// The budget is charged for all that a process uses beyond another 15%.
bool is_nearly_spent(const MemoryBudget& budget) {
  return budget.used_bytes() + budget.limit_bytes() / 100 * 15 >=
         MemoryMarks(budget.limit_bytes()).near_bytes;
}

}  // namespace

size_t QueryPool::batch_bytes_max(size_t columns) const {
  // Cursors keep their batches, however many queries come later.
  const size_t parts = static_cast<size_t>(session_bytes) > budget.limit_bytes() / 16 ? 32 : 4;
  return std::max({budget.queries_bytes_max() / parts / std::max<size_t>(queries, 1), kBatchBytesMin,
                   columns * kColumnBytesMin});
}

QueryMemory::QueryMemory(std::shared_ptr<QueryPool> pool, const Allowance& asked,
                         std::shared_ptr<Usage> usage)
    : pool_(std::move(pool)), allowance_(asked), usage_(std::move(usage)) {
  ++pool_->queries;
  Refusable::add_requests(1);
  allowance_.memory_bytes = std::min(asked.memory_bytes, pool_->budget.queries_bytes_max() / 4 * 3);
  allowance_.work_bytes = std::min(asked.work_bytes, allowance_.memory_bytes / 3);
}

QueryMemory::~QueryMemory() {
  --pool_->queries;
  Refusable::add_requests(-1);
}

bool QueryMemory::is_crowded_by(size_t bytes) const {
  const bool is_tight = used_bytes_ > limit_bytes() / 5 * 2 ||
                        pool_->used_bytes > pool_->budget.queries_bytes_max() / 5 * 2 ||
                        is_nearly_spent(pool_->budget);
  return allowance_.may_spill &&
         (bytes > work_bytes() || (is_tight && bytes > limit_bytes() / kOperatorShareMin));
}

bool QueryMemory::has_room_for_page(size_t bytes) const {
  const size_t all = page_bytes_ + bytes;
  return !allowance_.may_spill || (all <= page_bytes_max() && !is_crowded_by(all));
}

// A file's space comes back only when all of it is done with, so there are several, but never many.
std::shared_ptr<SpillFile> QueryMemory::spill_file() {
  const uint64_t file_bytes_max = std::max(uint64_t{64} << 20, pool_->spill->used_bytes() / 16);
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<SpillFile> file = spill_file_.lock();
  if (!file || file->size() > file_bytes_max) spill_file_ = file = std::make_shared<SpillFile>(pool_->spill);
  return file;
}

void Holding::set(size_t bytes) {
  const bool grows = bytes > charge_.bytes();
  const size_t used = count(bytes);
  if (!grows) return;
  if (used > query_->peak_bytes_) query_->peak_bytes_ = used;
  if (used > query_->limit_bytes()) {
    throw Error(sqlstate::kOutOfMemory,
                "the query needs more than its {} MiB of memory on one node for rows that cannot spill, such "
                "as those of one group, window partition or join key",
                query_->limit_bytes() >> 20);
  }
  const size_t pool_bytes_max = query_->pool_->budget.queries_bytes_max();
  const size_t all = query_->pool_->used_bytes;
  if (all > pool_bytes_max && used > pool_bytes_max / (all > 2 * pool_bytes_max ? kTinyShare : kSmallShare)) {
    throw Error(sqlstate::kOutOfMemory, "running queries use all of a node's {} MiB of memory for queries",
                pool_bytes_max >> 20);
  }
}

void Holding::set_for_streaming(size_t bytes) {
  const QueryPool& pool = *query_->pool_;
  if (charge_.bytes() == 0 && pool.used_bytes + bytes > pool.budget.queries_bytes_max()) {
    throw Error(sqlstate::kOutOfMemory, "a node has no memory for another large result; read or close some");
  }
  set(bytes);
}

size_t Holding::count(size_t bytes) {
  const size_t change = bytes - charge_.bytes();
  charge_.set(bytes);
  query_->pool_->used_bytes += change;
  return query_->used_bytes_ += change;
}

}  // namespace millrace::query
