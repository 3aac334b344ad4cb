// The choice of parser for a column, and the types that need little parsing.
#include "format/parse.h"

#include <simdjson.h>

#include <bit>

#include "format/bytea.h"
#include "format/printable.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

template <class Slot, auto kParse>
void append_plain(std::string_view text, const Options&, ColumnBuilder& out) {
  out.add<Slot>(kParse(text));
}

template <class Slot, TypeId kType>
void append_integer(std::string_view text, const Options&, ColumnBuilder& out) {
  out.add(static_cast<Slot>(parse_integer(text, kType)));
}

template <class Slot>
void append_numeric(std::string_view text, const Options&, ColumnBuilder& out) {
  out.add(static_cast<Slot>(parse_numeric(text, out.type())));
}

template <auto kNormalize>
void append_normalized(std::string_view text, const Options&, ColumnBuilder& out) {
  out.add_string(kNormalize(text));
}

void append_text(std::string_view text, const Options&, ColumnBuilder& out) {
  check_utf8(text);
  out.add_string(text);
}

void append_timestamp(std::string_view text, const Options& options, ColumnBuilder& out) {
  out.add(parse_timestamp(text, options));
}

template <auto kParse>
void append_in_date_order(std::string_view text, const Options& options, ColumnBuilder& out) {
  out.add(kParse(text, options.date_order));
}

auto choose_parser(Type type) -> void (*)(std::string_view, const Options&, ColumnBuilder&) {
  switch (type.id) {
    case TypeId::kBoolean:
      return append_plain<uint8_t, parse_boolean>;
    case TypeId::kSmallint:
      return append_integer<int32_t, TypeId::kSmallint>;
    case TypeId::kInteger:
      return append_integer<int32_t, TypeId::kInteger>;
    case TypeId::kBigint:
      return append_integer<int64_t, TypeId::kBigint>;
    case TypeId::kNumeric:
      if (type.layout() == Layout::kString) return append_normalized<normalize_numeric>;
      return type.layout() == Layout::kInt64 ? append_numeric<int64_t> : append_numeric<Int128>;
    case TypeId::kReal:
      return append_plain<double, parse_real>;
    case TypeId::kDouble:
      return append_plain<double, parse_double>;
    case TypeId::kUuid:
      return append_plain<Int128, parse_uuid>;
    case TypeId::kTimestamp:
      return append_timestamp;
    case TypeId::kJsonb:
      return append_normalized<normalize_jsonb>;
    case TypeId::kDate:
      return append_in_date_order<parse_date>;
    case TypeId::kInterval:
      return append_plain<Int128,
                          [](std::string_view text) { return std::bit_cast<Int128>(parse_interval(text)); }>;
    case TypeId::kLocalTimestamp:
      return append_in_date_order<parse_local_timestamp>;
    case TypeId::kTimeOfDay:
      return append_in_date_order<parse_time_of_day>;
    case TypeId::kBytes:
      return append_normalized<parse_bytea>;
    case TypeId::kText:
      return append_text;
  }
  panic("unknown type");
}

}  // namespace

ValueParser::ValueParser(Type type, Options options) : append_(choose_parser(type)), options_(options) {}

std::string excerpt(std::string_view text) {
  constexpr size_t kBytesMax = 100;
  return printable(text, kBytesMax) + (text.size() > kBytesMax ? "..." : "");
}

void throw_syntax(std::string_view type, std::string_view text, std::string_view code) {
  throw Error(code, "invalid input syntax for type {}: \"{}\"", type, excerpt(text));
}

bool parse_boolean(std::string_view text) {
  const std::string word = lower(trim(text));
  const auto abbreviates = [&](std::string_view whole) { return !word.empty() && whole.starts_with(word); };
  if (abbreviates("true") || abbreviates("yes") || word == "on" || word == "1") return true;
  if (abbreviates("false") || abbreviates("no") || word == "off" || word == "of" || word == "0") return false;
  throw_syntax("boolean", text);
}

Int128 parse_uuid(std::string_view text) {
  constexpr int kDigits = 32;
  Scanner in(text);
  const bool braced = in.take('{');
  unsigned __int128 value = 0;
  for (int digit = 1; digit <= kDigits; ++digit) {
    const int nibble = hex_value(in.peek());
    if (nibble < 0) throw_syntax("uuid", text);
    in.take(in.peek());
    value = value << 4 | static_cast<unsigned>(nibble);
    if (digit % 4 == 0 && digit < kDigits) in.take('-');
  }
  if ((braced && !in.take('}')) || !in.done()) throw_syntax("uuid", text);
  return static_cast<Int128>(value ^ static_cast<unsigned __int128>(1) << 127);
}

void check_utf8(std::string_view text) {
  unsigned seen = 0;  // Its top bit is set by a zero byte, and by any beyond ASCII.
  for (const char c : text) seen |= static_cast<uint8_t>(c | (c - 1));
  if (seen < 0x80) return;
  if (!text.contains('\0') && simdjson::validate_utf8(text.data(), text.size())) return;
  throw Error("22021", "invalid byte sequence for encoding \"UTF8\" in \"{}\"", excerpt(text));
}

}  // namespace millrace::format
