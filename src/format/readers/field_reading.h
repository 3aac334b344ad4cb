// How a load reads a field's value. A record's open fields are kept as they were written, so this goes with
// them, for the day when one has a column.
#pragma once

#include "base/codec.h"
#include "column/column.h"
#include "format/readers/conventions.h"

namespace millrace::format {

// A field in the open column.
struct OpenField {
  std::string_view name;
  std::string_view json;
  std::optional<std::string_view> string;  // If it is one, as every field of CSV is.
};

struct FieldReading {
  static constexpr size_t kPackedBytesMax = 1024;

  bool is_csv = false;
  bool decimal_comma = false;
  Options values;
  std::vector<std::string> null_words;

  // Empty if that would take too much room.
  Bytes pack() const;
  // Nothing if it is empty, or cannot be had on this machine.
  static std::optional<FieldReading> unpack(std::string_view packed);

  // The one value, or NULL, that it makes of a field for a column of `type`. Nothing if that is invalid, or
  // cannot be known.
  std::optional<Column> read(const OpenField& field, Type type) const;
  // Whether the field is a number that may have been spelt as a null word, which the open column does not
  // keep.
  bool may_be_null_word(const OpenField& field) const;
};

// Whether `text` is a JSON number that the open column would keep as this field.
bool may_be_spelling_of(std::string_view text, const OpenField& field);

// As FieldReading::read, if all loads that could read the field would agree.
std::optional<Column> read_in_any_load(const OpenField& field, Type type);

}  // namespace millrace::format
