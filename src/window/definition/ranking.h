// Picks the top groups of a window, in two steps. Whoever has some of the groups nominates those that are top
// among them, since no other can be among all. Whoever has all the nominees makes the view's rows of them.
#pragma once

#include "column/kernels.h"
#include "expr/evaluator.h"
#include "window/definition/event.h"
#include "window/definition/plan.h"

namespace millrace::window {

// Immutable, and safe on any thread.
class Ranking {
 public:
  // `plan` has a top.
  explicit Ranking(const ViewPlan& plan);

  // Of a group: all that ViewPlan::having sees.
  std::span<const uint32_t> columns() const { return columns_; }
  // Gives `result` the best of `groups`, as they are and in the order of their keys. Throws what the view's
  // expressions throw.
  void nominate(const Batch& groups, WindowResult& result) const;
  // Its rows come by partition, and then by rank. An error of the view's expressions makes it fail.
  WindowResult decide(WindowResult nominees) const;

  // For nominees that are too many to decide at once, and are taken in the order of the view's rows.
  struct Progress {
    Batch last;  // The last group that has been decided, if any.
    int64_t in_partition = 0;
    int64_t rank = 0;
  };
  // The first of `some` and `more` that come after those decided, in order. `more` has a row.
  Batch next_of(const Batch& some, const Batch& more, const Progress& progress, size_t rows_max) const;
  // `nominees` has the next groups, in order.
  WindowResult decide_next(WindowResult nominees, Progress& progress) const;

 private:
  Rows contenders(const Batch& values) const;
  Batch ranked(const Batch& groups, const Batch& values, RowSpan rows, Progress& progress) const;
  WindowResult with_rows(WindowResult window, const std::function<Batch()>& rank) const;
  Batch keys_of(const Batch& groups) const;

  uint64_t count_;
  size_t key_count_;
  std::vector<uint32_t> columns_;
  expr::Projection values_;  // Those of the partition, those of the order, and the keys.
  std::vector<SortKey> by_all_;
  size_t partition_count_;
  size_t deciding_count_;  // Groups that agree in this many values have the same rank.
  expr::Evaluator filter_;
  expr::Projection outputs_;
};

}  // namespace millrace::window
