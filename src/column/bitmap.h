// A set of a batch's rows, as a bit for each.
#pragma once

#include "column/flags.h"

namespace millrace {

// Assigning to one reuses its storage.
class Bitmap {
 public:
  // To the rows whose byte is not zero.
  void assign_flagged(const Bytes& flags);
  void assign_all(size_t rows);
  void assign_none(size_t rows);

  // `other` is for as many rows.
  void keep(const Bitmap& other);
  void remove(const Bitmap& other);
  void add(const Bitmap& other);
  void toggle(const Bitmap& other);

  // The rows from `begin` up to `end`, of which there is at least one.
  void add(size_t begin, size_t end) {
    for_each_word(begin, end, [&](size_t word, uint64_t bits) { words_[word] |= bits; });
  }
  void remove(size_t begin, size_t end) {
    for_each_word(begin, end, [&](size_t word, uint64_t bits) { words_[word] &= ~bits; });
  }
  size_t count(size_t begin, size_t end) const;

  // Keeps the rows whose value is from `least` to `least + span`, wrapping around. T is unsigned.
  template <class T>
  void keep_within(std::span<const T> values, T least, T span);
  void add(uint32_t row) { words_[row / kMaskRows] |= uint64_t{1} << row % kMaskRows; }
  void remove(uint32_t row) { words_[row / kMaskRows] &= ~(uint64_t{1} << row % kMaskRows); }

  size_t count() const;
  bool empty() const;
  std::span<const uint64_t> words() const { return words_; }
  // In ascending order.
  Rows rows() const;
  // The same, in `storage`, which only ever grows.
  RowSpan rows(Rows& storage) const;

 private:
  template <class Visit>
  [[gnu::always_inline]] static void for_each_word(size_t begin, size_t end, Visit visit) {
    uint64_t bits = ~uint64_t{0} << begin % kMaskRows;
    size_t word = begin / kMaskRows;
    for (; word < (end - 1) / kMaskRows; ++word) visit(word, std::exchange(bits, ~uint64_t{0}));
    visit(word, bits & ~uint64_t{0} >> -end % kMaskRows);
  }

  void resize(size_t rows) {
    rows_ = rows;
    words_.resize((rows + kMaskRows - 1) / kMaskRows);
  }
  template <class Combine>
  void combine(const Bitmap& other, Combine combine);

  size_t rows_ = 0;
  std::vector<uint64_t> words_;  // Bits beyond the last row are clear.
};

}  // namespace millrace
