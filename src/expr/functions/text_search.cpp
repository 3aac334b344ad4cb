#include "expr/functions/text_search.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/exertion.h"
#include "base/simd.h"

namespace millrace::expr {
namespace {

using Text = std::string_view;

constexpr size_t kWidth = 32;
using Chars = char __attribute__((ext_vector_type(kWidth)));
using Bits = bool __attribute__((ext_vector_type(kWidth)));

// Offers `accept` each place at which three of the wanted bytes fit, until it takes one. With `fold`, bytes
// are compared without the bit that tells a capital from its small letter.
template <class Accept>
size_t first_candidate(Text text, Text wanted, size_t from, char fold, Accept accept) {
  if (from > text.size() || text.size() - from < wanted.size()) return Text::npos;
  if (wanted.empty()) return from;
  return vectorized([=] {
    const std::array<size_t, 3> places{0, wanted.size() / 2, wanted.size() - 1};
    const size_t end = text.size() - wanted.size() + 1;
    size_t at = from;
    while (at < end && end >= kWidth) {
      const size_t begin = std::min(at, end - kWidth);
      Chars differences = 0;
      for (const size_t place : places) {
        Chars chars;
        std::memcpy(&chars, text.data() + begin + place, kWidth);
        differences |= chars ^ wanted[place];
      }
      const Bits fits = __builtin_convertvector((differences & static_cast<char>(~fold)) == 0, Bits);
      for (uint32_t mask = __builtin_bit_cast(uint32_t, fits) >> (at - begin); mask != 0; mask &= mask - 1) {
        if (accept(at + std::countr_zero(mask))) return at + std::countr_zero(mask);
      }
      at = begin + kWidth;
    }
    for (; at < end; ++at) {
      if (((text[at] ^ wanted[0]) & ~fold) == 0 && accept(at)) return at;
    }
    return Text::npos;
  });
}

}  // namespace

size_t find_text(Text text, Text wanted, size_t from) {
  // Trying every candidate takes at most this many comparisons for each byte. memmem() has no such limit, but
  // is slow to start.
  constexpr size_t kShortMax = 64;
  if (wanted.size() <= 1) return text.find(wanted, from);
  if (wanted.size() <= kShortMax) {
    return first_candidate(text, wanted, from, 0, [=](size_t at) {
      return std::memcmp(&text[at], wanted.data(), wanted.size()) == 0;
    });
  }
  if (from >= text.size()) return Text::npos;
  const void* const found = memmem(text.data() + from, text.size() - from, wanted.data(), wanted.size());
  return found == nullptr ? Text::npos : static_cast<const char*>(found) - text.data();
}

size_t find_folded_text(Text text, Text wanted, size_t from) {
  return first_candidate(text, wanted, from, 'a' ^ 'A', [=](size_t at) {
    size_t same = 0;
    while (same < wanted.size() && absl::ascii_tolower(text[at + same]) == wanted[same]) ++same;
    note_work(same);
    return same == wanted.size();
  });
}

}  // namespace millrace::expr
