#include "format/readers/splitter.h"

#include <algorithm>

namespace millrace::format {

std::optional<size_t> find_column(const Schema& schema, std::string_view name) {
  if (const auto exact = find_field(schema, name)) return exact;
  const auto fold = [](char c) { return c == ' ' || c == '-' ? '_' : absl::ascii_tolower(c); };
  name = trim(name);
  for (size_t column = 0; column < schema.size(); ++column) {
    if (std::ranges::equal(schema[column].name, name, {}, fold, fold)) return column;
  }
  return std::nullopt;
}

}  // namespace millrace::format
