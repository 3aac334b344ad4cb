// Reading a few values of an encoded column, without decoding the others.
#pragma once

#include <optional>

#include "column/borrowed_row.h"
#include "column/decimals.h"

namespace millrace {

// Integers as encode_integers() wrote them. Borrows the encoded bytes.
//
// Where they are stored as steps, a value is the sum of all steps up to it. The last sum is kept, so a read
// costs as much as its distance from the one before, and a binary search one pass that stores nothing.
template <class T>
class EncodedIntegers {
 public:
  // There is at least one. Leaves `in` behind them. Throws kDamaged.
  EncodedIntegers(size_t count, Reader& in);

  T at(size_t index);

 private:
  using U = std::make_unsigned_t<T>;

  EncodedIntegers() = default;
  bool open(size_t count, Reader& in);
  bool open_lanes(uint8_t encoding, size_t count, Reader& in);
  void open_varied(size_t count, Reader& in);
  U in_lanes(size_t index) const;
  U sum_of_steps(size_t first, size_t end) const;
  U sum(size_t begin, size_t end) const;

  // From the outermost encoding to the innermost. Those that are not used change nothing.
  bool has_runs_ = false;
  Buffer run_ends_;
  U low_ = 0;
  U factor_ = 1;
  bool has_steps_ = false;
  size_t summed_ = 0;  // So many steps are in `sum_`.
  U sum_ = 0;
  Buffer patched_;
  Buffer patches_;
  Buffer step_bits_;  // If the widths vary: the bit at which each vector of values begins, and then the end.
  unsigned width_ = 0;
  U base_ = 0;
  const char* lanes_ = nullptr;
  Buffer decoded_;  // The lanes, if the values can only be decoded together.
};

// A column as encode_values() wrote it. Use it on one thread at a time.
class EncodedCells {
 public:
  // There is at least one row. Both throw kDamaged.
  EncodedCells(Type type, size_t rows, Bytes encoded);
  // Its text is valid for as long as this lives.
  Cell at(size_t row);

 private:
  Type type_;
  Bytes encoded_;
  Buffer null_rows_;
  Decimals decimals_;
  std::optional<EncodedIntegers<int32_t>> narrow_;
  std::optional<EncodedIntegers<int64_t>> wide_;
  std::optional<EncodedIntegers<int64_t>> high_;  // The upper halves of 128-bit values.
  Column decoded_;  // All of a jsonb column, or the dictionary of other strings.
};

}  // namespace millrace
