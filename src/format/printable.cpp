#include "format/printable.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <simdjson.h>

namespace millrace::format {

std::string_view whole_characters(std::string_view text, size_t bytes_max) {
  constexpr size_t kCharacterBytesMax = 4;
  if (text.size() <= bytes_max) return text;
  for (size_t back = 0; back < kCharacterBytesMax && back <= bytes_max; ++back) {
    if ((text[bytes_max - back] & 0xC0) != 0x80) return text.substr(0, bytes_max - back);
  }
  return text.substr(0, bytes_max);  // It is not UTF-8.
}

std::string printable(std::string_view raw, size_t bytes_max) {
  raw = whole_characters(raw, bytes_max);
  if (simdjson::validate_utf8(raw) && !raw.contains('\0')) return std::string(raw);
  std::string text;
  for (const char c : raw) {
    if (text.size() + 4 > bytes_max) break;
    if (c != '\0' && absl::ascii_isascii(c)) {
      text += c;
    } else {
      fmt::format_to(std::back_inserter(text), "\\x{:02x}", static_cast<uint8_t>(c));
    }
  }
  return text;
}

}  // namespace millrace::format
