#include "expr/nodes/node.h"

#include "expr/errors.h"
#include "expr/types.h"

namespace millrace::expr {
namespace {

// The rows share one string.
Column spread(const Column& one_row, size_t rows) {
  const auto copies = [rows]<class T>(const Bytes& slot, T) {
    return generate<T>(rows, [value = slot.as<T>()[0]](size_t) { return value; });
  };
  return {one_row.type,
          with_slot_type(one_row.type.layout(), [&](auto slot) { return copies(one_row.values, slot); }),
          one_row.is_null(0) ? copies(one_row.nulls, uint8_t{}) : Bytes(), one_row.strings};
}

class ColumnNode final : public Node {
 public:
  explicit ColumnNode(const Expr& expr) : Node(expr), index_(expr.index) {}
  Column evaluate(const Batch& batch) const override { return batch.columns[index_]; }

 private:
  uint32_t index_;
};

class ConstantNode final : public Node {
 public:
  explicit ConstantNode(const Expr& expr) : Node(expr), one_row_(repeat(expr)) {}
  Column evaluate(const Batch& batch) const override { return spread(one_row_, batch.rows); }
  Operand operand(const Batch& batch) const override {
    return one_row_.is_null(0) ? Operand{evaluate(batch)} : Operand{one_row_, true};
  }

 private:
  Column one_row_;
};

// A call that is the same for every row, but failed or cost too much when it was folded.
class UnfoldedNode final : public Node {
 public:
  UnfoldedNode(const Expr& expr, NodePtr call) : Node(expr), call_(std::move(call)) {}

  Column evaluate(const Batch& batch) const override {
    Workspace workspace;
    workspace.expect_shared(SIZE_MAX);
    return spread(call_->evaluate({.rows = 1}), batch.rows);
  }

 private:
  NodePtr call_;
};

// The kernel of IN has the list already, and that may have thousands of values.
std::span<const Expr> operands_of(const Expr& call) {
  return std::span(call.args).first(call.is_call("in") ? 1 : call.args.size());
}

class CallNode final : public Node {
 public:
  explicit CallNode(const Expr& expr) : Node(expr), args_(compile_all(operands_of(expr))) {
    const Overload& overload = Registry::instance().implementation(expr);
    kernel_ = overload.prepare(expr);
    const auto varying = std::ranges::find_if_not(expr.args, &Expr::is_constant);
    if (overload.strict && varying != expr.args.end() && varying->type.layout() == Layout::kString &&
        std::all_of(varying + 1, expr.args.end(), std::mem_fn(&Expr::is_constant))) {
      only_string_ = varying - expr.args.begin();
    }
    any_entry_is_safe_ = only_string_ && varying->type == kText && !overload.can_fail(expr);
  }

  Column evaluate(const Batch& batch) const override {
    note_work(batch.rows);
    Workspace workspace;
    Column result = call(batch);
    workspace.keep(result.strings.chars.size());
    return result;
  }

 private:
  Column call(const Batch& batch) const {
    std::vector<Operand> operands;
    operands.reserve(args_.size());
    for (const NodePtr& arg : args_) operands.push_back(arg->operand(batch));
    if (!only_string_ || operands[*only_string_].column.strings.size() > batch.rows / 2) {
      return kernel_(operands, batch.rows);
    }
    // Repeated strings are computed once each.
    const Column repeated = std::move(operands[*only_string_].column);
    const size_t entries = repeated.strings.size();
    Workspace workspace;
    workspace.expect_shared(2 * repeated.strings.chars.size());
    Bytes codes = generate<uint32_t>(entries, [](size_t code) { return code; });
    operands[*only_string_].column = with_nulls({repeated.type, codes, {}, repeated.strings},
                                                any_entry_is_safe_ ? Bytes() : unused(repeated));
    Column result = kernel_(operands, entries).take(repeated.as<uint32_t>());
    if (repeated.nulls.empty()) return result;
    Bytes nulls = either_null(result.nulls, repeated.nulls);
    return with_nulls(std::move(result), std::move(nulls));
  }

  // Marks the entries that no row has, which must not cause errors.
  static Bytes unused(const Column& column) {
    Buffer flags;
    char* const flag = flags.extend(column.strings.size());
    std::memset(flag, 1, flags.size());
    const auto codes = column.as<uint32_t>();
    if (flags.size() <= 32) {
      const uint32_t used = with_null_test(null_flags(column), [codes](auto is_null) {
        return vectorized([=] {
          uint32_t bits = 0;
          for (size_t row = 0; row < codes.size(); ++row) bits |= uint32_t{!is_null(row)} << codes[row];
          return bits;
        });
      });
      for (size_t code = 0; code < flags.size(); ++code) flag[code] = static_cast<char>(~used >> code & 1);
      return flags.share();
    }
    for (size_t row = 0; row < codes.size(); ++row) {
      if (!column.is_null(row)) flag[codes[row]] = 0;
    }
    return flags.share();
  }

  std::vector<NodePtr> args_;
  Kernel kernel_;
  // The one argument that is not constant, if it is a string.
  std::optional<size_t> only_string_;
  bool any_entry_is_safe_ = false;
};

}  // namespace

NodePtr compile(const Expr& expr) {
  if (expr.is_column()) return std::make_unique<ColumnNode>(expr);
  if (expr.is_constant()) return std::make_unique<ConstantNode>(expr);
  if (expr.kind == Expr::Kind::kParameter) {
    throw Error(errors::kUndefinedParameter, "there is no parameter ${}", expr.index + 1);
  }
  NodePtr node = compile_control(expr);
  if (!node) node = compile_quotient(expr);
  if (!node) node = compile_small_numeric(expr);
  if (!node) node = compile_function(expr);
  if (node->uses_columns()) return node;
  return std::make_unique<UnfoldedNode>(expr, std::move(node));
}

NodePtr compile_function(const Expr& call) { return std::make_unique<CallNode>(call); }

std::vector<NodePtr> compile_all(std::span<const Expr> exprs) {
  std::vector<NodePtr> nodes;
  for (const Expr& expr : exprs) nodes.push_back(compile(expr));
  return nodes;
}

}  // namespace millrace::expr
