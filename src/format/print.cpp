// Numbers and strings as text.
#include "format/print.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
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

}  // namespace

void print_integer(Buffer& out, int64_t value) {
  write_up_to(out, 20, [&](char* begin, char* limit) { return std::to_chars(begin, limit, value).ptr; });
}

void print_numeric(Buffer& out, Int128 value, int scale) {
  char digits[40];
  const Uint128 magnitude = value < 0 ? 0 - static_cast<Uint128>(value) : static_cast<Uint128>(value);
  const char* end = magnitude <= UINT64_MAX
                        ? fmt::format_to(digits, FMT_COMPILE("{}"), static_cast<uint64_t>(magnitude))
                        : fmt::format_to(digits, FMT_COMPILE("{}"), magnitude);
  write_up_to(out, sizeof(digits) + 3 + scale, [&](char* at, char*) {
    const auto count = static_cast<int>(end - digits);
    if (value < 0) *at++ = '-';
    const char* point = end - std::min(count, scale);
    at = count > scale ? std::copy(+digits, digits + count - scale, at) : std::fill_n(at, 1, '0');
    if (scale == 0) return at;
    *at++ = '.';
    return std::copy(point, end, std::fill_n(at, scale - (end - point), '0'));
  });
}

void print_double(Buffer& out, double value) { print_float(out, value, 1e15); }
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
