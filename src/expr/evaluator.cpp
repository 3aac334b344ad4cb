#include "expr/evaluator.h"

#include <algorithm>

#include "column/builder.h"
#include "column/flags.h"
#include "column/kernels.h"
#include "expr/columns.h"
#include "expr/decimal.h"
#include "expr/errors.h"
#include "expr/resolve.h"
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
  bool can_fail() const { return can_fail_; }

 private:
  Type type_;
  bool can_fail_;
  Rows columns_;
};

namespace {

using NodePtr = std::unique_ptr<const Node>;

NodePtr compile(const Expr& expr);

std::vector<NodePtr> compile_all(std::span<const Expr> exprs) {
  std::vector<NodePtr> nodes;
  for (const Expr& expr : exprs) nodes.push_back(compile(expr));
  return nodes;
}

size_t count_true(const Bytes& flags) { return count_flags(flags.as<uint8_t>()); }

Bytes inverted(const Bytes& flags) {
  return generate<uint8_t>(flags.size(), [flag = flags.data()](size_t row) { return flag[row] ^ 1; });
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
  explicit ConstantNode(const Expr& expr) : Node(expr), value_(expr), one_row_(repeat(expr)) {}
  Column evaluate(const Batch& batch) const override { return repeat(value_, batch.rows); }
  Operand operand(const Batch& batch) const override {
    return value_.is_null() ? Operand{evaluate(batch)} : Operand{one_row_, true};
  }

 private:
  Expr value_;
  Column one_row_;
};

class CallNode final : public Node {
 public:
  explicit CallNode(const Expr& expr) : Node(expr), args_(compile_all(expr.args)) {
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
    std::vector<Operand> operands;
    operands.reserve(args_.size());
    for (const NodePtr& arg : args_) operands.push_back(arg->operand(batch));
    if (!only_string_ || operands[*only_string_].column.strings.size() > batch.rows / 2) {
      return kernel_(operands, batch.rows);
    }
    // Repeated strings are computed once each.
    const Column repeated = std::move(operands[*only_string_].column);
    const size_t entries = repeated.strings.size();
    Bytes codes = generate<uint32_t>(entries, [](size_t code) { return code; });
    operands[*only_string_].column = with_nulls({repeated.type, codes, {}, repeated.strings},
                                                any_entry_is_safe_ ? Bytes() : unused(repeated));
    Column result = kernel_(operands, entries).take(repeated.as<uint32_t>());
    if (repeated.nulls.empty()) return result;
    Bytes nulls = either_null(result.nulls, repeated.nulls);
    return with_nulls(std::move(result), std::move(nulls));
  }

