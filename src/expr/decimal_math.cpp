// Roots, logarithms and powers of numerics. Each picks the scale that PostgreSQL 15 would, computes in fixed
// point with spare digits, and rounds.
#include <numbers>

#include "base/exertion.h"
#include "expr/decimal.h"
#include "expr/errors.h"
#include "expr/quick_decimal_math.h"

namespace millrace::expr {
namespace {

constexpr int kSignificantDigits = 16;
constexpr int kResultScaleMax = 1000;
constexpr int kSpareDigits = 24;
// The time that a logarithm takes grows with the cube of its digits.
constexpr int kLogarithmScaleMax = 4000;
// The greatest argument of exp() that PostgreSQL computes.
constexpr double kExponentMax = 6000;

constexpr int kExactPowerBitsMax = 500'000;

const Decimal kOne{1};

int result_scale(int weight, int scale_min) {
  return std::min(std::max(kSignificantDigits - weight, scale_min), kResultScaleMax);
}

[[noreturn]] void overflow() { throw Error(sqlstate::kOutOfRange, "value overflows numeric format"); }

double approximate(const Decimal& value) { return std::strtod(value.to_string().c_str(), nullptr); }

// Good for values beyond a double's range too.
double approximate_ln(const Decimal& value) {
  const int exponent = value.exponent();
  const BigInt leading = abs(value.rounded(17 - exponent).digits);
  return std::log(approximate({leading, std::max(17 - exponent, 0) + exponent})) +
         exponent * std::numbers::ln10;
}

// About the power of ten of ln(value)'s leading digit.
int logarithm_weight(const Decimal& value) {
  if (value.sign() == 0) throw Error(errors::kBadLogarithm, "cannot take logarithm of zero");
  if (value.sign() < 0) throw Error(errors::kBadLogarithm, "cannot take logarithm of a negative number");
  if (compare(value, {9, 1}) >= 0 && compare(value, {11, 1}) <= 0) return (value - kOne).exponent();
  return static_cast<int>(std::log10(std::abs(approximate_ln(value))));
}

struct QuickLogarithm {
  TwoDoubles value;
  int weight;
};

// Nothing unless the weight is plainly what logarithm_weight() gives.
std::optional<QuickLogarithm> quick_ln(const Decimal& value) {
  const std::optional<TwoDoubles> close = TwoDoubles::of(value);
  if (!close || close->high <= 0) return std::nullopt;
  const TwoDoubles logarithm = ln(*close);
  if (close->high > 0.89 && close->high < 1.11) return QuickLogarithm{logarithm, logarithm_weight(value)};
  // From 0.1 to 42, whose weights are 0 and 1.
  const double size = std::fabs(logarithm.high);
  if (std::fabs(size - 10) < 1e-9) return std::nullopt;
  return QuickLogarithm{logarithm, size > 10 ? 1 : 0};
}

void note_product(const BigInt& factor) {
  const size_t limbs = factor.backend().size();
  note_work(limbs * limbs + 64);
}

// ln(a / b) in units of 1 / one, by the series for 2 atanh((a - b) / (a + b)).
BigInt ln_ratio(const BigInt& a, const BigInt& b, const BigInt& one) {
  BigInt term = (a - b) * one / (a + b);
  const BigInt square = term * term / one;
  BigInt sum;
  for (int n = 1; !term.is_zero(); n += 2) {
    note_product(one);
    sum += term / n;
    term = term * square / one;
  }
  return sum * 2;
}

Decimal ln_to(const Decimal& value, int scale) {
  if (scale > kLogarithmScaleMax) {
    throw Error(sqlstate::kLimitExceeded, "this would need a logarithm of over {} digits",
                kLogarithmScaleMax);
  }
  const BigInt one = power_of_ten(scale);
  const BigInt unit = power_of_ten(value.scale);
  const int doublings = static_cast<int>(msb(value.digits)) - static_cast<int>(msb(unit));
  const BigInt reduced =
      ln_ratio(value.digits << std::max(-doublings, 0), unit << std::max(doublings, 0), one);
  return {reduced + ln_ratio(2, 1, one) * doublings, scale};
}

Decimal exp_to(const Decimal& value, int scale) {
  const double size = approximate(value);
  if (size >= kExponentMax) overflow();
  if (size <= -kExponentMax) return {0, scale};
  const int working = scale + std::max(static_cast<int>(size * std::numbers::log10e), 0) + kSpareDigits;
  const BigInt one = power_of_ten(working);
  const int halvings = std::bit_width(static_cast<unsigned>(std::abs(size))) + 4;
  const BigInt small = value.rounded(working).digits / (1 << halvings);
  BigInt sum;
  BigInt term = one;
  for (int n = 1; !term.is_zero(); ++n) {
    note_product(one);
    sum += term;
    term = term * small / one / n;
  }
  for (int i = 0; i < halvings; ++i) sum = sum * sum / one;
  return Decimal{sum, working}.rounded(scale);
}

// The base is positive.
Decimal power_by_logarithm(const Decimal& base, const Decimal& exponent, double weight, int scale) {
  if (weight * std::numbers::ln10 >= kExponentMax) overflow();
  if (weight * std::numbers::ln10 <= -kExponentMax) return {0, scale};
  const int working = scale + std::max(static_cast<int>(weight), 0) + std::max(exponent.exponent(), 0);
  return exp_to(ln_to(base, working + kSpareDigits) * exponent, scale);
}

}  // namespace

Decimal sqrt(const Decimal& value, int scale) {
  if (value.sign() < 0) throw Error(errors::kBadPower, "cannot take square root of a negative number");
  const BigInt square = value.truncated(2 * scale + 2).digits;
  const std::optional<BigInt> root = quick_sqrt(square);
  return Decimal{root ? *root : boost::multiprecision::sqrt(square), scale + 1}.rounded(scale);
}

Decimal sqrt(const Decimal& value) {
  return sqrt(value, result_scale(((value.exponent() >> 2) + 1) * 2 - 1, value.scale));
}

Decimal exp(const Decimal& value) {
  if (const std::optional<TwoDoubles> close = TwoDoubles::of(value); close && std::fabs(close->high) < 40) {
    const int scale = result_scale(static_cast<int>(close->high * std::numbers::log10e), value.scale);
    if (std::optional<Decimal> result = exp(*close).rounded(scale)) return std::move(*result);
  }
  const double weight = std::clamp(approximate(value) * std::numbers::log10e, -2000.0, 2000.0);
  return exp_to(value, result_scale(static_cast<int>(weight), value.scale));
}

Decimal ln(const Decimal& value) {
  if (const std::optional<QuickLogarithm> quick = quick_ln(value)) {
    if (std::optional<Decimal> result = quick->value.rounded(result_scale(quick->weight, value.scale)))
      return std::move(*result);
  }
  const int scale = result_scale(logarithm_weight(value), value.scale);
  return ln_to(value, scale + kSpareDigits).rounded(scale);
}

Decimal log(const Decimal& base, const Decimal& value) {
  // A base near 1 would magnify the error.
  if (const auto divisor = quick_ln(base), dividend = quick_ln(value);
      divisor && dividend && std::fabs(divisor->value.high) > 0.5) {
    const int scale = result_scale(dividend->weight - divisor->weight, std::max(base.scale, value.scale));
    if (std::optional<Decimal> result = (dividend->value / divisor->value).rounded(scale))
      return std::move(*result);
  }
  const int base_weight = logarithm_weight(base);
  const int weight = logarithm_weight(value) - base_weight;
  if (compare(base, kOne) == 0) errors::division_by_zero();
  const int scale = result_scale(weight, std::max(base.scale, value.scale));
  const int working = scale + std::max(weight, 0) + std::max(-base_weight, 0) + kSpareDigits;
  return {divide_rounding(ln_to(value, working).digits * power_of_ten(scale), ln_to(base, working).digits),
          scale};
}

Decimal power(const Decimal& base, const Decimal& exponent) {
  const Decimal whole = exponent.truncated(0);
  const bool is_whole = compare(whole, exponent) == 0;
  if (base.sign() == 0 && exponent.sign() < 0) {
    throw Error(errors::kBadPower, "zero raised to a negative power is undefined");
  }
  if (base.sign() < 0 && !is_whole) {
    throw Error(errors::kBadPower, "a negative number raised to a non-integer power yields a complex result");
  }
  const bool is_int32 = is_whole && abs(whole.digits) <= INT32_MAX;
  int scale = result_scale(0, is_int32 ? base.scale : 0);
  if (exponent.sign() == 0) return kOne.rounded(scale);
  if (base.sign() == 0) return {0, scale};

  if (is_int32 && abs(whole.digits) * (msb(abs(base.digits)) + base.scale + 1) < kExactPowerBitsMax) {
    const auto times = static_cast<int>(abs(whole.digits));
    const Decimal exact{pow(base.digits, times), base.scale * times};
    if (exponent.sign() > 0) return exact.rounded(scale);
    return {divide_rounding(power_of_ten(exact.scale + scale), exact.digits), scale};
  }

  // PostgreSQL takes the scale from this rough estimate, so a better one would give other answers.
  const Decimal magnitude{abs(base.digits), base.scale};
  const int rough_scale = std::max(8 - logarithm_weight(magnitude), 0);
  const Decimal logarithm = ln_to(magnitude, rough_scale + kSpareDigits).rounded(rough_scale);
  const double weight =
      std::clamp(approximate((logarithm * exponent).rounded(rough_scale)) * 0.434294481903252, -1e6, 1e6);
  if (!is_int32) scale = result_scale(static_cast<int>(weight), std::max(base.scale, exponent.scale));
  const Decimal size = power_by_logarithm(magnitude, exponent, weight, scale);
  return base.sign() < 0 && whole.digits % 2 != 0 ? -size : size;
}

}  // namespace millrace::expr
