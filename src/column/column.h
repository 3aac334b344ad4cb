// Columns and batches: the form that records have from socket to disk.
#pragma once

#include <span>
#include <vector>

#include "base/codec.h"
#include "column/type.h"

namespace millrace {

// Row numbers within a batch.
using Rows = std::vector<uint32_t>;
using RowSpan = std::span<const uint32_t>;

// The strings that a column's codes select. Repeated values usually share an entry, so work done per entry
// is saved per row; but entries need not be distinct, ordered or used. There is at least one if there are
// rows.
struct Strings {
  Bytes offsets;  // uint32_t, one more than there are entries
  Bytes chars;

  size_t size() const { return offsets.empty() ? 0 : offsets.size() / sizeof(uint32_t) - 1; }
  std::string_view operator[](size_t code) const {
    const uint32_t* at = offsets.as<uint32_t>().data() + code;
    return {chars.data() + at[0], at[1] - at[0]};
  }
};

// Immutable values of one type. Copies and slices share storage, and any thread may read them.
struct Column {
  Type type;
  Bytes values;     // One slot a row (see TypeId). A NULL's slot is zero.
  Bytes nulls;      // One byte a row, 1 for NULL. May be empty if there is none.
  Strings strings;  // Only for Layout::kString.

  static Column all_null(Type type, size_t rows);

  size_t size() const { return values.size() / type.width(); }
  bool is_null(size_t row) const { return !nulls.empty() && nulls.data()[row] != 0; }

  template <class T>
  std::span<const T> as() const {
    return values.as<T>();
  }
  std::string_view string(size_t row) const { return strings[as<uint32_t>()[row]]; }

  Column slice(size_t begin, size_t end) const;
  // The given rows, in that order.
  Column take(RowSpan rows) const;
  size_t memory_bytes() const;

  // Before reading those rows.
  void prefetch(size_t begin, size_t end) const;

  // Quick, light packing for the wire and the log. Decoding checks all that it reads.
  void encode(Buffer& out) const;
  static Column decode(Reader& in);
};

// Columns of equal length. There may be rows without columns, as for count(*).
struct Batch {
  std::vector<Column> columns;
  size_t rows = 0;

  Batch slice(size_t begin, size_t end) const;
  Batch take(RowSpan selected) const;
  size_t memory_bytes() const;

  void encode(Buffer& out) const;
  static Batch decode(Reader& in);
  // How many rows an encoded batch has.
  static size_t encoded_rows(std::string_view encoded);
};

std::vector<Type> types_of(const Batch& batch);

}  // namespace millrace
