// Values that come with a type of their own, as Parquet's do, made into those of a table's column.
//
// A value means what its text would mean in any other load. This converts only those for which that is plain,
// many at a time. The rest are left to be printed and parsed, so the rules and their messages have one home.
#pragma once

#include "format/readers/record_reader.h"

namespace millrace::format {

struct TypedValues {
  Column values;  // NULL where the value is left to its text.
  bool leaves_some = false;
  bool has_used_zone = false;
};

// Nothing if all are left to their texts.
std::optional<TypedValues> convert_typed(const Column& from, const ReadOptions& options, size_t column);

}  // namespace millrace::format
