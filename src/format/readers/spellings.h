// The open column keeps a JSON number's value, so 1e3 is 1000 there. A text column takes it as it was
// written. So until a record is saved, the numbers that the open column has respelt go with it.
#pragma once

#include <map>

#include "column/column.h"

namespace millrace::format {

// Adds a field to a row's spellings, if `json` is a number that the open column writes otherwise.
void note_spelling(std::string& spellings, std::string_view name, std::string_view json);
// What was noted for a field, if anything. It may come from any client.
std::optional<std::string_view> find_spelling(std::string_view spellings, std::string_view name);

// Those of a batch.
struct Spellings {
  std::map<uint32_t, std::string> of_row;  // Only rows that have some.

  std::string_view operator[](uint32_t row) const;
  // Throws unless a batch of that many rows could have them.
  void check(size_t rows) const;
  Spellings take(RowSpan rows) const;
  Spellings slice(size_t begin, size_t end) const;
  // Of rows that follow `rows_before` others.
  void append(const Spellings& more, size_t rows_before);
};

}  // namespace millrace::format
