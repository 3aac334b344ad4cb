// Mathematical functions.
#include <numbers>
#include <numeric>

#include "expr/functions/define.h"
#include "expr/resolve.h"

namespace millrace::expr {
namespace {

// Past these, as in PostgreSQL, no numeric has a digit.
int clamp_places(int32_t places) { return std::clamp(places, -131'073, Decimal::kScaleMax); }

double logarithm_argument(double value) {
  if (value == 0) throw Error(errors::kBadLogarithm, "cannot take logarithm of zero");
  if (value < 0) throw Error(errors::kBadLogarithm, "cannot take logarithm of a negative number");
  return value;
}

double float_power(double base, double exponent) {
  if (base == 0 && exponent < 0)
    throw Error(errors::kBadPower, "zero raised to a negative power is undefined");
  if (base < 0 && exponent == exponent && std::floor(exponent) != exponent) {
    throw Error(errors::kBadPower, "a negative number raised to a non-integer power yields a complex result");
  }
  const double result = std::pow(base, exponent);
  if (!std::isfinite(base) || !std::isfinite(exponent)) return result;
  if (std::isinf(result)) errors::float_overflow();
  if (result == 0 && base != 0) errors::float_underflow();
  return result;
}

double float_exp(double value) {
  const double result = std::exp(value);
  if (std::isfinite(value) && std::isinf(result)) errors::float_overflow();
  if (std::isfinite(value) && result == 0) errors::float_underflow();
  return result;
}

// For a function that gives NaN outside its domain.
void define_partial(Registry& registry, const std::string& name, double (*function)(double)) {
  define(registry, name, [function](double value) {
    const double result = function(value);
    if (result != result && value == value) throw Error(sqlstate::kOutOfRange, "input is out of range");
    return result;
  });
}

double finite_product(double value, double result) {
  if (std::isinf(result) && !std::isinf(value)) errors::float_overflow();
  if (result == 0 && value != 0) errors::float_underflow();
  return result;
}

// `round` keeps a NULL's zero, so it needs no test.
template <class Round>
void define_rounding(Registry& registry, const std::string& name, Round round) {
  define(registry, name, round).never_fails().prepare = [round](const Expr&) -> Kernel {
    return [round](Operands operands, size_t rows) {
      const Column& column = operands[0].column;
      if (operands[0].constant) return repeat(constant(kDouble, round(column.as<double>()[0])), rows);
      const auto rounded = [round, from = column.as<double>().data()](size_t row) {
        return round(from[row]);
      };
      return Column{kDouble, generate<double>(rows, rounded), column.nulls};
    };
  };
}

void add_float_functions(Registry& registry) {
  constexpr double kRadiansPerDegree = 0.0174532925199432957692;
  define_rounding(registry, "round", [](double x) { return __builtin_rint(x); });
  define_rounding(registry, "trunc", [](double x) { return __builtin_trunc(x); });
  define_rounding(registry, "floor", [](double x) { return __builtin_floor(x); });
  define_rounding(registry, "ceil", [](double x) { return __builtin_ceil(x); });
  define(registry, "sign", [](double x) { return x > 0 ? 1.0 : x < 0 ? -1.0 : 0.0; }).never_fails();
  define(registry, "sqrt", [](double x) {
    if (x < 0) throw Error(errors::kBadPower, "cannot take square root of a negative number");
    return std::sqrt(x);
  });
  define(registry, "exp", float_exp);
  define(registry, "ln", [](double x) { return std::log(logarithm_argument(x)); });
  define(registry, "log10", [](double x) { return std::log10(logarithm_argument(x)); });
  define(registry, "power", float_power);
  define(registry, "pi", [] { return std::numbers::pi; });
  define(registry, "degrees", [](double x) { return finite_product(x, x / kRadiansPerDegree); });
  define(registry, "radians", [](double x) { return finite_product(x, x * kRadiansPerDegree); });
  define(registry, "atan2", [](double y, double x) { return std::atan2(y, x); });
  const std::pair<const char*, double (*)(double)> partial[] = {
      {"cbrt", std::cbrt},  {"sin", std::sin},   {"cos", std::cos},     {"tan", std::tan},
      {"asin", std::asin},  {"acos", std::acos}, {"atan", std::atan},   {"sinh", std::sinh},
      {"cosh", std::cosh},  {"tanh", std::tanh}, {"asinh", std::asinh}, {"acosh", std::acosh},
      {"atanh", std::atanh}};
  for (const auto& [name, function] : partial) define_partial(registry, name, function);
}

// Rounding a fixed numeric to a constant number of places is a cast.
Expr refine_round(Expr call, const Context&) {
  const Expr& places = call.args[1];
  if (!is_fixed(call.args[0].type) || !places.is_constant() || places.is_null()) return call;
  const int scale = clamp_places(places.as<int32_t>());
  const Type rounded = numeric_type(whole_digits(call.args[0].type) + 1, std::max(scale, 0));
  return scale < 0 || rounded == kNumeric ? call : convert(std::move(call.args[0]), rounded);
}

// A function to whole numbers. `on_slot(slot, one)` computes it for a numeric of up to 18 digits.
template <class OnSlot>
void define_whole(Registry& registry, const std::string& name, OnSlot on_slot) {
  const auto prepare = [on_slot](const Expr& call) {
    if (call.type == kNumeric) {
      return row_kernel(
          call, [on_slot](const Decimal& x) { return Decimal{on_slot(x.digits, power_of_ten(x.scale))}; });
    }
    const auto one = static_cast<int64_t>(kPowersOfTen[call.args[0].type.scale]);
    return row_kernel(call, [on_slot, one](int64_t slot) -> int64_t { return on_slot(slot, one); });
  };
  const auto refine = [](Expr call, const Context&) {
    const Type type = call.args[0].type;
    if (type.layout() == Layout::kInt64)
      call.type = numeric_type(whole_digits(type) + (type.scale > 0 ? 1 : 0), 0);
    return call;
  };
  registry.add(name, {{TypeId::kNumeric}, TypeId::kNumeric, prepare, refine}).never_fails();
}

void add_numeric_functions(Registry& registry) {
  define(registry, "round", [](const Decimal& x, int32_t places) {
    return x.rounded(clamp_places(places));
  }).refine = refine_round;
  define(registry, "trunc",
         [](const Decimal& x, int32_t places) { return x.truncated(clamp_places(places)); });
  define_rewrite(registry, "round", {TypeId::kNumeric}, [](std::vector<Expr> args, const Context&) {
    return call("round", moved(args[0], number("0")));
  });
  define_whole(registry, "trunc", [](auto x, auto one) { return x / one; });
  define_whole(registry, "floor", [](auto x, auto one) { return floor_divide(x, one); });
  define_whole(registry, "ceil", [](auto x, auto one) { return -floor_divide(-x, one); });
  define_whole(registry, "sign", [](auto x, auto) { return x > 0 ? 1 : x < 0 ? -1 : 0; });
  define(registry, "div", divide_whole);
  define(registry, "scale", [](const Decimal& x) { return x.scale; });
  define(registry, "trim_scale", [](const Decimal& x) { return x.trimmed(); });
  define(registry, "sqrt", [](const Decimal& x) { return sqrt(x); });
  define(registry, "exp", [](const Decimal& x) { return exp(x); });
  define(registry, "ln", [](const Decimal& x) { return ln(x); });
  define(registry, "log10", [](const Decimal& x) { return log(Decimal{10}, x); });
  define(registry, "power",
         [](const Decimal& base, const Decimal& exponent) { return power(base, exponent); });
}

// `compare(a, b)` orders values, and `share(part, whole)` is the count times part over whole, rounded down.
template <class T, class Compare, class Share>
int32_t width_bucket(const T& value, const T& from, const T& to, int32_t count, Compare compare,
                     Share share) {
  if (count <= 0) throw Error(errors::kBadWidthBucket, "count must be greater than zero");
  const int direction = compare(to, from);
  if (direction == 0) throw Error(errors::kBadWidthBucket, "lower bound cannot equal upper bound");
  if (compare(value, from) * direction < 0) return 0;
  if (compare(value, to) * direction >= 0) return checked_narrow<int32_t>(int64_t{count} + 1);
  return static_cast<int32_t>(share(value - from, to - from)) + 1;
}

void add_float_buckets(Registry& registry) {
  define(registry, "width_bucket", [](double value, double from, double to, int32_t count) {
    if (value != value || !std::isfinite(to - from)) {
      throw Error(errors::kBadWidthBucket, "operand cannot be NaN, and bounds must be finite");
    }
    return width_bucket(
        value, from, to, count, [](double a, double b) { return a > b   ? 1
                                                                : a < b ? -1
                                                                        : 0; },
        [&](double part, double whole) {
          // PostgreSQL adds the first bucket's number before it rounds down.
          return std::min<double>(std::floor(count * part / whole + 1) - 1, count);
        });
  });
}

void add_width_buckets(Registry& registry) {
  define_refusal(registry, "width_bucket", {TypeId::kDouble, TypeId::kText},
                 "width_bucket with an array of bounds");
  add_float_buckets(registry);
  define(registry, "width_bucket",
         [](const Decimal& value, const Decimal& from, const Decimal& to, int32_t count) {
           return width_bucket(
               value, from, to, count, [](const Decimal& a, const Decimal& b) { return (a - b).sign(); },
               [count](const Decimal& part, const Decimal& whole) {
                 return divide_whole(part * Decimal{count}, whole).digits;
               });
         });
}

template <class T>
void add_divisors(Registry& registry) {
  define(registry, "gcd", [](T a, T b) { return checked_narrow<T>(gcd(BigInt(a), BigInt(b))); });
  define(registry, "lcm", [](T a, T b) { return checked_narrow<T>(lcm(BigInt(a), BigInt(b))); });
}

// `on_digits` is gcd or lcm.
template <class OnDigits>
void define_numeric_divisor(Registry& registry, const std::string& name, OnDigits on_digits) {
  define(registry, name, [on_digits](const Decimal& a, const Decimal& b) {
    const int scale = std::max(a.scale, b.scale);
    return Decimal{on_digits(a.rounded(scale).digits, b.rounded(scale).digits), scale};
  });
}

}  // namespace

void add_maths(Registry& registry) {
  add_float_functions(registry);
  add_numeric_functions(registry);
  add_width_buckets(registry);
  add_divisors<int32_t>(registry);
  add_divisors<int64_t>(registry);
  define_numeric_divisor(registry, "gcd", [](const BigInt& a, const BigInt& b) { return gcd(a, b); });
  define_numeric_divisor(registry, "lcm", [](const BigInt& a, const BigInt& b) { return lcm(a, b); });
  registry.add_alias("ceiling", "ceil");
  registry.add_alias("pow", "power");
  registry.add_alias("^", "power");
  registry.add_alias("log", "log10");
  define(registry, "log", [](const Decimal& base, const Decimal& x) { return log(base, x); });
}

}  // namespace millrace::expr
