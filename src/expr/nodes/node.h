// The tree that an Evaluator runs.
#pragma once

#include <algorithm>

#include "column/kernels.h"
#include "expr/columns.h"
#include "expr/functions/registry.h"
#include "expr/rewrite.h"

namespace millrace::expr {

// A step of evaluation. It computes all the rows of the batch that it is given, at least one; to leave rows
// out, its parent narrows the batch.
class Node {
 public:
  explicit Node(const Expr& expr) : type_(expr.type), can_fail_(expr::can_fail(expr)) {
    std::ranges::copy(columns_used(expr), std::back_inserter(columns_));
  }
  virtual ~Node() = default;

  virtual Column evaluate(const Batch& batch) const = 0;
  virtual Operand operand(const Batch& batch) const { return {evaluate(batch)}; }
  virtual Rows filter(const Batch& batch) const { return true_rows(evaluate(batch)); }

  Column evaluate_rows(const Batch& batch, RowSpan rows) const {
    return evaluate(narrow(batch, columns_, rows));
  }
  Rows filter_rows(const Batch& batch, RowSpan rows) const {
    return rows.empty() ? Rows() : gather(rows, filter(narrow(batch, columns_, rows)));
  }

  Type type() const { return type_; }
  bool uses_columns() const { return !columns_.empty(); }
  bool can_fail() const { return can_fail_; }

 private:
  Type type_;
  bool can_fail_;
  Rows columns_;
};

using NodePtr = std::unique_ptr<const Node>;

NodePtr compile(const Expr& expr);
std::vector<NodePtr> compile_all(std::span<const Expr> exprs);

// What compile() chooses from for a call. The first three give null for a call that is not of their kind.
NodePtr compile_control(const Expr& call);
NodePtr compile_quotient(const Expr& call);
NodePtr compile_small_numeric(const Expr& call);
NodePtr compile_function(const Expr& call);

}  // namespace millrace::expr
