#include "format/parquet/field.h"

#include <metadata_types.h>

#include <cmath>

#include "base/simd.h"
#include "format/parquet/values.h"
#include "format/print.h"
#include "format/record_size.h"
#include "format/scan.h"

namespace millrace::format::parquet {
namespace {

using Meaning = FileField::Meaning;
using Uint128 = unsigned __int128;

constexpr std::string_view kMisfit = "has a type that does not fit the way that it is stored";
constexpr int kMillis = 3;
constexpr int kMicros = 6;
constexpr int kNanos = 9;
constexpr int kPrecisionMax = 76;  // That of 32 bytes, which is the most that Arrow has.

void take_physical(FileField& field, const meta::SchemaElement& element) {
  constexpr std::pair<TypeId, size_t> kTypes[] = {
      {TypeId::kBoolean, 1}, {TypeId::kInteger, 4}, {TypeId::kBigint, 8}, {TypeId::kTimestamp, 12},
      {TypeId::kReal, 4},    {TypeId::kDouble, 8},  {TypeId::kBytes, 0},  {TypeId::kBytes, 0}};
  require(element.type >= 0 && element.type < std::ssize(kTypes), "a field has an unknown type");
  field.physical = static_cast<Physical>(element.type);
  std::tie(field.type.id, field.width) = kTypes[element.type];
  if (field.physical != Physical::kFixedBytes) return;
  require(element.type_length > 0, "a field's values have no length");
  field.width = element.type_length;
  if (field.width > kRecordBytesMax) field.flaw = "has values of over 1 MiB";
}

void take_decimal(FileField& field, int precision, int scale) {
  const bool is_integer = field.physical == Physical::kInt32 || field.physical == Physical::kInt64;
  const bool is_bytes = field.physical == Physical::kBytes || field.physical == Physical::kFixedBytes;
  if (!(is_integer || is_bytes) || scale < 0 || scale > precision || (is_integer && precision > 18))
    field.flaw = kMisfit;
  if (precision > kPrecisionMax) field.flaw = "is a decimal of over 76 digits";
  field.meaning = Meaning::kDecimal;
  field.scale = scale;
  field.type = {TypeId::kNumeric};
  if (precision > 38) return;
  field.type.precision = precision > 18 ? 38 : 18;
  field.type.scale = static_cast<uint8_t>(scale);
}

void take_time(FileField& field, TypeId type, int scale) {
  field.type = {type};
  field.meaning = Meaning::kTime;
  field.scale = scale;
  const bool is_short = type == TypeId::kTimeOfDay && scale == kMillis;
  if (field.physical != (is_short ? Physical::kInt32 : Physical::kInt64)) field.flaw = kMisfit;
  if (scale == 0) field.flaw = "has an unknown unit of time";
}

int scale_of(const meta::TimeUnit& unit) {
  return unit.__isset.millis ? kMillis : unit.__isset.micros ? kMicros : unit.__isset.nanos ? kNanos : 0;
}

// A logical type that is not known leaves the values as they are stored, as the specification asks.
void take_meaning(FileField& field, const meta::SchemaElement& element) {
  const meta::LogicalType& logical = element.logical_type;
  const auto& is = logical.__isset;
  const auto converted =
      element.__isset.converted_type ? static_cast<Converted>(element.converted_type) : Converted::kNone;
  const auto become = [&](Type type, Physical physical, size_t width) {
    field.type = type;
    if (field.physical != physical || field.width != width) field.flaw = kMisfit;
  };
  if (is.decimal) {
    take_decimal(field, logical.decimal.precision, logical.decimal.scale);
  } else if (is.timestamp) {
    take_time(field, logical.timestamp.is_adjusted_to_utc ? TypeId::kTimestamp : TypeId::kLocalTimestamp,
              scale_of(logical.timestamp.unit));
  } else if (is.time) {
    take_time(field, TypeId::kTimeOfDay, scale_of(logical.time.unit));
  } else if (is.text || converted == Converted::kUtf8) {
    if (field.type.id == TypeId::kBytes) field.type = {TypeId::kText};
  } else if (is.uuid) {
    become({TypeId::kUuid}, Physical::kFixedBytes, 16);
  } else if (is.float16) {
    become({TypeId::kReal}, Physical::kFixedBytes, 2);
    field.meaning = Meaning::kHalfFloat;
  } else if (is.date || converted == Converted::kDate) {
    become({TypeId::kDate}, Physical::kInt32, 4);
  } else if (is.json || converted == Converted::kJson) {
    become({TypeId::kJsonb}, Physical::kBytes, 0);
  } else if (converted == Converted::kInterval) {
    become({TypeId::kInterval}, Physical::kFixedBytes, 12);
  } else if (converted == Converted::kDecimal) {
    take_decimal(field, element.precision, element.scale);
  } else if (converted == Converted::kTimestampMillis || converted == Converted::kTimestampMicros) {
    take_time(field, TypeId::kTimestamp, converted == Converted::kTimestampMillis ? kMillis : kMicros);
  } else if (converted == Converted::kTimeMillis || converted == Converted::kTimeMicros) {
    take_time(field, TypeId::kTimeOfDay, converted == Converted::kTimeMillis ? kMillis : kMicros);
  } else if (is.integer ? !logical.integer.is_signed
                        : converted == Converted::kUint32 || converted == Converted::kUint64) {
    field.meaning = Meaning::kUnsigned;
    field.physical == Physical::kInt32 ? become({TypeId::kBigint}, Physical::kInt32, 4)
                                       : become({TypeId::kNumeric, 38}, Physical::kInt64, 8);
  }
}

template <class T>
T load(const char* at) {
  T value;
  std::memcpy(&value, at, sizeof value);
  return value;
}

// `make` gets the first byte of each value, and gives its slot.
template <size_t kWidth, class Make>
Bytes slots_of(const StoredValues& values, Make make) {
  Buffer slots;
  const size_t count = values.size();
  auto* const to = slots.extend<std::invoke_result_t<Make, const char*>>(count);
  vectorized([=, from = values.slots().data()] {
    for (size_t i = 0; i < count; ++i) to[i] = make(from + i * kWidth);
  });
  return slots.share();
}

template <class From, class To>
Bytes widened(const StoredValues& values) {
  return slots_of<sizeof(From)>(values, [](const char* at) {
    const To value = load<From>(at);
    // All NaNs are one value.
    if constexpr (std::is_floating_point_v<To>) return std::isnan(value) ? To{NAN} : value;
    return value;
  });
}

// To the nearest, and a half to the even one, as a load reads a timestamp's text: never into the next second.
int64_t micros_of_nanos(int64_t nanos) {
  const int64_t micros = nanos / 1000 - (nanos % 1000 < 0 ? 1 : 0);
  const int64_t rest = (nanos % 1000 + 1000) % 1000;
  return micros + (rest + (micros & 1) > 500 && (micros + 1) % kMicrosPerSecond != 0 ? 1 : 0);
}

// One that is beyond the range of microseconds stays beyond that of timestamps.
int64_t micros_of(int64_t time, int scale) {
  constexpr int64_t kMillisMax = INT64_MAX / 1000;
  if (time == INT64_MAX || time == -INT64_MAX) return time;  // DuckDB's infinities, in any unit.
  if (scale == kMillis) return 1000 * std::clamp(time, -kMillisMax, kMillisMax);
  return scale == kNanos ? micros_of_nanos(time) : time;
}

// The nanoseconds of a day, and its Julian number. Spark lets the sum overflow both ways, for distant times.
int64_t micros_of_int96(const char* at) {
  constexpr int64_t kJulianDayOfEpoch = 2'440'588;
  const auto days = static_cast<uint64_t>(load<int32_t>(at + 8) - kJulianDayOfEpoch);
  return static_cast<int64_t>(days * kMicrosPerDay + micros_of_nanos(load<int64_t>(at)));
}

double value_of_half(const char* at) {
  const auto bits = load<uint16_t>(at);
  const int exponent = bits >> 10 & 31;
  const int fraction = bits & 1023;
  if (exponent == 31 && fraction != 0) return NAN;
  const double size = exponent == 31  ? INFINITY
                      : exponent == 0 ? std::ldexp(fraction, -24)
                                      : std::ldexp(1024 + fraction, exponent - 25);
  return bits >> 15 != 0 ? -size : size;
}

Int128 uuid_of(const char* at) {
  const Uint128 bits =
      Uint128{std::byteswap(load<uint64_t>(at))} << 64 | std::byteswap(load<uint64_t>(at + 8));
  return static_cast<Int128>(bits ^ Uint128{1} << 127);
}

Int128 interval_of(const char* at) {
  return std::bit_cast<Int128>(Interval{.micros = int64_t{1000} * load<uint32_t>(at + 8),
                                        .days = load<int32_t>(at + 4),
                                        .months = load<int32_t>(at)});
}

// Drops the bytes that only repeat the sign of a big-endian number, as far as it is longer than `size`.
std::string_view shortened(std::string_view number, size_t size) {
  require(!number.empty(), "a decimal has no bytes");
  for (; number.size() > size; number.remove_prefix(1))
    require(number[0] == (static_cast<int8_t>(number[1]) < 0 ? '\xFF' : '\0'),
            "a decimal has too many digits");
  return number;
}

// Calls `visit` with the bytes of each.
template <class Visit>
void for_each_value(const StoredValues& values, Visit visit) {
  const Strings strings = values.strings();
  const size_t width = values.width();
  const char* const slots = values.slots().data();
  for (size_t i = 0, count = values.size(); i < count; ++i)
    visit(width == 0 ? strings[load<uint32_t>(slots + i * sizeof(uint32_t))]
                     : std::string_view(slots + i * width, width));
}

template <class Slot>
Bytes decimals_of(const StoredValues& values) {
  Buffer slots;
  Slot* to = slots.extend<Slot>(values.size());
  for_each_value(values, [&](std::string_view stored) {
    const std::string_view number = shortened(stored, sizeof(Slot));
    // Both kinds are padded, so a whole slot can be loaded, and what follows the number be shifted out.
    const auto word = static_cast<Slot>(std::byteswap(load<std::make_unsigned_t<Slot>>(number.data())));
    *to++ = word >> 8 * (sizeof(Slot) - number.size());
  });
  return slots.share();
}

void print_long_decimal(Buffer& out, std::string_view stored, int scale) {
  constexpr size_t kBytesMax = 32;
  const std::string_view number = shortened(stored, kBytesMax);
  const bool is_negative = static_cast<int8_t>(number.front()) < 0;
  std::string digits = "0";  // The least first.
  const auto multiply_and_add = [&](int factor, int carry) {
    for (size_t i = 0; i < digits.size() || carry > 0; ++i, carry /= 10) {
      if (i == digits.size()) digits += '0';
      carry += factor * (digits[i] - '0');
      digits[i] = static_cast<char>('0' + carry % 10);
    }
  };
  for (const char byte : number) multiply_and_add(256, static_cast<uint8_t>(is_negative ? ~byte : byte));
  if (is_negative) {
    multiply_and_add(1, 1);
    out.put('-');
  }
  digits.resize(std::max<size_t>(digits.size(), scale + 1), '0');
  if (scale > 0) digits.insert(scale, 1, '.');
  std::ranges::reverse_copy(digits, out.extend(digits.size()));
}

Column strings_of(const FileField& field, const StoredValues& values) {
  if (field.meaning == Meaning::kAsStored && field.width == 0)
    return {.values = values.slots().share(), .strings = values.strings()};
  ColumnBuilder strings(field.type);
  Buffer text;
  for_each_value(values, [&](std::string_view stored) {
    text.truncate(0);
    if (field.meaning == Meaning::kDecimal) print_long_decimal(text, stored, field.scale);
    strings.add_string(field.meaning == Meaning::kAsStored ? stored : text.view());
  });
  return strings.view();
}

Bytes slots_of(const FileField& field, const StoredValues& values) {
  switch (field.physical) {
    case Physical::kBoolean:
      return values.slots().share();
    case Physical::kInt32:
      if (field.meaning == Meaning::kUnsigned) return widened<uint32_t, int64_t>(values);
      if (field.meaning == Meaning::kTime)
        return slots_of<4>(values, [](const char* at) { return micros_of(load<int32_t>(at), kMillis); });
      return field.meaning == Meaning::kDecimal ? widened<int32_t, int64_t>(values) : values.slots().share();
    case Physical::kInt64:
      if (field.meaning == Meaning::kUnsigned) return widened<uint64_t, Int128>(values);
      if (field.meaning != Meaning::kTime || field.scale == kMicros) return values.slots().share();
      return slots_of<8>(
          values, [scale = field.scale](const char* at) { return micros_of(load<int64_t>(at), scale); });
    case Physical::kInt96:
      return slots_of<12>(values, [](const char* at) { return micros_of_int96(at); });
    case Physical::kFloat:
      return widened<float, double>(values);
    case Physical::kDouble:
      return widened<double, double>(values);
    default:
      if (field.meaning == Meaning::kHalfFloat) return slots_of<2>(values, value_of_half);
      if (field.type.id == TypeId::kUuid) return slots_of<16>(values, uuid_of);
      if (field.type.id == TypeId::kInterval) return slots_of<12>(values, interval_of);
      return field.type.layout() == Layout::kInt64 ? decimals_of<int64_t>(values)
                                                   : decimals_of<Int128>(values);
  }
}

// Makes room among the slots for the NULLs.
template <class Slot>
Bytes spread(const Slot* from, std::string_view nulls) {
  Buffer slots;
  Slot* const to = slots.extend<Slot>(nulls.size());
  for (size_t row = 0; row < nulls.size(); ++row) {
    const Slot value = *from;  // After the last, this is in the padding.
    to[row] = nulls[row] != 0 ? Slot{} : value;
    from += 1 - nulls[row];
  }
  return slots.share();
}

}  // namespace

FileField field_of(const meta::SchemaElement& element) {
  FileField field{.name = element.name,
                  .is_optional = element.repetition_type == std::to_underlying(Repetition::kOptional)};
  take_physical(field, element);
  take_meaning(field, element);
  return field;
}

Column to_column(const FileField& field, const StoredValues& values, Bytes nulls) {
  if (values.size() == 0) return Column::all_null(field.type, nulls.size());
  const Layout layout = field.type.layout();
  Column column =
      layout == Layout::kString ? strings_of(field, values) : Column{.values = slots_of(field, values)};
  column.type = field.type;
  if (nulls.size() <= values.size()) return column;
  column.values = with_slot_type(
      layout, [&]<class Slot>(Slot) { return spread(column.values.as<Slot>().data(), nulls.view()); });
  column.nulls = std::move(nulls);
  return column;
}

}  // namespace millrace::format::parquet
