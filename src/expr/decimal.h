// PostgreSQL's unconstrained numeric, with its rules for the scale of a result. There is no NaN or infinity.
#pragma once

#include <boost/multiprecision/cpp_int.hpp>

#include "expr/types.h"

namespace millrace::expr {

using BigInt =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

BigInt power_of_ten(int exponent);
// Rounds halves away from zero.
BigInt divide_rounding(const BigInt& dividend, const BigInt& divisor);

// digits / 10^scale. The scale is never negative, and is how many places are printed.
struct Decimal {
  static constexpr int kScaleMax = 16383;

  BigInt digits;
  int scale = 0;

  // `text` is as print() writes it.
  static Decimal parse(std::string_view text);
  // Keeps as many significant digits as PostgreSQL's cast does: 15 of a double, 6 of a real.
  static Decimal from_double(double value, int significant_digits);
  void print(Buffer& out) const;
  std::string to_string() const;

  int sign() const { return digits.sign(); }
  // The power of ten of the leading digit; 0 for zero.
  int exponent() const;
  // The slot of a fixed type, rounded. Throws if it does not fit.
  Int128 to_slot(Type type) const;

  // `places` may be negative, as in round(1234, -2).
  Decimal rounded(int places) const;
  Decimal truncated(int places) const;
  Decimal trimmed() const;

  Decimal operator-() const { return {-digits, scale}; }
  friend Decimal operator+(const Decimal& a, const Decimal& b);
  friend Decimal operator-(const Decimal& a, const Decimal& b) { return a + -b; }
  friend Decimal operator*(const Decimal& a, const Decimal& b);
  friend Decimal operator/(const Decimal& a, const Decimal& b);
  friend Decimal operator%(const Decimal& a, const Decimal& b);
  friend int compare(const Decimal& a, const Decimal& b);
};

// The quotient, truncated to an integer.
Decimal divide_whole(const Decimal& a, const Decimal& b);

// A numeric of at most 38 digits, for paths that cannot afford a Decimal.
struct SmallDecimal {
  Int128 digits = 0;
  int scale = 0;

  // Empty if the text has too many digits.
  static std::optional<SmallDecimal> parse(std::string_view text);
};

// As operator/, or empty if that takes more than 128 bits.
std::optional<SmallDecimal> try_divide(SmallDecimal a, SmallDecimal b);

// Orders printed numerics by value.
int compare_printed(std::string_view a, std::string_view b);
// Drops the zeros that end a printed numeric's fraction, so that equal values have equal text.
std::string_view trim_printed(std::string_view text);

// In decimal_math.cpp.
Decimal sqrt(const Decimal& value);
Decimal sqrt(const Decimal& value, int scale);
Decimal exp(const Decimal& value);
Decimal ln(const Decimal& value);
Decimal log(const Decimal& base, const Decimal& value);
Decimal power(const Decimal& base, const Decimal& exponent);

}  // namespace millrace::expr
