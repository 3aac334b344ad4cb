#include "format/bytea.h"

#include <absl/strings/escaping.h>

#include "format/parse.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

constexpr std::string_view kHexPrefix = "\\x";

// Fewer characters than is_space() takes.
bool is_skipped(char c) { return c == ' ' || c == '\t' || c == '\n' || c == '\r'; }

bool is_octal(char c) { return c >= '0' && c <= '7'; }

int hex_digit(std::string_view text, size_t at) {
  if (at == text.size())
    throw Error(sqlstate::kInvalidParameter, "invalid hexadecimal data: odd number of digits");
  const int value = hex_value(text[at]);
  if (value >= 0) return value;
  throw Error(sqlstate::kInvalidParameter, "invalid hexadecimal digit: \"{}\"", excerpt(text.substr(at, 1)));
}

uint32_t base64_digit(char c) {
  if (c >= 'A' && c <= 'Z') return c - 'A';
  if (c >= 'a' && c <= 'z') return c - 'a' + 26;
  if (is_digit(c)) return c - '0' + 52;
  if (c == '+' || c == '/') return c == '+' ? 62 : 63;
  throw Error(sqlstate::kInvalidParameter, "invalid symbol \"{}\" found while decoding base64 sequence",
              excerpt({&c, 1}));
}

}  // namespace

std::string parse_bytea(std::string_view text) {
  if (text.starts_with(kHexPrefix)) return decode_hex(text.substr(kHexPrefix.size()));
  check_utf8(text);
  return decode_escape(text);
}

std::string print_bytea(std::string_view bytes) { return encode_hex(bytes).insert(0, kHexPrefix); }

std::string encode_hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::string decode_hex(std::string_view text) {
  std::string bytes;
  bytes.reserve(text.size() / 2);
  for (size_t at = 0; at < text.size(); ++at) {
    if (is_skipped(text[at])) continue;
    const int high = hex_digit(text, at++);
    bytes += static_cast<char>(high << 4 | hex_digit(text, at));
  }
  return bytes;
}

std::string encode_base64(std::string_view bytes) {
  constexpr size_t kLineBytes = 57;
  std::string text;
  for (size_t at = 0; at < bytes.size(); at += kLineBytes) {
    const std::string_view line = bytes.substr(at, kLineBytes);
    text += absl::Base64Escape({line.data(), line.size()});
    if (line.size() == kLineBytes) text += '\n';
  }
  return text;
}

// Abseil's decoder takes other text than PostgreSQL's: it needs no padding, and reads "." as "=".
std::string decode_base64(std::string_view text) {
  std::string bytes;
  uint32_t bits = 0;
  int digits = 0;       // Of the current group of four.
  int group_bytes = 3;  // From the first "=" on, every group gives fewer.
  for (const char c : text) {
    if (is_skipped(c)) continue;
    if (c == '=' && group_bytes == 3) {
      if (digits < 2)
        throw Error(sqlstate::kInvalidParameter, "unexpected \"=\" while decoding base64 sequence");
      group_bytes = digits - 1;
    }
    bits = bits << 6 | (c == '=' ? 0 : base64_digit(c));
    if (++digits < 4) continue;
    for (int byte = 0; byte < group_bytes; ++byte) bytes += static_cast<char>(bits >> (16 - 8 * byte));
    digits = 0;
  }
  if (digits != 0) throw Error(sqlstate::kInvalidParameter, "invalid base64 end sequence");
  return bytes;
}

std::string encode_escape(std::string_view bytes) {
  std::string text;
  for (const char c : bytes) {
    if (static_cast<int8_t>(c) > 0) {
      text.append(c == '\\' ? 2 : 1, c);
    } else {
      fmt::format_to(std::back_inserter(text), "\\{:03o}", static_cast<uint8_t>(c));
    }
  }
  return text;
}

std::string decode_escape(std::string_view text) {
  std::string bytes;
  std::string_view rest = text;
  for (size_t at = 0; (at = rest.find('\\')) != std::string_view::npos;) {
    bytes.append(rest.substr(0, at));
    const std::string_view code = rest.substr(at + 1, 3);
    const bool is_doubled = code.starts_with('\\');
    if (!is_doubled && (code.size() < 3 || code[0] > '3' || !std::ranges::all_of(code, is_octal)))
      throw_syntax("bytea", text);
    bytes += is_doubled ? '\\' : static_cast<char>((code[0] & 7) << 6 | (code[1] & 7) << 3 | (code[2] & 7));
    rest.remove_prefix(at + (is_doubled ? 2 : 4));
  }
  return bytes.append(rest);
}

}  // namespace millrace::format