 private:
  // Marks the entries that no row has, which must not cause errors.
  static Bytes unused(const Column& column) {
    Buffer flags;
    char* const flag = flags.extend(column.strings.size());
    std::memset(flag, 1, flags.size());
    const auto codes = column.as<uint32_t>();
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

// AND or OR.
class ConnectiveNode final : public Node {
 public:
  explicit ConnectiveNode(const Expr& expr)
      : Node(expr), terms_(compile_all(expr.args)), is_or_(expr.is_call("or")) {}

  Column evaluate(const Batch& batch) const override {
    const size_t rows = batch.rows;
    Bytes open = generate<uint8_t>(rows, [](size_t) { return 1; });
    Bytes nulls;
    for (const NodePtr& term : terms_) {
      const Column value = term->can_fail() ? evaluate_where(*term, batch, open) : term->evaluate(batch);
      // A row stays open unless the term is TRUE in an OR, or FALSE in an AND. A NULL's slot is zero.
      const Bytes seen = is_or_ ? value.values : either_null(value.values, value.nulls);
      open = generate<uint8_t>(rows, [was = open.data(), is = seen.data(), flip = char{is_or_}](size_t row) {
        return was[row] & (is[row] ^ flip);
      });
      nulls = either_null(nulls, value.nulls);
    }
    if (!nulls.empty()) nulls = both(nulls, open);
    return with_nulls({kBoolean, is_or_ ? inverted(open) : open}, nulls);
  }

  // While many rows are left, a term is cheaper on all of them than on a gathered few.
  Rows filter(const Batch& batch) const override {
    if (is_or_) return Node::filter(batch);
    Bytes passed = terms_[0]->evaluate(batch).values;
    size_t next = 1;
    for (; next < terms_.size() && !terms_[next]->can_fail() && count_true(passed) > batch.rows / 8; ++next) {
      passed = both(passed, terms_[next]->evaluate(batch).values);
    }
    Rows rows = flagged_rows(passed);
    for (; next < terms_.size(); ++next) rows = terms_[next]->filter_rows(batch, rows);
    return rows;
  }

 private:
  static Bytes both(const Bytes& a, const Bytes& b) {
    return generate<uint8_t>(a.size(), [x = a.data(), y = b.data()](size_t row) { return x[row] & y[row]; });
  }

  // The term's value on the wanted rows, and anything on the others.
  static Column evaluate_where(const Node& term, const Batch& batch, const Bytes& wanted) {
    const Rows rows = flagged_rows(wanted);
    if (rows.empty()) return {kBoolean, wanted};
    if (rows.size() == batch.rows) return term.evaluate(batch);
    Rows source(batch.rows);
    for (uint32_t i = 0; i < rows.size(); ++i) source[rows[i]] = i;
    return term.evaluate_rows(batch, rows).take(source);
  }

  std::vector<NodePtr> terms_;
  bool is_or_;
};

// Assembles a column from parts that each give some of its rows.
class Interleaver {
 public:
  Interleaver(Type type, size_t rows) : parts_(type), source_(rows) {}

  void add(const Operand& part, RowSpan rows) {
    const auto first = static_cast<uint32_t>(parts_.size());
    for (size_t i = 0; i < rows.size(); ++i) source_[rows[i]] = first + part.index(i);
    parts_.append(part.column, 0, part.column.size());
  }
  Column finish() const { return parts_.view().take(source_); }

 private:
  ColumnBuilder parts_;
  Rows source_;
};

// `then` where the flag is set, and `otherwise` elsewhere. Not for strings.
Column blend(const Bytes& flags, const Column& then, const Column& otherwise) {
  const auto select = [&]<class T>(const Bytes& a, const Bytes& b, T) {
    return generate<T>(flags.size(),
                       [flag = flags.data(), x = a.as<T>().data(), y = b.as<T>().data()](size_t row) {
                         const T first = x[row];
                         const T second = y[row];
                         return flag[row] != 0 ? first : second;
                       });
  };
  Column result{then.type, with_slot_type(then.type.layout(), [&](auto slot) {
                  return select(then.values, otherwise.values, slot);
                })};
  if (then.nulls.empty() && otherwise.nulls.empty()) return result;
  const Bytes none = generate<uint8_t>(flags.size(), [](size_t) { return 0; });
  result.nulls = select(then.nulls.empty() ? none : then.nulls,
                        otherwise.nulls.empty() ? none : otherwise.nulls, uint8_t{});
  return result;
}

// Whether it is safe, and likely cheaper, to compute all arguments after the first for every row and blend.
bool can_blend(const Expr& expr) {
  constexpr size_t kArgsMax = 9;
  return expr.type.layout() != Layout::kString && expr.args.size() <= kArgsMax &&
         std::none_of(expr.args.begin() + 1, expr.args.end(), can_fail);
}

class CaseNode final : public Node {
 public:
  explicit CaseNode(const Expr& expr) : Node(expr), args_(compile_all(expr.args)), blends_(can_blend(expr)) {
    for (const Expr& arg : expr.args)
      constants_.push_back(arg.is_constant() ? std::optional(repeat(arg)) : std::nullopt);
  }

  Column evaluate(const Batch& batch) const override {
    // Until some branch takes some rows, there is nothing to interleave.
    size_t when = 0;
    Bytes taken;
    for (;; when += 2) {
      if (when + 1 == args_.size()) return args_[when]->evaluate(batch);
      taken = args_[when]->evaluate(batch).values;
      const size_t count = count_true(taken);
      if (count == batch.rows) return args_[when + 1]->evaluate(batch);
      if (count > 0) break;
    }

    if (blends_) {
      Column result = args_.back()->evaluate(batch);
      for (size_t then = args_.size() - 2; then > when + 1; then -= 2) {
        result = blend(args_[then - 1]->evaluate(batch).values, args_[then]->evaluate(batch), result);
      }
      return blend(taken, args_[when + 1]->evaluate(batch), result);
    }

    Interleaver result(type(), batch.rows);
    add_branch(result, when + 1, batch, flagged_rows(taken));
    Rows left = flagged_rows(inverted(taken));
    for (when += 2; when + 1 < args_.size() && !left.empty(); when += 2) {
      taken = args_[when]->evaluate_rows(batch, left).values;
      add_branch(result, when + 1, batch, gather(left, flagged_rows(taken)));
      left = gather(left, flagged_rows(inverted(taken)));
    }
    add_branch(result, args_.size() - 1, batch, left);
    return result.finish();
  }

 private:
  void add_branch(Interleaver& result, size_t arg, const Batch& batch, RowSpan rows) const {
    if (rows.empty()) return;
    result.add(
        constants_[arg] ? Operand{*constants_[arg], true} : Operand{args_[arg]->evaluate_rows(batch, rows)},
        rows);
  }

  std::vector<NodePtr> args_;
  bool blends_;
  std::vector<std::optional<Column>> constants_;
};

class CoalesceNode final : public Node {
 public:
  explicit CoalesceNode(const Expr& expr)
      : Node(expr), args_(compile_all(expr.args)), blends_(can_blend(expr)) {}

  Column evaluate(const Batch& batch) const override {
    Column value = args_[0]->evaluate(batch);
    if (count_true(value.nulls) == 0) return value;
    if (blends_) {
      for (size_t next = 1; next < args_.size() && !value.nulls.empty(); ++next) {
        value = blend(value.nulls, args_[next]->evaluate(batch), value);
      }
      return value;
    }
    Interleaver result(type(), batch.rows);
    Rows left = all_rows(batch.rows);
    for (size_t next = 1;; ++next) {
      result.add({value}, left);
      left = gather(left, flagged_rows(value.nulls));
      if (left.empty() || next == args_.size()) return result.finish();
      value = args_[next]->evaluate_rows(batch, left);
    }
  }

 private:
  std::vector<NodePtr> args_;
  bool blends_;
};

// Compares a quotient of numerics with a constant, as `HAVING avg(x) > 5.2` does. Floating point settles
// nearly every row, and only the close ones pay for PostgreSQL's division.
class QuotientComparisonNode final : public Node {
 public:
  static bool applies(const Expr& expr) {
    if (find_comparison(expr.function) == nullptr || !expr.args[1].is_constant()) return false;
    const Expr& quotient = expr.args[0];
    return quotient.type == kNumeric && quotient.is_call("/") && is_fixed(quotient.args[0].type) &&
           is_fixed(quotient.args[1].type);
  }

  explicit QuotientComparisonNode(const Expr& expr)
      : Node(expr),
        operands_(compile_all(expr.args[0].args)),
        exact_(make_call(expr.function, kBoolean,
                         {make_call("/", kNumeric, {operand_column(0), operand_column(1)}), expr.args[1]})),
        limit_(std::strtod(expr.args[1].value->c_str(), nullptr) *
               std::pow(10.0, operands_[0]->type().scale - operands_[1]->type().scale)),
        if_less_(expr.function.starts_with('<')),
        if_greater_(expr.function.contains('>')) {}

  Column evaluate(const Batch& batch) const override {
    const Batch inputs{{operands_[0]->evaluate(batch), operands_[1]->evaluate(batch)}, batch.rows};
    const Bytes dividends = approximate(inputs.columns[0]);
    const Bytes divisors = approximate(inputs.columns[1]);
    const auto side = [a = dividends.as<double>().data(), b = divisors.as<double>().data(),
                       limit = limit_](size_t row) {
      const double quotient = a[row] / b[row];
      const double margin = std::abs(quotient) * 1e-12;
      return (quotient - margin > limit ? 1 : 0) - (quotient + margin < limit ? 1 : 0);
    };
    const Bytes nulls = either_null(inputs.columns[0].nulls, inputs.columns[1].nulls);
    const Bytes sides = generate<int8_t>(batch.rows, side);
    const int8_t* const sign = sides.as<int8_t>().data();
    Buffer values;
    values.append(generate<uint8_t>(batch.rows, [sign, less = if_less_, greater = if_greater_](size_t row) {
                    return sign[row] < 0 ? less : greater;
                  }).view());
    const Rows close =
        flagged_rows(generate<uint8_t>(batch.rows, [sign](size_t row) { return sign[row] == 0; }));
    if (!close.empty()) {
      const Column exact = exact_.evaluate_rows(inputs, close);
      for (size_t i = 0; i < close.size(); ++i) values.data()[close[i]] = exact.values.data()[i];
    }
    return with_nulls({kBoolean, values.share()}, nulls);
  }

 private:
  Expr operand_column(uint32_t index) const { return column(index, operands_[index]->type()); }

  static Bytes approximate(const Column& column) {
    return with_fixed_slot(column.type, [&]<class T>(T) {
      return generate<double>(column.size(), [slots = column.as<T>().data()](size_t row) {
        const auto low = static_cast<int64_t>(slots[row]);
        return low == slots[row] ? static_cast<double>(low) : static_cast<double>(slots[row]);
      });
    });
  }

  std::vector<NodePtr> operands_;
  CallNode exact_;
  double limit_;
  bool if_less_;
  bool if_greater_;
};

NodePtr compile(const Expr& expr) {
  if (expr.is_column()) return std::make_unique<ColumnNode>(expr);
  if (expr.is_constant()) return std::make_unique<ConstantNode>(expr);
  if (expr.kind == Expr::Kind::kParameter) {
    throw Error(errors::kUndefinedParameter, "there is no parameter ${}", expr.index + 1);
  }
  if (expr.is_call("and") || expr.is_call("or")) return std::make_unique<ConnectiveNode>(expr);
  if (expr.is_call("case")) return std::make_unique<CaseNode>(expr);
  if (expr.is_call("coalesce")) return std::make_unique<CoalesceNode>(expr);
  if (QuotientComparisonNode::applies(expr)) return std::make_unique<QuotientComparisonNode>(expr);
  return std::make_unique<CallNode>(expr);
}

}  // namespace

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
