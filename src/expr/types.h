// Facts about types that resolution, kernels and states share.
#pragma once

#include <array>
#include <bit>
#include <cmath>

#include "expr/expr.h"

namespace millrace::expr {

using UInt128 = unsigned __int128;

inline constexpr int kFixedDigitsMax = 38;
inline constexpr int64_t kMicrosPerSecond = 1'000'000;
inline constexpr int64_t kMicrosPerMinute = 60 * kMicrosPerSecond;
inline constexpr int64_t kMicrosPerHour = 60 * kMicrosPerMinute;
inline constexpr int64_t kMicrosPerDay = 24 * kMicrosPerHour;

inline constexpr auto kPowersOfTen = [] {
  std::array<Int128, kFixedDigitsMax + 1> powers{1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

constexpr bool is_integer(Type type) {
  return type.id == TypeId::kSmallint || type.id == TypeId::kInteger || type.id == TypeId::kBigint;
}
constexpr bool is_float(Type type) { return type.id == TypeId::kReal || type.id == TypeId::kDouble; }
constexpr bool is_number(Type type) {
  return is_integer(type) || is_float(type) || type.id == TypeId::kNumeric;
}
constexpr bool is_time(Type type) { return type == kDate || type == kLocalTimestamp || type == kTimestamp; }

// PostgreSQL's groups of types, within which it looks for a common one. The letters are its catalog's.
enum class Category : char {
  kBoolean = 'B',
  kDateTime = 'D',
  kNumber = 'N',
  kString = 'S',
  kTimespan = 'T',
  kOther = 'U'
};

constexpr Category category_of(Type type) {
  if (type == kBoolean) return Category::kBoolean;
  if (type == kText) return Category::kString;
  if (type == kInterval) return Category::kTimespan;
  if (is_time(type) || type == kTimeOfDay) return Category::kDateTime;
  return is_number(type) ? Category::kNumber : Category::kOther;
}

// Whether a value is an integer slot divided by 10^scale.
constexpr bool is_fixed(Type type) {
  return is_integer(type) || (type.id == TypeId::kNumeric && type.precision != 0);
}

// How many digits a value of a fixed type can have before the point.
constexpr int whole_digits(Type type) {
  if (type == kSmallint) return 5;
  if (type == kInteger) return 10;
  if (type == kBigint) return 19;
  return type.precision - type.scale;
}

// The numeric with so many digits before and after the point: unconstrained if they are too many.
constexpr Type numeric_type(int whole, int scale) {
  if (whole + scale > kFixedDigitsMax) return kNumeric;
  return {TypeId::kNumeric, static_cast<uint8_t>(std::max(whole + scale, 1)), static_cast<uint8_t>(scale)};
}

// Calls `visit(T{})` with the slot of a fixed type.
template <class Visit>
decltype(auto) with_fixed_slot(Type type, Visit&& visit) {
  if (type.layout() == Layout::kInt32) return visit(int32_t{});
  if (type.layout() == Layout::kInt64) return visit(int64_t{});
  return visit(Int128{});
}

// What intervals are compared by: their length, with months of 30 days.
constexpr Int128 interval_span(Interval value) {
  return Int128{int64_t{value.months} * 30 + value.days} * kMicrosPerDay + value.micros;
}

// An integer that orders as the double does in SQL, except that -0 comes before 0. Its own inverse, on bits.
inline int64_t ordered_bits(int64_t bits) { return bits ^ ((bits >> 63) & INT64_MAX); }
inline int64_t ordered_bits(double value) {
  constexpr auto kNanBits = __builtin_bit_cast(int64_t, double{NAN});
  const auto bits = __builtin_bit_cast(int64_t, value);
  return ordered_bits(value != value ? kNanBits : bits);
}

template <class T>
constexpr T floor_divide(T value, T divisor) {
  return value / divisor - (value % divisor < 0 ? 1 : 0);
}

template <class T>
constexpr T floor_modulo(T value, T divisor) {
  const T rest = value % divisor;
  return rest < 0 ? rest + divisor : rest;
}

}  // namespace millrace::expr
