// A field of a file that is being read: how it is stored, and what its values mean.
#pragma once

#include "column/column.h"
#include "format/parquet/format.h"

namespace millrace::format::parquet {

namespace meta {
class SchemaElement;
}
class StoredValues;

struct FileField {
  enum class Meaning : uint8_t { kAsStored, kUnsigned, kDecimal, kTime, kHalfFloat };

  std::string name;
  // Of the columns that it gives. Their values are as the file has them: text need not be UTF-8, nor jsonb
  // be JSON, and numbers and times may be beyond their type's range.
  Type type;
  // Why it cannot be read, such as "is nested". Empty if it can.
  std::string_view flaw;

  size_t chunk = 0;  // Its place in each row group.
  bool is_optional = false;
  Physical physical = Physical::kBytes;
  size_t width = 0;  // As in StoredValues.
  Meaning meaning = Meaning::kAsStored;
  int scale = 0;  // How many decimal digits of a stored number come after the point. Times count seconds.
};

// Of an element without children.
FileField field_of(const meta::SchemaElement& element);

// `nulls` is as in Column, and `values` has one for each row that is not NULL.
Column to_column(const FileField& field, const StoredValues& values, Bytes nulls);

}  // namespace millrace::format::parquet
