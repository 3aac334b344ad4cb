#include "column/bitmap.h"

namespace millrace {
namespace {

using Flags = bool __attribute__((ext_vector_type(kMaskRows)));

}  // namespace

template <class T>
void Bitmap::keep_within(std::span<const T> values, T least, T span) {
  using Values = T __attribute__((ext_vector_type(kMaskRows)));
  vectorized([from = values.data(), rows = rows_, least, span, words = words_.data()] {
    const T* const slots = from;
    const Values leasts = least;
    const Values spans = span;
    uint64_t* const to = words;
    const size_t whole_words = rows / kMaskRows;
    for (size_t word = 0; word < whole_words; ++word) {
      Values some;
      std::memcpy(&some, slots + word * kMaskRows, sizeof some);
      const Flags within = __builtin_convertvector(some - leasts <= spans, Flags);
      to[word] &= __builtin_bit_cast(uint64_t, within);
    }
    if (rows % kMaskRows == 0) return;
    to[whole_words] &= mask_where(whole_words * kMaskRows, rows,
                                  [=](size_t row) { return static_cast<T>(slots[row] - least) <= span; });
  });
}

template void Bitmap::keep_within(std::span<const uint8_t>, uint8_t, uint8_t);
template void Bitmap::keep_within(std::span<const uint16_t>, uint16_t, uint16_t);
template void Bitmap::keep_within(std::span<const uint32_t>, uint32_t, uint32_t);
template void Bitmap::keep_within(std::span<const uint64_t>, uint64_t, uint64_t);

void Bitmap::assign_flagged(const Bytes& flags) {
  assign_all(flags.size());
  keep_within<uint8_t>(flags.as<uint8_t>(), 1, UINT8_MAX - 1);
}

void Bitmap::assign_all(size_t rows) {
  resize(rows);
  std::ranges::fill(words_, ~uint64_t{0});
  if (rows % kMaskRows != 0) words_.back() >>= kMaskRows - rows % kMaskRows;
}

void Bitmap::assign_none(size_t rows) {
  resize(rows);
  std::ranges::fill(words_, 0);
}

template <class Combine>
void Bitmap::combine(const Bitmap& other, Combine combine) {
  vectorized([combine, count = words_.size(), words = words_.data(), others = other.words_.data()] {
    uint64_t* __restrict const to = words;
    for (size_t i = 0, end = count; i < end; ++i) to[i] = combine(to[i], others[i]);
  });
}

void Bitmap::keep(const Bitmap& other) {
  combine(other, [](uint64_t own, uint64_t others) { return own & others; });
}

void Bitmap::remove(const Bitmap& other) {
  combine(other, [](uint64_t own, uint64_t others) { return own & ~others; });
}

void Bitmap::add(const Bitmap& other) {
  combine(other, [](uint64_t own, uint64_t others) { return own | others; });
}

void Bitmap::toggle(const Bitmap& other) {
  combine(other, [](uint64_t own, uint64_t others) { return own ^ others; });
}

size_t Bitmap::count() const {
  return vectorized([words = std::span(words_)] {
    size_t count = 0;
    for (const uint64_t word : words) count += std::popcount(word);
    return count;
  });
}

size_t Bitmap::count(size_t begin, size_t end) const {
  return vectorized([words = words_.data(), begin, end] {
    size_t count = 0;
    for_each_word(begin, end,
                  [&](size_t word, uint64_t bits) { count += std::popcount(words[word] & bits); });
    return count;
  });
}

bool Bitmap::empty() const {
  return vectorized([words = std::span(words_)] {
    uint64_t any = 0;
    for (const uint64_t word : words) any |= word;
    return any == 0;
  });
}

Rows Bitmap::rows() const {
  Rows all;
  all.resize(rows(all).size());
  return all;
}

RowSpan Bitmap::rows(Rows& storage) const {
  const size_t total = count();
  if (total == 0) return {};
  if (storage.size() < total + kMaskRows) storage.resize(total + kMaskRows);
  vectorized([words = std::span(words_), data = storage.data()] {
    uint32_t* out = data;
    for (uint32_t first = 0; const uint64_t word : words) {
      out += write_set_bits(word, first, out);
      first += kMaskRows;
    }
  });
  return {storage.data(), total};
}

}  // namespace millrace
