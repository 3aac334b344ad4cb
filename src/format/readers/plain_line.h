// Cuts the lines that most files consist of, whose fields need no unescaping, without a branch on their
// bytes.
#pragma once

#include <span>

#include "format/readers/blocks.h"

namespace millrace::format {

struct PlainLine {
  size_t size = 0;  // Without its end. Zero if the line is not plain, or is not whole.
  size_t marks = 0;
};

// Cuts the first line of `text` at each `delimiter`, if that fills `fields` exactly, and counts `mark` in it:
// the quote or the escape. An empty field has no data().
[[gnu::always_inline]] inline PlainLine cut_plain_line(std::string_view text, char delimiter, char mark,
                                                       std::span<std::string_view> fields) {
  constexpr size_t kStepBytes = 64;
  PlainLine line;
  size_t count = 0;
  const char* begin = text.data();
  for (const char* step = begin; step < text.end(); step += kStepBytes) {
    uint64_t cuts = 0;
    uint64_t ends = 0;
    uint64_t marks = 0;
#pragma unroll
    for (size_t at = 0; at < kStepBytes; at += kBlockBytes) {
      cuts |= uint64_t{match_block(step + at, delimiter)} << at;
      ends |= uint64_t{match_block(step + at, '\n', '\r')} << at;
      marks |= uint64_t{match_block(step + at, mark)} << at;
    }
    const uint64_t within = ends ^ (ends - 1);
    if ((marks & within) != 0) line.marks += std::popcount(marks & within);
    for (cuts = (cuts | ends) & within; cuts != 0; cuts &= cuts - 1) {
      if (count == fields.size()) return {};
      const char* end = step + std::countr_zero(cuts);
      fields[count++] = {end == begin ? nullptr : begin, static_cast<size_t>(end - begin)};
      begin = end + 1;
    }
    if (ends == 0) continue;
    if (count == fields.size() && begin <= text.end()) line.size = begin - 1 - text.data();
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
