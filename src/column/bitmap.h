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

  // Keeps the rows whose value is from `least` to `least + span`, wrapping around. T is unsigned.
  template <class T>
  void keep_within(std::span<const T> values, T least, T span);
  void remove(uint32_t row) { words_[row / kMaskRows] &= ~(uint64_t{1} << row % kMaskRows); }

  size_t count() const;
  // In ascending order.
  Rows rows() const;
  // Sets the byte of each of its rows. There must be room for a whole number of 64 rows.
  void paint(uint8_t value, uint8_t* bytes) const;

 private:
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
