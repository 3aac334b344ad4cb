// Roots, logarithms and exponentials of numerics with few digits, in the processor's own arithmetic. Each
// gives nothing unless its result is sure to be the exact one, rounded.
#pragma once

#include "expr/decimal.h"

namespace millrace::expr {

// A number that is the sum of two doubles, and so has about 31 digits.
struct TwoDoubles {
  // Nothing if it has over 18 digits or places.
  static std::optional<TwoDoubles> of(const Decimal& value);
  // For a value that is right to 23 digits, or to 23 places if it is below 1.
  std::optional<Decimal> rounded(int scale) const;

  double high = 0;
  double low = 0;
};

TwoDoubles operator/(TwoDoubles a, TwoDoubles b);
// Of a value between -600 and 600.
TwoDoubles exp(TwoDoubles value);
// Of a positive value.
TwoDoubles ln(TwoDoubles value);

// Rounded down. Nothing if it is too large.
std::optional<BigInt> quick_sqrt(const BigInt& value);

}  // namespace millrace::expr
