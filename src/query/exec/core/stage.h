// Operators as they run: plain computation, which works the same on any node and any thread.
#pragma once

#include "expr/evaluator.h"
#include "query/exec/core/page.h"
#include "query/plan/op.h"

namespace millrace::partition {
class Dimensions;
}

namespace millrace::query {

// The most rows that a stage makes in one step.
inline constexpr size_t kStepRows = 8192;

// A table with so many groups still fits a core's own cache. It is less for a query that has little memory.
// One more block of rows must not make the table double.
inline size_t cached_groups_max(const QueryMemory& memory) {
  return std::clamp<size_t>(memory.work_bytes() >> 12, 16, 27'000);
}

// Rows of a batch. A filter passes on its choice, so that only the columns still needed are copied.
struct Chunk {
  Batch batch;
  std::optional<Rows> rows;  // They ascend.
  bool is_summary = false;   // See SummaryRoute.

  size_t size() const { return rows ? rows->size() : batch.rows; }
  expr::Selection selection() const { return rows ? expr::Selection(*rows) : std::nullopt; }
  Batch dense() && { return rows ? batch.take(*rows) : std::move(batch); }
};

// Each call is one short step.
class Stage {
 public:
  virtual ~Stage() = default;

  // Only after pull() has given nothing. The chunk has rows.
  virtual void push(Chunk input) = 0;
  // There is no more input.
  virtual void finish() {}
  // Nothing if it needs input or has ended. A chunk without rows means that it is still at work.
  virtual std::optional<Chunk> pull() = 0;
  // Whether more input would make no difference.
  virtual bool satisfied() const { return false; }
  virtual size_t memory_bytes() const { return 0; }
  // Of a sort with a limit: the worst value of its first key that can still matter, once that is known.
  virtual const Column* cutoff() const { return nullptr; }
  // Of a sort that keeps one row for each key: the keys so far, then a bigint that each one's row is at least
  // as good as in the next ordering key.
  virtual std::optional<Batch> front_runners() const { return std::nullopt; }
};

// Where a stage spills.
struct Room {
  MemoryPtr memory;
  uint32_t depth = 0;  // How often its input has been divided by key already.
};

std::unique_ptr<Stage> make_stage(const Filter& filter);
std::unique_ptr<Stage> make_stage(const Project& project);
std::unique_ptr<Stage> make_stage(const Limit& limit);
std::unique_ptr<Stage> make_stage(const Hop& hop);
std::unique_ptr<Stage> make_stage(const Unnest& unnest);
// Unless the lookup holds its rows, `partition` must have the dimensions of whichever partition is being
// read.
std::unique_ptr<Stage> make_stage(const Lookup& lookup, const partition::Dimensions* partition);
const partition::Dimension& dimension_of(const Lookup& lookup, const partition::Dimensions* partition);
std::unique_ptr<Stage> make_stage(const Distinct& distinct, std::span<const Type> input, const Room& room);
std::unique_ptr<Stage> make_stage(const Aggregate& aggregate, const Room& room);
// What the one above gives for a partial aggregate.
std::unique_ptr<Stage> make_partial_stage(const Aggregate& aggregate, const Room& room);
std::unique_ptr<Stage> make_stage(const Sort& sort, std::span<const Type> input, const Room& room);
// For a join that has right_rows, and for one that has right_pages.
std::unique_ptr<Stage> make_stage(const Join& join, std::span<const Type> input);
std::unique_ptr<Stage> make_spilling_stage(const Join& join, std::span<const Type> input, const Room& room);
// Its input must be sorted by the window's partition and order.
std::unique_ptr<Stage> make_stage(const Window& window, std::span<const Type> input);

// Cuts the input of `op` so that what that computes from a chunk is small. Null if there is no need.
std::unique_ptr<Stage> make_cutting_stage(const Op& op, MemoryPtr memory);

// `begin`, `begin` + 1, ... up to `end`.
Rows row_range(size_t begin, size_t end);

}  // namespace millrace::query
