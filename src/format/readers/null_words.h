// The words that stand for no value, in a field whose values have a type and so no spelling of their own.
#pragma once

#include <absl/functional/function_ref.h>

#include "format/readers/record_reader.h"

namespace millrace::format {

// A number, date or timestamp is compared with each word's value, so that -999.0 is -999. Any other value is
// compared by its text.
class NullWords {
 public:
  NullWords(Type field, const ReadOptions& options);

  // The same column, with NULL for those words.
  Column without_them(const Column& values, absl::FunctionRef<std::string_view(size_t row)> text_of) const;

 private:
  std::vector<std::string> texts_;
  Column values_;
};

// "101.500" gives "101.5", and "101.00" gives "101". `number` has no exponent.
std::string_view without_trailing_zeros(std::string_view number);

}  // namespace millrace::format
