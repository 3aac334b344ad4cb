#include "format/pg_binary.h"

#include "format/parse.h"
#include "format/print.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

constexpr std::string_view kInvalidBinary = "22P03";

// PostgreSQL counts from 2000-01-01.
constexpr int32_t kEpochDays = 10957;
constexpr int64_t kEpochMicros = kEpochDays * kMicrosPerDay;
// 4714-11-24 BC, PostgreSQL's first day, and 10000-01-01, both counted from 2000.
constexpr int32_t kFirstDay = -2451545;
constexpr int32_t kEndDay = 2921940;

constexpr uint16_t kNumericNegative = 0x4000;
constexpr Int128 kUuidFlip = Int128{1} << 127;

void require(bool well_formed, Type type) {
  if (!well_formed) throw Error(kInvalidBinary, "incorrect binary data format for type {}", type.name());
}

template <class T>
T load_whole(std::string_view bytes, Type type) {
  require(bytes.size() == sizeof(T), type);
  return load_big_endian<T>(bytes.data());
}

void require_day_in_range(int64_t day, Type type) {
  if (day < kFirstDay || day >= kEndDay) throw Error(kDatetimeOverflow, "{} out of range", type.name());
}

// A numeric is: the count of its base-10000 digits, the weight of the first, a sign, a scale, the digits.
std::string numeric_to_text(std::string_view bytes, Type type) {
  require(bytes.size() >= 8, type);
  const auto word = [&](int index) { return load_big_endian<uint16_t>(bytes.data() + 2 * index); };
  const int count = word(0);
  const int weight = static_cast<int16_t>(word(1));
  const int scale = word(3);
  require(bytes.size() == 8 + 2 * static_cast<size_t>(count) && scale <= 0x3FFF, type);
  if (word(2) != 0 && word(2) != kNumericNegative) return "NaN";

  std::string text = word(2) == kNumericNegative ? "-0" : "0";
  const auto append_digit = [&](int index) {
    const int digit = index >= 0 && index < count ? word(4 + index) : 0;
    require(digit < 10000, type);
    fmt::format_to(std::back_inserter(text), "{:04}", digit);
  };
  for (int index = 0; index <= weight; ++index) append_digit(index);
  if (scale == 0) return text;
  text += '.';
  const size_t size = text.size() + scale;
  for (int index = weight + 1; text.size() < size; ++index) append_digit(index);
  text.resize(size);
  return text;
}

void print_numeric_from_text(Buffer& out, std::string_view text) {
  const bool negative = text.starts_with('-');
  text.remove_prefix(negative ? 1 : 0);
  const std::string_view whole = text.substr(0, text.find('.'));
  const std::string_view fraction = text.substr(std::min(whole.size() + 1, text.size()));

  std::string padded(-whole.size() % 4, '0');
  padded.append(whole).append(fraction).append(-fraction.size() % 4, '0');
  const size_t first_nonzero = padded.find_first_not_of('0');
  const bool zero = first_nonzero == std::string::npos;
  const size_t begin = zero ? 0 : first_nonzero / 4;
  const size_t end = zero ? 0 : padded.find_last_not_of('0') / 4 + 1;

  put_big_endian<int16_t>(out, end - begin);
  put_big_endian<int16_t>(out, zero ? 0 : (whole.size() + 3) / 4 - 1 - begin);
  put_big_endian<uint16_t>(out, negative ? kNumericNegative : 0);
  put_big_endian<int16_t>(out, fraction.size());
  for (size_t digit = begin; digit < end; ++digit) {
    put_big_endian<int16_t>(out, parse_integer(std::string_view(padded).substr(4 * digit, 4)));
  }
}

}  // namespace

