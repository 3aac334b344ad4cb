// The SQLSTATEs that only expressions raise.
#pragma once

#include "base/error.h"

namespace millrace::expr::errors {

inline constexpr std::string_view kBadDatetimeFormat = "22007";
inline constexpr std::string_view kDatetimeOverflow = "22008";
inline constexpr std::string_view kBadSubstring = "22011";
inline constexpr std::string_view kDivisionByZero = "22012";
inline constexpr std::string_view kBadRegex = "2201B";
inline constexpr std::string_view kBadLogarithm = "2201E";
inline constexpr std::string_view kBadPower = "2201F";
inline constexpr std::string_view kBadWidthBucket = "2201G";
inline constexpr std::string_view kBadEscape = "22025";
inline constexpr std::string_view kAmbiguousFunction = "42725";
inline constexpr std::string_view kTypeMismatch = "42804";
inline constexpr std::string_view kCannotCast = "42846";
inline constexpr std::string_view kUndefinedFunction = "42883";
inline constexpr std::string_view kUndefinedParameter = "42P02";
inline constexpr std::string_view kTooComplex = "54001";

[[noreturn]] inline void division_by_zero() { throw Error(kDivisionByZero, "division by zero"); }

[[noreturn]] inline void out_of_range(std::string_view type) {
  throw Error(sqlstate::kOutOfRange, "{} out of range", type);
}

[[noreturn]] inline void float_overflow() {
  throw Error(sqlstate::kOutOfRange, "value out of range: overflow");
}

[[noreturn]] inline void float_underflow() {
  throw Error(sqlstate::kOutOfRange, "value out of range: underflow");
}

}  // namespace millrace::expr::errors
