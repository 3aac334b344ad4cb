// Evaluating an expression over batches.
#pragma once

#include <memory>

#include "expr/expr.h"

namespace millrace::expr {

// Some rows of a batch, or all of them if empty.
using Selection = std::optional<RowSpan>;

class Node;

// An expression made ready to run: functions are looked up, and patterns compiled. Immutable, cheap to copy
// and safe on any thread. Columns that the expression does not use may be empty.
//
// Evaluation throws Error only for a row that SQL would evaluate: CASE, COALESCE, AND and OR guard what comes
// after, from left to right. Rows whose strings take much memory on the way to their results are computed a
// few at a time. To keep the results themselves small, see BatchCutter.
class Evaluator {
 public:
  explicit Evaluator(const Expr& expr);

  // One value for each selected row.
  Column evaluate(const Batch& batch, Selection rows = {}) const;
  // Those of the selected rows for which a condition is true, in their order.
  Rows filter(const Batch& batch, Selection rows = {}) const;

 private:
  std::shared_ptr<const Node> root_;
};

// Several expressions, which make a batch.
class Projection {
 public:
  Projection() = default;
  explicit Projection(std::span<const Expr> exprs) : columns_(exprs.begin(), exprs.end()) {}

  Batch evaluate(const Batch& batch, Selection rows = {}) const;

 private:
  std::vector<Evaluator> columns_;
};

// The constant that an expression without columns gives.
Expr evaluate_constant(const Expr& expr);

}  // namespace millrace::expr
