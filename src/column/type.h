// SQL types, and how each is laid out in a column.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace millrace {

using Int128 = __int128;

// These numbers are stored: add new ones at the end.
enum class TypeId : uint8_t {
  kBoolean,         // uint8_t, 0 or 1
  kSmallint,        // int32_t
  kInteger,         // int32_t
  kBigint,          // int64_t
  kNumeric,         // the value times 10^scale: int64_t up to 18 digits, Int128 up to 38; see Type::precision
  kReal,            // double, holding a float's value
  kDouble,          // double
  kText,            // string, valid UTF-8
  kUuid,            // Int128: the 16 bytes big-endian with the top bit flipped, so that signed order is right
  kTimestamp,       // int64_t, microseconds since the Unix epoch
  kJsonb,           // string, as PostgreSQL prints jsonb
  kDate,            // int32_t, days since the Unix epoch
  kInterval,        // Int128, holding an Interval
  kBytes,           // string, of any bytes: bytea, and internal states
  kLocalTimestamp,  // int64_t, microseconds since 1970 in no particular zone
  kTimeOfDay,       // int64_t, microseconds since midnight, up to and including 24:00:00
};

// A string is a uint32_t code, which selects one of the column's Strings.
enum class Layout : uint8_t { kUint8, kInt32, kInt64, kInt128, kDouble, kString };

struct Interval {
  int64_t micros;
  int32_t days;
  int32_t months;
};

struct Type {
  TypeId id = TypeId::kText;
  // Numeric only. Precision 0 is PostgreSQL's unconstrained numeric, where each value has its own scale (the
  // result of avg, say). It is laid out as a string, holding the value as PostgreSQL prints it.
  uint8_t precision = 0;
  uint8_t scale = 0;

  Layout layout() const {
    switch (id) {
      case TypeId::kBoolean:
        return Layout::kUint8;
      case TypeId::kSmallint:
      case TypeId::kInteger:
      case TypeId::kDate:
        return Layout::kInt32;
      case TypeId::kBigint:
      case TypeId::kTimestamp:
      case TypeId::kLocalTimestamp:
      case TypeId::kTimeOfDay:
        return Layout::kInt64;
      case TypeId::kNumeric:
        if (precision == 0) return Layout::kString;
        return precision <= 18 ? Layout::kInt64 : Layout::kInt128;
      case TypeId::kReal:
      case TypeId::kDouble:
        return Layout::kDouble;
      case TypeId::kUuid:
      case TypeId::kInterval:
        return Layout::kInt128;
      default:
        return Layout::kString;
    }
  }

  // Bytes per row in Column::values.
  size_t width() const {
    constexpr uint8_t kWidths[] = {1, 4, 8, 16, 8, 4};
    return kWidths[static_cast<size_t>(layout())];
  }

  // As PostgreSQL names it, such as "numeric(9,3)".
  std::string name() const;

  // False for what only damaged or foreign bytes can hold.
  bool valid() const { return id <= TypeId::kTimeOfDay && precision <= 38; }

  auto operator<=>(const Type&) const = default;
};

// Calls `visit(T{})`, where T is the type of a row's slot in Column::values.
template <class Visit>
decltype(auto) with_slot_type(Layout layout, Visit&& visit) {
  if (layout == Layout::kInt64) return visit(int64_t{});
  if (layout == Layout::kInt32) return visit(int32_t{});
  if (layout == Layout::kDouble) return visit(double{});
  if (layout == Layout::kString) return visit(uint32_t{});
  if (layout == Layout::kUint8) return visit(uint8_t{});
  return visit(Int128{});
}

struct Field {
  std::string name;
  Type type;
  bool not_null = false;

  bool operator==(const Field&) const = default;
};

using Schema = std::vector<Field>;

std::optional<size_t> find_field(const Schema& schema, std::string_view name);
std::vector<Type> types_of(const Schema& schema);

}  // namespace millrace
