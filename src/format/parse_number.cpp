// Integers, numerics and floating-point numbers from text.
#include <fast_float/fast_float.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "format/parse.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

constexpr auto kPowersOfTen = [] {
  std::array<Int128, 39> powers{1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

// A number as written: whole.fraction times 10^exponent.
struct Decimal {
  bool negative = false;
  std::string_view whole;
  std::string_view fraction;
  int64_t exponent = 0;

  int64_t size() const { return std::ssize(whole) + std::ssize(fraction); }
  // How many digits come before the point, once the exponent has moved it.
  int64_t point() const { return std::ssize(whole) + exponent; }
  // Zero beyond either end.
  int digit(int64_t i) const {
    if (i < 0 || i >= size()) return 0;
    return (i < std::ssize(whole) ? whole[i] : fraction[i - whole.size()]) - '0';
  }
  // size() if the number is zero.
  int64_t first_nonzero() const {
    int64_t i = 0;
    while (i < size() && digit(i) == 0) ++i;
    return i;
  }
};

[[noreturn]] void refuse_numeric(std::string_view text) {
  std::string word = lower(trim(text));
  if (word.starts_with('+') || word.starts_with('-')) word.erase(0, 1);
  if (word != "nan" && word != "inf" && word != "infinity") throw_syntax("numeric", text);
  throw Error(sqlstate::kUnsupported, "numeric NaN and infinity are not supported");
}

Decimal scan_decimal(std::string_view text) {
  Scanner in(trim(text));
  Decimal number;
  number.negative = in.take_minus();
  number.whole = in.take_digits();
  if (in.take('.')) number.fraction = in.take_digits();
  if (number.size() == 0) refuse_numeric(text);
  if (in.take('e') || in.take('E')) {
    const bool negative = in.take_minus();
    const std::string_view digits = in.take_digits();
    if (digits.empty()) refuse_numeric(text);
    number.exponent = negative ? -digits_value(digits) : digits_value(digits);
  }
  if (!in.done()) refuse_numeric(text);
  return number;
}

// The magnitude times 10^scale, rounded; or 10^38 if it is at least that.
Int128 scaled(const Decimal& number, int scale) {
  const int64_t first = number.first_nonzero();
  if (first == number.size()) return 0;
  const int64_t end = number.point() + scale;
  if (end - first > 38) return kPowersOfTen[38];
  Int128 value = 0;
  for (int64_t i = first; i < end; ++i) value = value * 10 + number.digit(i);
  return value + (number.digit(end) >= 5 ? 1 : 0);
}

// The usual case, in one pass: [-]digits[.digits] that needs no rounding and fits in 64 bits.
std::optional<int64_t> plain_scaled(std::string_view text, int scale) {
  const bool negative = text.starts_with('-');
  if (negative) text.remove_prefix(1);
  if (text.empty() || text.size() + scale > 18 || !is_digit(text.front())) return std::nullopt;
  int64_t value = 0;
  size_t i = 0;
  for (; i < text.size() && is_digit(text[i]); ++i) value = value * 10 + (text[i] - '0');
  if (i < text.size() && text[i] == '.') {
    for (++i; i < text.size() && is_digit(text[i]); ++i, --scale) value = value * 10 + (text[i] - '0');
  }
  if (i < text.size() || scale < 0) return std::nullopt;
  return (negative ? -value : value) * static_cast<int64_t>(kPowersOfTen[scale]);
}

[[noreturn]] void throw_out_of_range(std::string_view text, TypeId type) {
  throw Error(sqlstate::kOutOfRange, "value \"{}\" is out of range for type {}", excerpt(text),
              Type{type}.name());
}

template <class Float>
Float parse_float(std::string_view text, TypeId type) {
  std::string_view number = trim(text);
  if (number.starts_with('+') && !number.starts_with("+-")) number.remove_prefix(1);
  Float value = 0;
  const char* end = number.data() + number.size();
  const auto parsed = fast_float::from_chars(number.data(), end, value);
  if (parsed.ec == std::errc::invalid_argument || parsed.ptr != end) throw_syntax(Type{type}.name(), text);
  if (value == 0 || std::isinf(value)) {
    const std::string_view mantissa = number.substr(0, number.find_first_of("eE"));
    if (mantissa.find_first_of("123456789") != std::string_view::npos) throw_out_of_range(text, type);
  }
  return value;
}

}  // namespace

int64_t parse_integer(std::string_view text, TypeId type) {
  const std::string_view number = trim(text);
  const bool negative = number.starts_with('-');
  const char* at = number.data() + (negative || number.starts_with('+') ? 1 : 0);
  const char* end = number.data() + number.size();
  if (at == end) throw_syntax(Type{type}.name(), text);
  while (end - at > 19 && *at == '0') ++at;
  const bool too_long = end - at > 19;

  uint64_t magnitude = 0;
  for (; end - at >= 8 && fast_float::is_made_of_eight_digits_fast(at); at += 8) {
    magnitude = magnitude * 100'000'000 + fast_float::parse_eight_digits_unrolled(at);
  }
  for (; at != end; ++at) {
    if (!is_digit(*at)) throw_syntax(Type{type}.name(), text);
    magnitude = magnitude * 10 + (*at - '0');
  }
  const uint64_t greatest = type == TypeId::kBigint    ? INT64_MAX
                            : type == TypeId::kInteger ? INT32_MAX
                                                       : INT16_MAX;
  if (too_long || magnitude > greatest + (negative ? 1 : 0)) throw_out_of_range(text, type);
  return static_cast<int64_t>(negative ? 0 - magnitude : magnitude);
}

Int128 parse_numeric(std::string_view text, Type type) {
  const Int128 limit = kPowersOfTen[type.precision];
  if (const auto value = plain_scaled(text, type.scale); value && std::abs(*value) < limit) return *value;
  const Decimal number = scan_decimal(text);
  const Int128 magnitude = scaled(number, type.scale);
  if (magnitude >= limit) {
    throw Error(sqlstate::kOutOfRange, "numeric field overflow: {} does not fit in {}", excerpt(text),
                type.name());
  }
  return number.negative ? -magnitude : magnitude;
}

std::string normalize_numeric(std::string_view text) {
  constexpr int64_t kWholeDigitsMax = 131072;
  constexpr int64_t kScaleMax = 16383;
  const Decimal number = scan_decimal(text);
  const int64_t first = number.first_nonzero();
  const int64_t point = number.point();
  const bool zero = first == number.size();
  if ((!zero && point - first > kWholeDigitsMax) || number.size() - point > kScaleMax) {
    throw Error(sqlstate::kOutOfRange, "value overflows numeric format");
  }
  std::string out = number.negative && !zero ? "-" : "";
  const auto add_digits = [&](int64_t begin, int64_t end) {
    for (int64_t i = begin; i < end; ++i) out += static_cast<char>('0' + number.digit(i));
  };
  add_digits(zero ? point - 1 : std::min(first, point - 1), point);
  if (point < number.size()) out += '.';
  add_digits(point, number.size());
  return out;
}

double parse_double(std::string_view text) { return parse_float<double>(text, TypeId::kDouble); }
float parse_real(std::string_view text) { return parse_float<float>(text, TypeId::kReal); }

double fraction_value(std::string_view digits) {
  constexpr size_t kDigitsThatMatter = 40;
  return parse_double("0." + std::string(digits.substr(0, kDigitsThatMatter)));
}

}  // namespace millrace::format
