// Cutting a batch by the bytes that will be computed from it.
#pragma once

#include "expr/evaluator.h"

namespace millrace::expr {

// Immutable, cheap to copy and safe on any thread.
class BatchCutter {
 public:
  // For somebody who computes and holds all these values for each row.
  explicit BatchCutter(std::span<const Expr> values);

  // False if any batch of so many rows fits. `bytes_max` can only lower the usual limit.
  bool may_cut(size_t rows, size_t bytes_max = SIZE_MAX) const;
  // How many of the selected rows to take at a time: at least one. Strings are judged by a sample.
  size_t rows_that_fit(const Batch& batch, Selection rows = {}, size_t bytes_max = SIZE_MAX) const;

 private:
  size_t slot_bytes_ = 0;
  std::vector<std::shared_ptr<const Node>> strings_;
};

}  // namespace millrace::expr
