// Characters of text that is known to be valid UTF-8.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>

namespace millrace::expr::utf8 {

inline bool starts_character(char byte) { return (byte & 0xc0) != 0x80; }

inline int32_t length(std::string_view text) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  size_t count = 0;
  for (uint64_t word = 0; text.size() >= sizeof(word); text.remove_prefix(sizeof(word))) {
    std::memcpy(&word, text.data(), sizeof(word));
    count += ((~word >> 7 | word >> 6) & kOnes) * kOnes >> 56;
  }
  return static_cast<int32_t>(count + std::ranges::count_if(text, starts_character));
}

inline bool is_ascii(std::string_view text) {
  constexpr size_t kChunkBytes = 1024;
  for (size_t begin = 0; begin < text.size(); begin += kChunkBytes) {
    char bits = 0;
    for (const char byte : text.substr(begin, kChunkBytes)) bits |= byte;
    if ((bits & 0x80) != 0) return false;
  }
  return true;
}

// The bytes in the first `characters`, which may be negative or more than there are.
inline size_t offset(std::string_view text, int64_t characters) {
  size_t at = 0;
  while (at < text.size() && (!starts_character(text[at]) || characters-- > 0)) ++at;
  return at;
}

// `text` is not empty.
inline std::string_view last(std::string_view text) {
  size_t at = text.size() - 1;
  while (at > 0 && !starts_character(text[at])) --at;
  return text.substr(at);
}

// Zero for empty text.
inline int32_t first_code(std::string_view text) {
  const size_t bytes = offset(text, 1);
  if (bytes <= 1) return bytes == 0 ? 0 : text[0];
  int32_t code = text[0] & (0x7f >> bytes);
  for (size_t i = 1; i < bytes; ++i) code = code << 6 | (text[i] & 0x3f);
  return code;
}

inline std::string encode(int32_t code) {
  const int bytes = code < 0x80 ? 1 : code < 0x800 ? 2 : code < 0x10000 ? 3 : 4;
  std::string out(bytes, 0);
  for (int i = bytes - 1; i > 0; --i, code >>= 6) out[i] = static_cast<char>(0x80 | (code & 0x3f));
  out[0] = static_cast<char>(bytes == 1 ? code : 0xff00 >> bytes | code);
  return out;
}

}  // namespace millrace::expr::utf8
