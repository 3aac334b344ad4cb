// Numbers and strings as text.
#include "format/print.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <limits>

#include "format/scan.h"

namespace millrace::format {
namespace {

using Uint128 = unsigned __int128;

// Lets `write` fill up to `bytes_max` bytes, and keeps those before the end that it returns.
template <class Write>
void write_up_to(Buffer& out, size_t bytes_max, Write write) {
  char* begin = out.extend(bytes_max);
  out.truncate(write(begin, begin + bytes_max) - out.data());
}

// Whether a whole number in scientific notation lies exactly halfway between two values of Float.
template <class Float>
bool is_halfway(std::string_view scientific) {
  Scanner in(scientific);
  in.take('-');
  std::string digits(in.take_digits());
  if (in.take('.')) digits += in.take_digits();
  in.take('e');
  if (in.take_minus()) return false;
  const int64_t zeros = digits_value(in.take_digits()) + 1 - std::ssize(digits);
  if (zeros < 0 || zeros > 23) return false;
  auto odd_part = static_cast<uint64_t>(digits_value(digits));
  odd_part >>= std::countr_zero(odd_part);
  for (int i = 0; i < zeros; ++i) {
    if (__builtin_mul_overflow(odd_part, 5, &odd_part)) return false;
  }
  return std::bit_width(odd_part) == std::numeric_limits<Float>::digits + 1;
}

// PostgreSQL's shortest form never rests on how a tie is rounded: it prints 1e23 as 9.999999999999999e+22.
template <class Float>
char* write_scientific(char* begin, char* limit, Float value) {
  char* end = std::to_chars(begin, limit, value, std::chars_format::scientific).ptr;
  if (!is_halfway<Float>({begin, end})) return end;
  for (int precision = 1;; ++precision) {
    end = std::to_chars(begin, limit, value, std::chars_format::scientific, precision).ptr;
    Float read_back = 0;
    std::from_chars(begin, end, read_back);
    if (read_back == value && !is_halfway<Float>({begin, end})) return end;
  }
}

template <class Float>
void print_float(Buffer& out, Float value, Float scientific_from) {
  if (std::isnan(value)) return out.append("NaN");
  if (std::isinf(value)) return out.append(value < 0 ? "-Infinity" : "Infinity");
  write_up_to(out, 32, [&](char* begin, char* limit) {
    const Float size = std::abs(value);
    const bool fixed = size == 0 || (size >= static_cast<Float>(1e-4) && size < scientific_from);
    return fixed ? std::to_chars(begin, limit, value, std::chars_format::fixed).ptr
                 : write_scientific(begin, limit, value);
  });
}

constexpr uint64_t kEightDigits = 100'000'000;
constexpr int kWordDigitsMax = 19;
constexpr auto kPowersOfTen = [] {
  std::array<uint64_t, kWordDigitsMax + 1> powers{1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = 10 * powers[i - 1];
  return powers;
}();

// Writes a number below 10^8, with zeros before it to make `digits_min`. It works out all eight digits at
// once in one word, and stores that whole.
[[gnu::always_inline]] inline char* write_eight(char* at, uint64_t value, int digits_min) {
  static_assert(std::endian::native == std::endian::little);
  const uint64_t fours = value / 10'000 | value % 10'000 << 32;
  const uint64_t hundreds = fours * 10'486 >> 20 & 0x0000007f0000007f;
  const uint64_t twos = hundreds | (fours - 100 * hundreds) << 16;
  const uint64_t tens = twos * 103 >> 10 & 0x000f000f000f000f;
  const uint64_t ones = tens | (twos - 10 * tens) << 8;
  const int count = std::max({8 - std::countr_zero(ones) / 8, digits_min, 1});
  const uint64_t text = (ones | 0x3030303030303030) >> (64 - 8 * count);
  std::memcpy(at, &text, sizeof text);
  return at + count;
}

char* write_long(char* at, uint64_t value, int digits_min);

// Likewise for any number.
[[gnu::always_inline]] inline char* write_digits(char* at, uint64_t value, int digits_min = 1) {
  return value < kEightDigits && digits_min <= 8 ? write_eight(at, value, digits_min)
                                                 : write_long(at, value, digits_min);
}

char* write_long(char* at, uint64_t value, int digits_min) {
  return write_eight(write_digits(at, value / kEightDigits, digits_min - 8), value % kEightDigits, 8);
}

char* write_wide(char* at, Uint128 value, int scale) {
  char digits[40];
  const char* const end = fmt::format_to(digits, FMT_COMPILE("{}"), value);
  const auto count = static_cast<int>(end - digits);
  const char* const point = end - std::min(count, scale);
  at = count > scale ? std::copy(+digits, digits + count - scale, at) : std::fill_n(at, 1, '0');
  if (scale == 0) return at;
  *at++ = '.';
  return std::copy(point, end, std::fill_n(at, scale - (end - point), '0'));
}

}  // namespace

void print_integer(Buffer& out, int64_t value) {
  write_up_to(out, 20, [&](char* at, char*) {
    *at = '-';
    return value < 0 ? write_digits(at + 1, 0 - static_cast<uint64_t>(value)) : write_digits(at, value);
  });
}

void print_numeric(Buffer& out, Int128 value, int scale) {
  const Uint128 magnitude = value < 0 ? 0 - static_cast<Uint128>(value) : static_cast<Uint128>(value);
  write_up_to(out, 43 + scale, [&](char* at, char*) {
    if (value < 0) *at++ = '-';
    if (scale > kWordDigitsMax || magnitude >> 64 >= kPowersOfTen[scale])
      return write_wide(at, magnitude, scale);
    const uint64_t one = kPowersOfTen[scale];
    const auto low = static_cast<uint64_t>(magnitude);
    const auto whole = static_cast<uint64_t>(magnitude == low ? low / one : magnitude / one);
    at = write_digits(at, whole);
    if (scale == 0) return at;
    *at = '.';
    return write_digits(at + 1, low - whole * one, scale);
  });
}

void print_double(Buffer& out, double value) {
  // Most readings have few decimals. No shorter text gives the same double as one of 15 digits or fewer.
  constexpr int kScale = 3;
  const bool is_modest = std::abs(value) >= 1 && std::abs(value) < 1e12;
  const auto scaled = static_cast<int64_t>(is_modest ? value * 1000 + std::copysign(0.5, value) : 0);
  if (!is_modest || static_cast<double>(scaled) / 1000 != value) return print_float(out, value, 1e15);
  print_numeric(out, scaled, kScale);
  const int zeros = (scaled % 10 == 0 ? 1 : 0) + (scaled % 100 == 0 ? 1 : 0) + (scaled % 1000 == 0 ? 2 : 0);
  out.truncate(out.size() - zeros);
}

void print_real(Buffer& out, float value) { print_float(out, value, 1e6F); }

void print_uuid(Buffer& out, Int128 value) {
  const Uint128 bits = static_cast<Uint128>(value) ^ Uint128 { 1 } << 127;
  char* at = out.extend(36);
  for (int digit = 0; digit < 32; ++digit) {
    if (digit == 8 || digit == 12 || digit == 16 || digit == 20) *at++ = '-';
    *at++ = "0123456789abcdef"[static_cast<size_t>(bits >> (124 - 4 * digit)) & 15];
  }
}

void print_json_string(Buffer& out, std::string_view text) {
  constexpr std::string_view kSpecial = "\"\\\b\f\n\r\t";
  constexpr std::string_view kEscaped = "\"\\bfnrt";
  out.put('"');
  for (Scanner in(text);;) {
    out.append(in.take_while([](char c) { return static_cast<uint8_t>(c) >= ' ' && c != '"' && c != '\\'; }));
    if (in.done()) break;
    const char c = in.peek();
    in.take(c);
    out.put('\\');
    if (const size_t special = kSpecial.find(c); special != std::string_view::npos) {
      out.put(kEscaped[special]);
    } else {
      fmt::format_to(out.extend(5), "u{:04x}", static_cast<int>(c));
    }
  }
  out.put('"');
}

void print_csv_field(Buffer& out, std::string_view text, char delimiter) {
  const auto special = [&](char c) { return c == delimiter || c == '"' || c == '\n' || c == '\r'; };
  if (!text.empty() && text != "\\." && std::ranges::none_of(text, special)) return out.append(text);
  out.put('"');
  for (const char c : text) {
    if (c == '"') out.put('"');
    out.put(c);
  }
  out.put('"');
}

std::string to_json_string(std::string_view text) {
  Buffer out;
  print_json_string(out, text);
  return std::string(out.view());
}

}  // namespace millrace::format
