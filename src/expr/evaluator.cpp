#include "expr/evaluator.h"

#include "expr/nodes/node.h"

namespace millrace::expr {

Evaluator::Evaluator(const Expr& expr) : root_(compile(expr)) {}

Column Evaluator::evaluate(const Batch& batch, Selection rows) const {
  if (rows ? rows->empty() : batch.rows == 0) return {root_->type()};
  return rows ? root_->evaluate_rows(batch, *rows) : root_->evaluate(batch);
}

Rows Evaluator::filter(const Batch& batch, Selection rows) const {
  if (batch.rows == 0) return {};
  return rows ? root_->filter_rows(batch, *rows) : root_->filter(batch);
}

Batch Projection::evaluate(const Batch& batch, Selection rows) const {
  Batch result{.rows = rows ? rows->size() : batch.rows};
  result.columns.reserve(columns_.size());
  for (const Evaluator& column : columns_) result.columns.push_back(column.evaluate(batch, rows));
  return result;
}

Expr evaluate_constant(const Expr& expr) { return constant(Evaluator(expr).evaluate({.rows = 1})); }

}  // namespace millrace::expr
