// Sorted runs of rows, in memory or on disk, and merging them.
#pragma once

#include <deque>

#include "column/builder.h"
#include "column/kernels.h"
#include "query/exec/core/stage.h"

namespace millrace::query {

// The columns that a sort holds: its input's, then those of its keys that are computed.
struct SortLayout {
  SortLayout(const Sort& sort, std::span<const Type> input);

  // The rows in order, without those that DISTINCT ON drops.
  Rows order(const Batch& rows) const;

  size_t input_width;
  std::vector<Expr> values;
  std::vector<Type> types;
  std::vector<SortKey> keys;
  size_t distinct_keys;
};

struct SortedRun {
  Batch rows;
  std::deque<PagePtr> pages;  // These follow.
  size_t page_bytes = 0;      // What `rows` hold on to, if they came from a page.
};

// Writes a run to disk.
class RunWriter {
 public:
  RunWriter(std::span<const Type> types, MemoryPtr memory);

  void add(const Batch& rows);
  SortedRun finish();

 private:
  void end_page();

  std::vector<Type> types_;
  MemoryPtr memory_;
  BatchBuilder page_;
  SortedRun run_;
};

// Merges a batch at a time, which is several times faster than a heap of rows. It looks at the next rows of
// each run. Nothing further on comes before the least of their last ones, so all up to there are sorted
// together and given out.
class Merge {
 public:
  // It holds a page of each run on disk, so there should be no more of those.
  static constexpr size_t kWidth = 64;

  Merge(SortLayout layout, std::vector<SortedRun> runs)
      : layout_(std::move(layout)), runs_(std::move(runs)) {}

  // Nothing at the end. Before that, a batch may have no rows.
  std::optional<Batch> next();
  size_t memory_bytes() const;

 private:
  Batch take_safe_rows();
  void sort_some();

  SortLayout layout_;
  std::vector<SortedRun> runs_;
  Batch rows_;
  Rows order_;
  size_t given_ = 0;
  std::optional<Batch> previous_;  // The last row before rows_.
};

}  // namespace millrace::query
