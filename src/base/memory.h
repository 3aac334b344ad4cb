// A node's one memory budget.
#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

namespace millrace {

// Counts what the large users of memory hold, so that each can push back, flush or fail in time. Thread-safe.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  size_t limit_bytes() const { return limit_bytes_; }
  size_t used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }

  // How the budget is divided. The rest is for buffers and the allocator's slack.
  size_t slices_bytes_max() const { return limit_bytes_ / 100 * 40; }
  size_t windows_bytes_max() const { return limit_bytes_ / 100 * 25; }
  size_t queries_bytes_max() const { return limit_bytes_ / 100 * 15; }

 private:
  friend class MemoryCharge;

  size_t limit_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
};

// Bytes counted against a budget for as long as this lives.
class MemoryCharge {
 public:
  explicit MemoryCharge(MemoryBudget& budget) : budget_(&budget) {}
  MemoryCharge(MemoryCharge&& other) noexcept
      : budget_(other.budget_), bytes_(std::exchange(other.bytes_, 0)) {}
  ~MemoryCharge() { set(0); }

  size_t bytes() const { return bytes_; }
  void set(size_t bytes) {
    budget_->used_bytes_.fetch_add(bytes - std::exchange(bytes_, bytes), std::memory_order_relaxed);
  }

 private:
  MemoryBudget* budget_;
  size_t bytes_ = 0;
};

}  // namespace millrace
