// Cuts the lines that most files consist of, whose fields need no unescaping, without a branch on their
// bytes.
#pragma once

#include <span>

#include "format/readers/blocks.h"

namespace millrace::format {

struct PlainLine {
  size_t size = 0;  // Without its end. Zero if the line is not plain, or is not whole.
  size_t marks = 0;
  bool has_leading_space = false;  // Some field starts with a space or a control character.
  bool needs_escapes = false;      // As JSON: it has a backslash or a control character.
};

// Cuts the first line of `text` at each `delimiter`, if that fills `fields` exactly, and counts `mark` in it:
// the quote or the escape. An empty field has no data(). What the caller does not look at is not worked out.
[[gnu::always_inline]] inline PlainLine cut_plain_line(std::string_view text, char delimiter, char mark,
                                                       std::span<std::string_view> fields) {
  constexpr size_t kStepBytes = 64;
  using Step = uint8_t __attribute__((ext_vector_type(kStepBytes)));
  using Flags = bool __attribute__((ext_vector_type(kStepBytes)));
  const auto bits = [] [[gnu::always_inline]] (const auto& comparison) {
    return __builtin_bit_cast(uint64_t, __builtin_convertvector(comparison, Flags));
  };
  PlainLine line;
  std::string_view* field = fields.data();
  size_t left = fields.size();
  const char* begin = text.data();
  for (const char* at = begin; at < text.end(); at += kStepBytes) {
    Step step;
    std::memcpy(&step, at, sizeof step);
    const uint64_t ends = bits((step == '\n') | (step == '\r'));
    const uint64_t within = ends ^ (ends - 1);
    uint64_t cuts = (bits(step == static_cast<uint8_t>(delimiter)) | ends) & within;
    line.marks += std::popcount(bits(step == static_cast<uint8_t>(mark)) & within);
    line.has_leading_space |= (bits(step <= ' ') & (cuts << 1 | (begin == at)) & within & ~cuts) != 0;
    line.needs_escapes |= (bits((step < ' ') | (step == '\\')) & within & ~ends) != 0;
    if (__builtin_sub_overflow(left, std::popcount(cuts), &left)) return {};
    for (; cuts != 0; cuts &= cuts - 1) {
      const char* end = at + std::countr_zero(cuts);
      *field++ = {end == begin ? nullptr : begin, static_cast<size_t>(end - begin)};
      begin = end + 1;
    }
    if (ends == 0) continue;
    if (left == 0 && begin <= text.end()) line.size = begin - 1 - text.data();
    break;
  }
  return line;
}

inline bool is_quoted(std::string_view field, char quote) {
  return field.size() >= 2 && field.front() == quote && field.back() == quote;
}

// Takes the quotes off the fields that have them. False if those are not all of the line's `quotes`.
inline bool unquote(std::span<std::string_view> fields, char quote, size_t quotes) {
  for (size_t i = 0; quotes > 0 && i < fields.size(); ++i) {
    if (!is_quoted(fields[i], quote)) continue;
    fields[i] = fields[i].substr(1, fields[i].size() - 2);
    quotes -= 2;
  }
  return quotes == 0;
}

}  // namespace millrace::format
