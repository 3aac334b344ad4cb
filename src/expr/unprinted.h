// Unconstrained numerics are held as text. Between two steps that know of this, one with at most 38 digits
// may be held as an integer and its scale instead.
#pragma once

#include "expr/decimal.h"

namespace millrace::expr {

// A call that gives its argument, a numeric, with values in either form. It is never stored or sent.
inline constexpr std::string_view kUnprinted = "unprinted";

struct [[gnu::packed]] Unprinted {
  char mark = '\0';
  uint8_t scale = 0;
  Int128 digits = 0;
};

// Nothing if it is printed, and too long.
inline std::optional<SmallDecimal> read_either_form(std::string_view value) {
  if (!value.starts_with('\0')) return SmallDecimal::parse(value);
  Unprinted held;
  std::memcpy(&held, value.data(), sizeof(held));
  return SmallDecimal{held.digits, held.scale};
}

// Each of these is false if the result would have more than 38 digits.
inline bool fits_small(Int128 digits) {
  return digits < kPowersOfTen[kFixedDigitsMax] && digits > -kPowersOfTen[kFixedDigitsMax];
}

inline bool try_multiply(Int128& digits, Int128 factor) {
  if (digits != static_cast<int64_t>(digits) || factor != static_cast<int64_t>(factor)) {
    const auto size = [](Int128 value) { return static_cast<UInt128>(value < 0 ? -value : value); };
    UInt128 product = 0;
    if (__builtin_mul_overflow(size(digits), size(factor), &product) || product >> 127 != 0) return false;
  }
  return fits_small(digits *= factor);
}

// To a scale that is not less than its own.
inline bool try_rescale(SmallDecimal& value, int scale) {
  if (scale == value.scale) return true;
  const int added = scale - std::exchange(value.scale, scale);
  return scale <= kFixedDigitsMax && try_multiply(value.digits, kPowersOfTen[added]);
}

inline bool try_add(SmallDecimal& sum, SmallDecimal term) {
  const int scale = std::max(sum.scale, term.scale);
  return try_rescale(sum, scale) && try_rescale(term, scale) &&
         !__builtin_add_overflow(sum.digits, term.digits, &sum.digits) && fits_small(sum.digits);
}

}  // namespace millrace::expr