void parse_binary(std::string_view bytes, ColumnBuilder& out) {
  const Type type = out.type();
  switch (type.id) {
    case TypeId::kBoolean:
      return out.add<uint8_t>(load_whole<uint8_t>(bytes, type) != 0);
    case TypeId::kSmallint:
      return out.add<int32_t>(load_whole<int16_t>(bytes, type));
    case TypeId::kInteger:
      return out.add(load_whole<int32_t>(bytes, type));
    case TypeId::kBigint:
      return out.add(load_whole<int64_t>(bytes, type));
    case TypeId::kNumeric:
      return ValueParser(type).append(numeric_to_text(bytes, type), out);
    case TypeId::kReal:
      return out.add<double>(std::bit_cast<float>(load_whole<uint32_t>(bytes, type)));
    case TypeId::kDouble:
      return out.add(std::bit_cast<double>(load_whole<uint64_t>(bytes, type)));
    case TypeId::kText:
      check_utf8(bytes);
      return out.add_string(bytes);
    case TypeId::kUuid:
      require(bytes.size() == 16, type);
      return out.add<Int128>((Int128{load_big_endian<int64_t>(bytes.data())} << 64 |
                              load_big_endian<uint64_t>(bytes.data() + 8)) ^
                             kUuidFlip);
    case TypeId::kTimestamp:
    case TypeId::kLocalTimestamp: {
      const auto micros = load_whole<int64_t>(bytes, type);
      require_day_in_range(micros / kMicrosPerDay, type);
      return out.add(micros + kEpochMicros);
    }
    case TypeId::kTimeOfDay: {
      const auto micros = load_whole<int64_t>(bytes, type);
      if (micros < 0 || micros > kMicrosPerDay) throw Error(kDatetimeOverflow, "time out of range");
      return out.add(micros);
    }
    case TypeId::kJsonb:
      require(bytes.starts_with(kJsonbVersion), type);
      return out.add_string(normalize_jsonb(bytes.substr(1)));
    case TypeId::kDate: {
      const auto days = load_whole<int32_t>(bytes, type);
      require_day_in_range(days, type);
      return out.add(days + kEpochDays);
    }
    case TypeId::kInterval:
      require(bytes.size() == 16, type);
      return out.add(std::bit_cast<Int128>(Interval{load_big_endian<int64_t>(bytes.data()),
                                                    load_big_endian<int32_t>(bytes.data() + 8),
                                                    load_big_endian<int32_t>(bytes.data() + 12)}));
    case TypeId::kBytes:
      return out.add_string(bytes);
  }
}

void print_binary(Buffer& out, const Column& column, size_t row) {
  switch (column.type.id) {
    case TypeId::kBoolean:
      return out.put(column.as<uint8_t>()[row]);
    case TypeId::kSmallint:
      return put_big_endian<int16_t>(out, column.as<int32_t>()[row]);
    case TypeId::kInteger:
      return put_big_endian(out, column.as<int32_t>()[row]);
    case TypeId::kBigint:
    case TypeId::kDouble:
    case TypeId::kTimeOfDay:
      return put_big_endian(out, column.as<int64_t>()[row]);
    case TypeId::kNumeric:
      return print_numeric_from_text(out, to_text(column, row));
    case TypeId::kReal:
      return put_big_endian(out, std::bit_cast<uint32_t>(static_cast<float>(column.as<double>()[row])));
    case TypeId::kUuid: {
      const Int128 value = column.as<Int128>()[row] ^ kUuidFlip;
      put_big_endian<uint64_t>(out, value >> 64);
      return put_big_endian<uint64_t>(out, value);
    }
    case TypeId::kTimestamp:
    case TypeId::kLocalTimestamp:
      return put_big_endian(out, column.as<int64_t>()[row] - kEpochMicros);
    case TypeId::kDate:
      return put_big_endian(out, column.as<int32_t>()[row] - kEpochDays);
    case TypeId::kInterval: {
      const auto interval = std::bit_cast<Interval>(column.as<Int128>()[row]);
      put_big_endian(out, interval.micros);
      put_big_endian(out, interval.days);
      return put_big_endian(out, interval.months);
    }
    case TypeId::kJsonb:
      out.put(kJsonbVersion);
      [[fallthrough]];
    case TypeId::kText:
    case TypeId::kBytes:
      return out.append(column.string(row));
  }
}

}  // namespace millrace::format
