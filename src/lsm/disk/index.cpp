#include "lsm/disk/index.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

#include "base/simd.h"
#include "column/kernels.h"

namespace millrace::lsm {
namespace {

constexpr size_t kZoneCharsMax = 128;
constexpr size_t kZoneEntriesMax = 64;

// Its own inverse. Maps a double's bits to an integer of the same order.
int64_t flip_if_negative(int64_t bits) {
  return bits < 0 ? bits ^ std::numeric_limits<int64_t>::max() : bits;
}

template <class T>
auto ordered(T value) {
  if constexpr (std::is_same_v<T, double>) {
    return std::isnan(value) ? std::numeric_limits<int64_t>::max()
                             : flip_if_negative(std::bit_cast<int64_t>(value));
  } else {
    return value;
  }
}

template <class T>
void add_number_zone(const Column& column, ColumnBuilder& zones) {
  using Key = decltype(ordered(T{}));
  const auto [low, high] = vectorized([values = column.as<T>(), nulls = column.nulls.view()] {
    constexpr Key kMost = std::numeric_limits<Key>::max();
    constexpr Key kLeast = std::numeric_limits<Key>::min();
    Key low = kMost;
    Key high = kLeast;
    const auto widen = [&](auto null_mask) {
      for (size_t i = 0; i < values.size(); ++i) {
        // A NULL's slot is zero, so setting bits turns it into a value that cannot widen the zone.
        const Key key = ordered(values[i]);
        low = __builtin_elementwise_min(low, static_cast<Key>(key | (null_mask(i) & kMost)));
        high = __builtin_elementwise_max(high, static_cast<Key>(key | (null_mask(i) & kLeast)));
      }
    };
    nulls.empty() ? widen([](size_t) { return Key{0}; })
                  : widen([nulls](size_t i) { return static_cast<Key>(-Key(nulls[i])); });
    return std::pair(low, high);
  });
  if (low > high) return zones.add_nulls(2);
  for (const Key key : {low, high})
    zones.add(std::is_same_v<T, double> ? static_cast<Key>(flip_if_negative(key)) : key);
}

void add_if_short(const Column& column, uint32_t row, ColumnBuilder& zones) {
  const bool too_long = column.type.layout() == Layout::kString && column.string(row).size() > kZoneCharsMax;
  too_long ? zones.add_null() : zones.append(column, row, row + 1);
}

// An entry that no row uses may be that of an erased row.
void add_text_zone(const Column& values, ColumnBuilder& zones) {
  if (values.strings.size() > kZoneEntriesMax) return zones.add_nulls(2);
  uint64_t used = 0;
  for (size_t row = 0; const uint32_t code : values.as<uint32_t>())
    used |= uint64_t{!values.is_null(row++)} << code;
  if (used == 0) return zones.add_nulls(2);
  std::string_view low = values.strings[std::countr_zero(used)];
  std::string_view high = low;
  for (; used != 0; used &= used - 1) {
    low = std::min(low, values.strings[std::countr_zero(used)]);
    high = std::max(high, values.strings[std::countr_zero(used)]);
  }
  for (const std::string_view text : {low, high})
    text.size() > kZoneCharsMax ? zones.add_null() : zones.add_string(text);
}

}  // namespace

void Index::encode(Buffer& out) const {
  std::apply([&](const auto&... parts) { (millrace::encode(out, parts), ...); },
             std::tie(rows, locations, first_keys, zones, fields));
}

Index Index::decode(Reader& in) {
  Index index{millrace::decode<std::vector<uint32_t>>(in), millrace::decode<std::vector<Location>>(in),
              Batch::decode(in), Batch::decode(in)};
  if (in.remaining() > 0) index.fields = millrace::decode<std::vector<FieldLocation>>(in);  // Since format 2.
  return index;
}

const Location* Index::find_field(size_t block, uint32_t column, std::string_view path) const {
  for (const FieldLocation& field : std::ranges::equal_range(fields, block, {}, &FieldLocation::block)) {
    if (field.column == column && field.path == path) return &field.location;
  }
  return nullptr;
}

size_t Index::memory_bytes() const {
  constexpr size_t kColumnBytes = sizeof(Column) + 2 * Buffer::kPadding;
  size_t field_bytes = 0;
  for (const FieldLocation& field : fields) field_bytes += sizeof(field) + field.path.size();
  return locations.size() * sizeof(Location) + field_bytes + first_keys.memory_bytes() +
         zones.memory_bytes() + (first_keys.columns.size() + zones.columns.size()) * kColumnBytes;
}

TimeRange Index::extent(size_t entry, uint32_t time_column) const {
  const auto times = zones.columns[time_column].as<int64_t>();
  return {timestamp(times[2 * entry]), timestamp(times[2 * entry + 1] + 1)};
}

bool Index::may_match(size_t entry, std::span<const Bound> bounds) const {
  for (const Bound& bound : bounds) {
    if (bound.column >= zones.columns.size()) return false;  // Added since, so all NULL.
    const Column& zone = zones.columns[bound.column];
    if (zone.type.id == TypeId::kJsonb) continue;  // As a key it is sorted by its bytes, not by value.
    const size_t low = 2 * entry;
    const size_t high = low + 1;
    if (bound.high && !zone.is_null(low) && compare_values(zone, low, *bound.high, 0) > 0) return false;
    if (bound.low && !zone.is_null(high) && compare_values(zone, high, *bound.low, 0) < 0) return false;
    if (!bound.among || zone.is_null(low) || zone.is_null(high)) continue;
    const auto values = std::views::iota(size_t{0}, bound.among->size());
    const auto next = std::ranges::partition_point(
        values, [&](size_t value) { return compare_values(*bound.among, value, zone, low) < 0; });
    if (next == values.end() || compare_values(*bound.among, *next, zone, high) > 0) return false;
  }
  return true;
}

void add_zone(const Column& values, bool sorted, ColumnBuilder& zones) {
  if (sorted) {
    add_if_short(values, 0, zones);
    return add_if_short(values, values.size() - 1, zones);
  }
  switch (values.type.layout()) {
    case Layout::kUint8:
      return add_number_zone<uint8_t>(values, zones);
    case Layout::kInt32:
      return add_number_zone<int32_t>(values, zones);
    case Layout::kInt64:
      return add_number_zone<int64_t>(values, zones);
    case Layout::kDouble:
      return add_number_zone<double>(values, zones);
    default:
      return values.type.id == TypeId::kText ? add_text_zone(values, zones) : zones.add_nulls(2);
  }
}

void add_hull_of_zones(const Column& parts, ColumnBuilder& zones) {
  for (const size_t side : {0, 1}) {
    size_t furthest = side;
    for (size_t row = side + 2; row < parts.size() && !parts.is_null(furthest); row += 2) {
      const int order = compare_values(parts, row, parts, furthest);
      if (parts.is_null(row) || (side == 0 ? order < 0 : order > 0)) furthest = row;
    }
    zones.append(parts, furthest, furthest + 1);
  }
}

}  // namespace millrace::lsm
