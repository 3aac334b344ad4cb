// Quotients of numerics whose digits do not matter: those compared with a constant, as in `HAVING avg(x)
// > 5.2`, and those made whole, as in `GROUP BY floor(x / 5)`. Floating point settles nearly every row, and
// only the rest pay for PostgreSQL's division.
#include "column/flags.h"
#include "expr/nodes/node.h"
#include "expr/resolve.h"
#include "format/print.h"

namespace millrace::expr {
namespace {

// Far more than the errors of floating point and of the division's 16 digits.
constexpr double kRelativeMargin = 1e-12;

// Without a cast that only makes the slots wider.
Expr narrowest(const Expr& value) {
  const bool only_widens = value.is_call("cast") && widens(value.args[0].type, value.type) &&
                           value.args[0].type.scale == value.type.scale;
  return only_widens ? value.args[0] : value;
}

Bytes approximate_slots(const Column& column) {
  return with_fixed_slot(column.type, [&]<class T>(T) {
    if constexpr (std::is_same_v<T, Int128>) {
      return generate<double>(column.size(), [words = column.as<int64_t>().data()](size_t row) {
        const int64_t low = words[2 * row];
        return static_cast<double>(words[2 * row + 1] - (low >> 63)) * 0x1p64 + static_cast<double>(low);
      });
    } else {
      return generate<double>(column.size(),
                              [slots = column.as<T>().data()](size_t row) { return slots[row]; });
    }
  });
}

class QuotientComparisonNode final : public Node {
 public:
  QuotientComparisonNode(const Expr& expr, const Expr& dividend, const Expr& divisor)
      : Node(expr),
        dividend_(compile(dividend)),
        divisor_(compile(divisor)),
        limit_(std::strtod(expr.args[1].value->c_str(), nullptr) *
               std::pow(10.0, dividend.type.scale - divisor.type.scale)),
        if_less_(expr.function.starts_with('<')),
        if_greater_(expr.function.contains('>')) {
    const Expr quotient = call("/", {cast(column(0, dividend.type), kNumeric), column(1, divisor.type)});
    exact_ = compile_function(make_call(expr.function, kBoolean, {quotient, expr.args[1]}));
  }

  Column evaluate(const Batch& batch) const override {
    const Batch inputs{{dividend_->evaluate(batch), divisor_->evaluate(batch)}, batch.rows};
    const Bytes dividends = approximate_slots(inputs.columns[0]);
    const Bytes divisors = approximate_slots(inputs.columns[1]);
    // A zero divisor makes the margin infinite or NaN, so that the exact division reports it.
    const Bytes sides = generate<int8_t>(
        batch.rows,
        [a = dividends.as<double>().data(), b = divisors.as<double>().data(), limit = limit_](size_t row) {
          const double quotient = a[row] / b[row];
          const double margin = __builtin_fabs(quotient) * kRelativeMargin;
          return (quotient - margin > limit ? 1 : 0) - (quotient + margin < limit ? 1 : 0);
        });
    const int8_t* const side = sides.as<int8_t>().data();
    const auto settled = [side, less = if_less_, greater = if_greater_](size_t row) {
      return side[row] < 0 ? +less : +greater;
    };
    Buffer values;
    values.append(generate<uint8_t>(batch.rows, settled).view());
    const Rows close = rows_where(batch.rows, [side](size_t row) { return side[row] == 0; });
    if (!close.empty()) {
      const Column exact = exact_->evaluate_rows(inputs, close);
      for (size_t i = 0; i < close.size(); ++i) values.data()[close[i]] = exact.values.data()[i];
    }
    return with_nulls({kBoolean, values.share()},
                      either_null(inputs.columns[0].nulls, inputs.columns[1].nulls));
  }

 private:
  NodePtr dividend_;
  NodePtr divisor_;
  NodePtr exact_;
  // The constant, as a quotient of slots.
  double limit_;
  bool if_less_;
  bool if_greater_;
};

// Unconstrained numerics, with one string for each value if they are close together.
Column printed(std::span<const int64_t> wholes) {
  const auto [least, greatest] = std::ranges::minmax(wholes);
  const bool are_close = std::cmp_less(greatest - least, wholes.size());
  const size_t count = are_close ? greatest - least + 1 : wholes.size();
  StringsWriter strings(count);
  for (size_t i = 0; i < count; ++i) {
    format::print_integer(strings.chars(), are_close ? least + static_cast<int64_t>(i) : wholes[i]);
    strings.end_value();
  }
  Column column = strings.finish(kNumeric);
  if (are_close)
    column.values = generate<uint32_t>(
        wholes.size(), [from = wholes.data(), least](size_t row) { return from[row] - least; });
  return column;
}

// floor() or ceil() of a quotient by a constant.
class WholeQuotientNode final : public Node {
 public:
  WholeQuotientNode(const Expr& expr, const Expr& dividend, const Expr& divisor)
      : Node(expr),
        dividend_(compile(dividend)),
        exact_(compile_function(expr)),
        sign_(expr.is_call("floor") ? 1 : -1),
        factor_(sign_ * static_cast<double>(kPowersOfTen[divisor.type.scale])),
        divisor_(approximate_slots(repeat(divisor)).as<double>()[0] *
                 static_cast<double>(kPowersOfTen[dividend.type.scale])) {}

  Column evaluate(const Batch& batch) const override {
    const Column dividends = dividend_->evaluate(batch);
    const Bytes slots = approximate_slots(dividends);
    const auto dividend_at = [slots = slots.as<double>().data(), factor = factor_](size_t row) {
      return slots[row] * factor;
    };
    const Rows large = rows_where(
        batch.rows, [dividend_at](size_t row) { return __builtin_fabs(dividend_at(row)) > kTermMax; });
    if (!large.empty() || divisor_ == 0 || std::fabs(divisor_) > kTermMax) return exact_->evaluate(batch);
    const Bytes wholes =
        generate<int64_t>(batch.rows, [dividend_at, divisor = divisor_, sign = sign_](size_t row) {
          return static_cast<int64_t>(sign * __builtin_floor(dividend_at(row) / divisor));
        });
    return with_nulls(printed(wholes.as<int64_t>()), dividends.nulls);
  }

 private:
  // A quotient of integers up to this is whole, or too far from it for either kind of division to round it
  // there.
  static constexpr double kTermMax = 1 / kRelativeMargin;

  NodePtr dividend_;
  NodePtr exact_;
  double sign_;
  // These bring both terms to one scale.
  double factor_;
  double divisor_;
};

}  // namespace

NodePtr compile_quotient(const Expr& call) {
  const bool compares = find_comparison(call.function) != nullptr && call.args[1].is_constant();
  if (!compares && !call.is_call("floor") && !call.is_call("ceil")) return nullptr;
  const Expr& quotient = call.args[0];
  if (quotient.type != kNumeric || !quotient.is_call("/") ||
      !std::ranges::all_of(quotient.args, is_fixed, &Expr::type))
    return nullptr;
  if (!compares) {
    if (!quotient.args[1].is_constant() || quotient.args[1].is_null()) return nullptr;
    return std::make_unique<WholeQuotientNode>(call, narrowest(quotient.args[0]), quotient.args[1]);
  }
  return std::make_unique<QuotientComparisonNode>(call, narrowest(quotient.args[0]),
                                                  narrowest(quotient.args[1]));
}

}  // namespace millrace::expr
