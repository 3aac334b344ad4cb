#include "format/check_values.h"

#include <cmath>

#include "format/parse.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

// A NULL's slot is zero, which every range has.
template <class T>
bool are_within(const Column& column, T low, T high) {
  bool is_outside = false;
  for (const T value : column.as<T>()) is_outside |= value < low || value > high;
  return !is_outside;
}

template <class T>
bool fit_precision(const Column& column) {
  T most = 0;
  for (int digit = 0; digit < column.type.precision; ++digit) most = 10 * most + 9;
  return are_within<T>(column, -most, most);
}

bool is_float(double value) { return std::isnan(value) || static_cast<float>(value) == value; }

// Entries that no row selects count too, since work is done for each entry. NULLs may select an empty one.
bool are_normal(const Column& column, std::string (*normalize)(std::string_view)) {
  for (size_t entry = 0; entry < column.strings.size(); ++entry) {
    const std::string_view text = column.strings[entry];
    if (!text.empty() && normalize(text) != text) return false;
  }
  for (size_t row = 0; row < column.size(); ++row) {
    if (!column.is_null(row) && column.string(row).empty()) return false;
  }
  return true;
}

bool are_possible(const Column& column) {
  switch (column.type.id) {
    case TypeId::kSmallint:
      return are_within<int32_t>(column, INT16_MIN, INT16_MAX);
    case TypeId::kDate:
      return are_within(column, kFirstDay, kLastDay);
    case TypeId::kTimestamp:
    case TypeId::kLocalTimestamp:
      return are_within(column, kMicrosMin, kMicrosMax);
    case TypeId::kTimeOfDay:
      return are_within<int64_t>(column, 0, kMicrosPerDay);
    case TypeId::kNumeric:
      if (column.type.layout() == Layout::kString) return are_normal(column, normalize_numeric);
      return column.type.layout() == Layout::kInt64 ? fit_precision<int64_t>(column)
                                                    : fit_precision<Int128>(column);
    case TypeId::kReal:
      return std::ranges::all_of(column.as<double>(), is_float);
    case TypeId::kJsonb:
      return are_normal(column, normalize_jsonb);
    case TypeId::kText:
      for (size_t entry = 0; entry < column.strings.size(); ++entry) check_utf8(column.strings[entry]);
      return true;
    default:
      return true;
  }
}

}  // namespace

bool needs_check(Type type) {
  using enum TypeId;
  return std::ranges::count(std::array{kBoolean, kInteger, kBigint, kDouble, kUuid, kInterval, kBytes},
                            type.id) == 0;
}

void check_values(const Column& column) {
  if (!are_possible(column)) throw Error("22P03", "a value is not valid for type {}", column.type.name());
}

}  // namespace millrace::format
