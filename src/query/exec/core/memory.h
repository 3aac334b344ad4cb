// What queries may hold in memory on one node.
#pragma once

#include <algorithm>
#include <memory>

#include "base/runtime.h"
#include "base/spill_space.h"
#include "query/exec/core/usage.h"

namespace millrace::query {

// What a query asks of every node that works for it. Each node may set lower limits.
struct Allowance {
  uint64_t query = 0;                  // Tells the parts of one query from those of another.
  uint64_t memory_bytes = UINT64_MAX;  // Past this it fails.
  uint64_t work_bytes = UINT64_MAX;    // Past this one operator spills.
  bool may_spill = true;               // Rows that spill wait for the end of the input, if there is one.
  std::string user;                    // Whose turns it takes.
  Since<9> since_9;
  StatementId statement;  // That its cost counts for.
};

// What all queries on a node draw on.
struct QueryPool {
  QueryPool(Runtime& runtime, std::shared_ptr<SpillSpace> spill)
      : budget(runtime.memory()),
        session_bytes(runtime.metrics()["session_bytes"]),
        spill(std::move(spill)) {}

  // Every statement may hold a few batches that nothing counts, so the more there are, the smaller those get.
  size_t batch_bytes_max(size_t columns) const;

  MemoryBudget& budget;
  const Metrics::Value& session_bytes;  // See SessionMemory.
  std::atomic<size_t> used_bytes = 0;
  std::atomic<size_t> queries = 0;
  size_t window_bytes = 0;  // Of views' windows that are being read. Only for the loop.
  std::shared_ptr<SpillSpace> spill;
};

// One query's share. Thread-safe.
class QueryMemory {
 public:
  QueryMemory(std::shared_ptr<QueryPool> pool, const Allowance& asked,
              std::shared_ptr<Usage> usage = std::make_shared<Usage>());
  ~QueryMemory();

  const Allowance& allowance() const { return allowance_; }
  const std::shared_ptr<Usage>& usage() const { return usage_; }
  size_t limit_bytes() const { return allowance_.memory_bytes; }
  size_t work_bytes() const { return allowance_.work_bytes; }
  // How much of its pages stay in memory.
  size_t page_bytes_max() const { return std::min(size_t{64} << 20, work_bytes() / 2); }
  size_t batch_bytes_max(size_t columns) const { return pool_->batch_bytes_max(columns); }
  size_t used_bytes() const { return used_bytes_; }
  size_t peak_bytes() const { return peak_bytes_; }
  uint64_t spilled_bytes() const { return spilled_bytes_; }

  // Whether an operator that holds this much should spill rather than grow. It says so early enough that a
  // hash table can still double.
  bool is_crowded_by(size_t bytes) const;
  bool has_room_for_page(size_t bytes) const;

  Duration time_taken{};  // By its jobs on this node. Only for the loop.
  // Whether a node near its limit may make it wait, or stop it. Not if that would leave a statement half
  // done.
  bool gives_way = true;

 private:
  friend class Holding;
  friend class Page;

  // The file to append to. Blocks.
  std::shared_ptr<SpillFile> spill_file();

  std::shared_ptr<QueryPool> pool_;
  Allowance allowance_;
  std::shared_ptr<Usage> usage_;
  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<size_t> peak_bytes_ = 0;
  std::atomic<size_t> page_bytes_ = 0;
  std::atomic<uint64_t> spilled_bytes_ = 0;
  std::mutex mutex_;
  std::weak_ptr<SpillFile> spill_file_;
};

using MemoryPtr = std::shared_ptr<QueryMemory>;

// Bytes counted against a query for as long as this lives.
class Holding {
 public:
  explicit Holding(MemoryPtr query) : query_(std::move(query)), charge_(query_->pool_->budget) {}
  Holding(const Holding&) = delete;
  ~Holding() { count(0); }

  size_t bytes() const { return charge_.bytes(); }

  // Throws if the query has grown past its limit. When queries together are past theirs, a large one that
  // grows fails, so that small ones still run.
  void set(size_t bytes);
  // For the buffers of a result that is under way, which last as long as its client dawdles. Any number of
  // those may be open, so here a small query fails too.
  void set_for_streaming(size_t bytes);

 private:
  size_t count(size_t bytes);

  MemoryPtr query_;
  MemoryCharge charge_;
};

}  // namespace millrace::query
