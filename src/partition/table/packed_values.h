// The values of a dimension's rows, with as many as fit in one word for each row.
#pragma once

#include <optional>

#include "column/column.h"

namespace millrace::partition {

// Narrow integers, and the codes of texts that have few values, lie in a row's word. The other columns are
// held apart, where equal rows share their values, and the word has the number of those. Immutable.
class PackedValues {
 public:
  static constexpr unsigned kBits = 56;

  enum class Sharing : uint8_t {
    kShared,
    kByRow,  // Nothing is packed or shared, and a row's word is its number.
  };

  PackedValues() = default;
  // Of those `columns` of `rows`. `words` gets one for each row.
  PackedValues(const Batch& rows, Rows columns, Sharing sharing, std::vector<uint64_t>& words);

  size_t memory_bytes() const;

  // Bits beyond kBits are ignored in both.
  uint32_t number_in(uint64_t word) const { return word & ((uint64_t{1} << number_bits_) - 1); }
  // NULLs, if it lacks the column.
  Column read(uint32_t column, Type type, std::span<const uint64_t> words) const;
  // By number_in(). The columns that are packed, or that it was not given, are empty.
  const Batch& apart() const { return apart_; }

 private:
  struct Field {
    // Nothing if the column cannot be packed.
    static std::optional<Field> of(const Column& column);

    unsigned bits() const { return value_bits + (has_nulls ? 1 : 0); }
    void pack(const Column& column, std::span<uint64_t> words) const;
    Column read(Type type, std::span<const uint64_t> words) const;

    uint64_t low = 0;
    unsigned value_bits = 0;  // The flag for NULL follows them.
    bool has_nulls = false;
    Strings strings;
    unsigned shift = 0;
  };

  unsigned number_bits_ = 0;  // They are the lowest.
  std::vector<std::optional<Field>> fields_;
  Batch apart_;
};

}  // namespace millrace::partition
