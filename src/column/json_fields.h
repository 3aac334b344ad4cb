// The frequent fields of a jsonb column as columns of their own, so that a scan of one reads no other.
#pragma once

#include <optional>

#include "column/column.h"

namespace millrace {

struct JsonFields {
  // A field's value is cut out of its object, and leaves one control character behind, which JSON never has.
  static constexpr size_t kFieldsMax = 31;

  // Nothing if no top-level field is frequent, or if whole values repeat enough to be cheap as they are.
  static std::optional<JsonFields> split(const Column& jsonb);
  // The values that were split, byte for byte. Throws kDamaged.
  Column join() const;

  std::vector<std::string> keys;  // As JSON strings.
  std::vector<Column> values;     // The JSON of each key's value, or "" in a row that lacks it.
  Column rest;
};

// Objects that have just the one field, or none, from a column of JsonFields::values.
Column objects_with(std::string_view key, Column values);

}  // namespace millrace
