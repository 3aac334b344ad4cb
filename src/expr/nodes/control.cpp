// AND, OR, CASE and COALESCE, which decide for each row what is evaluated.
#include "column/builder.h"
#include "column/flags.h"
#include "expr/nodes/node.h"
#include "expr/types.h"

namespace millrace::expr {
namespace {

size_t count_true(const Bytes& flags) { return count_flags(flags.as<uint8_t>()); }

Bytes inverted(const Bytes& flags) {
  return generate<uint8_t>(flags.size(), [flag = flags.data()](size_t row) { return flag[row] ^ 1; });
}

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
      : Node(expr),
        args_(compile_all(expr.args)),
        blends_(can_blend(expr)),
        fallback_(strict_source(expr.args.back())) {}

  Column evaluate(const Batch& batch) const override {
    Column value = args_[0]->evaluate(batch);
    const size_t missing = count_true(value.nulls);
    if (missing == 0) return value;
    if (args_.size() == 2) {
      if (missing == batch.rows) return args_[1]->evaluate(batch);
      if (only_gives_nulls(batch)) return value;
    }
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
  // A column that makes `expr` NULL by being NULL.
  static std::optional<uint32_t> strict_source(const Expr& expr) {
    if (expr.is_column()) return expr.index;
    return expr.is_call("cast") || expr.is_call("#>>") ? strict_source(expr.args[0]) : std::nullopt;
  }

  bool only_gives_nulls(const Batch& batch) const {
    return fallback_ && count_true(batch.columns[*fallback_].nulls) == batch.rows;
  }

  std::vector<NodePtr> args_;
  bool blends_;
  std::optional<uint32_t> fallback_;
};

class UnlessFailingNode final : public Node {
 public:
  explicit UnlessFailingNode(const Expr& expr) : Node(expr), term_(compile(expr.args[0])) {}

  Column evaluate(const Batch& batch) const override {
    try {
      return term_->evaluate(batch);
    } catch (const Error& error) {
      if (error.is(sqlstate::kCancelled)) throw;
      return repeat(boolean(true), batch.rows);
    }
  }

 private:
  NodePtr term_;
};

// A merger compiles its states' inputs too, but never gives them a record.
class AsOfNode final : public Node {
 public:
  explicit AsOfNode(const Expr& expr) : Node(expr) {}

  Column evaluate(const Batch& /*batch*/) const override {
    throw Error(sqlstate::kInternal, "a dimension's column was used before it was looked up");
  }
};

}  // namespace

NodePtr compile_control(const Expr& call) {
  if (call.is_call("and") || call.is_call("or")) return std::make_unique<ConnectiveNode>(call);
  if (call.is_call("case")) return std::make_unique<CaseNode>(call);
  if (call.is_call("coalesce")) return std::make_unique<CoalesceNode>(call);
  if (call.is_call(kUnlessFailing)) return std::make_unique<UnlessFailingNode>(call);
  if (call.is_call(kAsOf)) return std::make_unique<AsOfNode>(call);
  return nullptr;
}

}  // namespace millrace::expr
