// What queries may hold in memory on one node.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "base/error.h"
#include "base/memory.h"

namespace millrace::query {

// One query's share. Thread-safe.
class QueryMemory {
 public:
  // The bytes that all queries on the node hold.
  using Pool = std::atomic<size_t>;

  // `limit_bytes` lowers the limit, which is otherwise most of the node's share for queries.
  QueryMemory(MemoryBudget& budget, std::shared_ptr<Pool> pool, std::optional<size_t> limit_bytes)
      : budget_(budget),
        pool_(std::move(pool)),
        limit_bytes_(std::min(limit_bytes.value_or(SIZE_MAX), budget.queries_bytes_max() / 4 * 3)) {}

  size_t limit_bytes() const { return limit_bytes_; }
  size_t peak_bytes() const { return peak_bytes_; }

 private:
  friend class Holding;

  MemoryBudget& budget_;
  std::shared_ptr<Pool> pool_;
  size_t limit_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<size_t> peak_bytes_ = 0;
};

// Bytes counted against a query for as long as this lives.
class Holding {
 public:
  explicit Holding(std::shared_ptr<QueryMemory> query) : query_(std::move(query)), charge_(query_->budget_) {}
  Holding(const Holding&) = delete;
  ~Holding() { count(0); }

  size_t bytes() const { return charge_.bytes(); }

  // Throws if the query has grown past its limit. When queries together are past theirs, a large one that
  // grows fails, so that small ones still run.
  void set(size_t bytes) {
    const bool grows = bytes > charge_.bytes();
    const size_t used = count(bytes);
    if (!grows) return;
    if (used > query_->peak_bytes_) query_->peak_bytes_ = used;
    if (used > query_->limit_bytes_) {
      throw Error(sqlstate::kOutOfMemory, "the query needs more than its {} MiB of memory on one node",
                  query_->limit_bytes_ >> 20);
    }
    const size_t pool_bytes_max = query_->budget_.queries_bytes_max();
    if (*query_->pool_ > pool_bytes_max && used > pool_bytes_max / kSmallShare) {
      throw Error(sqlstate::kOutOfMemory, "running queries use all of a node's {} MiB of memory for queries",
                  pool_bytes_max >> 20);
    }
  }

 private:
  static constexpr size_t kSmallShare = 32;

  size_t count(size_t bytes) {
    const size_t change = bytes - charge_.bytes();
    charge_.set(bytes);
    *query_->pool_ += change;
    return query_->used_bytes_ += change;
  }

  std::shared_ptr<QueryMemory> query_;
  MemoryCharge charge_;
};

}  // namespace millrace::query
