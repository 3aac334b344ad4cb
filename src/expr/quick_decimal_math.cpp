#include "expr/quick_decimal_math.h"

namespace millrace::expr {
namespace {

constexpr int kDigitsMax = 18;
constexpr int kExactPowerMax = 22;  // Of ten, in a double.
constexpr double kErrorMax = 1e-23;
constexpr TwoDoubles kLn2{0x1.62e42fefa39efp-1, 0x1.abc9e3b39803fp-56};

// These two are exact.
TwoDoubles sum_of(double a, double b) {
  const double high = a + b;
  const double of_b = high - a;
  return {high, (a - (high - of_b)) + (b - of_b)};
}

TwoDoubles product_of(double a, double b) {
  const double high = a * b;
  return {high, std::fma(a, b, -high)};
}

TwoDoubles operator+(TwoDoubles a, TwoDoubles b) {
  const TwoDoubles highs = sum_of(a.high, b.high);
  return sum_of(highs.high, highs.low + a.low + b.low);
}

TwoDoubles operator*(TwoDoubles a, TwoDoubles b) {
  const TwoDoubles highs = product_of(a.high, b.high);
  return sum_of(highs.high, highs.low + (a.high * b.low + a.low * b.high));
}

// exp() is a power of two, times one of these steps, times a short series.
constexpr int kSteps = 256;

const std::array<TwoDoubles, kSteps>& steps() {
  static const auto kTable = [] {
    std::array<TwoDoubles, kSteps> table;
    for (int step = 0; step < kSteps; ++step) {
      const TwoDoubles exponent = kLn2 * TwoDoubles{static_cast<double>(step) / kSteps};
      table[step] = {1};
      for (int n = 28; n >= 1; --n)
        table[step] = TwoDoubles{1} + table[step] * exponent / TwoDoubles{static_cast<double>(n)};
    }
    return table;
  }();
  return kTable;
}

}  // namespace

TwoDoubles operator/(TwoDoubles a, TwoDoubles b) {
  const double first = a.high / b.high;
  return sum_of(first, (a + b * TwoDoubles{-first}).high / b.high);
}

std::optional<TwoDoubles> TwoDoubles::of(const Decimal& value) {
  const auto& limbs = value.digits.backend();
  if (value.scale > kDigitsMax || limbs.size() > 1 || limbs.limbs()[0] >= kPowersOfTen[kDigitsMax])
    return std::nullopt;
  const int64_t digits = static_cast<int64_t>(limbs.limbs()[0]) * value.sign();
  const auto high = static_cast<double>(digits);
  return TwoDoubles{high, static_cast<double>(digits - static_cast<int64_t>(high))} /
         TwoDoubles{static_cast<double>(static_cast<int64_t>(kPowersOfTen[value.scale]))};
}

std::optional<Decimal> TwoDoubles::rounded(int scale) const {
  if (scale > kExactPowerMax) return std::nullopt;
  const auto unit = static_cast<double>(kPowersOfTen[scale]);
  const TwoDoubles scaled = *this * TwoDoubles{unit};
  if (!(std::fabs(scaled.high) < 0x1p62)) return std::nullopt;
  const auto whole = static_cast<int64_t>(scaled.high);
  const double rest = scaled.high - static_cast<double>(whole) + scaled.low;
  const double more = std::floor(rest + 0.5);
  const double error = std::max(std::fabs(scaled.high), unit) * kErrorMax + 1e-9;
  if (std::fabs(rest - more) > 0.5 - error) return std::nullopt;
  return Decimal{whole + static_cast<int64_t>(more), scale};
}

TwoDoubles exp(TwoDoubles value) {
  const auto count = static_cast<int>(std::floor(value.high * (kSteps / kLn2.high) + 0.5));
  const TwoDoubles rest = value + kLn2 * TwoDoubles{-static_cast<double>(count) / kSteps};
  // That is below 0.0014, so from the third power on one double is exact enough.
  const double x = rest.high;
  const double tail =
      x * x * x *
      (1.0 / 6 + x * (1.0 / 24 + x * (1.0 / 120 + x * (1.0 / 720 + x * (1.0 / 5040 + x / 40'320)))));
  const TwoDoubles square = rest * rest;
  const TwoDoubles series =
      TwoDoubles{1} + (rest + (TwoDoubles{square.high / 2, square.low / 2} + TwoDoubles{tail}));
  const TwoDoubles result = steps()[floor_modulo(count, kSteps)] * series;
  const double doubling = std::ldexp(1.0, floor_divide(count, kSteps));
  return {result.high * doubling, result.low * doubling};
}

// One step of Newton's method doubles the digits of the processor's logarithm.
TwoDoubles ln(TwoDoubles value) {
  const double rough = std::log(value.high);
  return TwoDoubles{rough} + (value * exp(TwoDoubles{-rough}) + TwoDoubles{-1});
}

std::optional<BigInt> quick_sqrt(const BigInt& value) {
  if (value.is_zero() || msb(value) >= 126) return std::nullopt;
  const auto square = static_cast<UInt128>(value);
  auto root = static_cast<uint64_t>(std::sqrt(static_cast<double>(square)));
  root = static_cast<uint64_t>((root + square / root) / 2);
  while (UInt128{root} * root > square) --root;
  return root;
}

}  // namespace millrace::expr
