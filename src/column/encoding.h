// The encoded form of a column's values, on the wire and on disk. See docs/internals/formats/column.md.
#pragma once

#include <variant>

#include "column/decimals.h"
#include "column/integers.h"
#include "column/json_fields.h"

namespace millrace {

// Stores neither the type nor the number of rows.
void encode_values(const Column& column, Effort effort, Buffer& out);

// Throws kDamaged. Whatever the bytes, what it returns is safe to read.
Column decode_values(Type type, size_t rows, Reader& in);

// Likewise, for one field of a jsonb column that has rows.
Column decode_field(const FieldPick& pick, size_t rows, Reader& in);

// A part of an encoded jsonb column, which can be decoded alone.
struct StoredField {
  std::string path;
  Bytes bytes;
};

// Their bytes lie within `encoded`.
std::vector<StoredField> stored_fields(size_t rows, Bytes encoded);
JsonField decode_stored_field(size_t rows, Bytes bytes);

// Values that stay encoded if a stretch of them can be read alone. That keeps them small enough for the
// processor's cache.
class EncodedColumn {
 public:
  // There is at least one row. Both throw kDamaged.
  EncodedColumn(Type type, size_t rows, Bytes encoded);
  Column slice(size_t begin, size_t end) const;
  void prefetch(size_t begin, size_t end) const;
  // Of its dictionary, if it has one.
  size_t chars() const;

  explicit EncodedColumn(Column decoded) : type_(decoded.type), slots_(std::move(decoded)) {}

 private:
  template <class T>
  bool open_slots(size_t rows, Reader& in);

  Type type_;
  Bytes encoded_;
  Buffer null_rows_;
  Decimals decimals_;
  Strings strings_;
  std::variant<Column, PackedIntegers<int32_t>, PackedIntegers<int64_t>> slots_;
};

}  // namespace millrace
