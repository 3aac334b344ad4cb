#include "format/record_size.h"

namespace millrace::format {

size_t value_bytes(const Column& column, size_t row) {
  if (column.type.layout() != Layout::kString || column.is_null(row)) return 0;
  const std::string_view value = column.string(row);
  size_t bytes = value.size();
  for (size_t i = 1; column.type.id == TypeId::kJsonb && i < value.size(); ++i) {
    if (value[i] == ' ' && (value[i - 1] == ',' || value[i - 1] == ':')) --bytes;
  }
  return bytes;
}

}  // namespace millrace::format
