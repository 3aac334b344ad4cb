#include "query/command/record_sizes.h"

#include "format/record_size.h"

namespace millrace::query {
namespace {

size_t string_bytes(const Batch& records, size_t row) {
  size_t bytes = 0;
  for (const Column& column : records.columns) {
    if (column.type.layout() == Layout::kString && !column.is_null(row)) bytes += column.string(row).size();
  }
  return bytes;
}

size_t compact_bytes(const Batch& records, size_t row) {
  size_t bytes = 0;
  for (const Column& column : records.columns) bytes += format::value_bytes(column, row);
  return bytes;
}

}  // namespace

void check_record_sizes(const Batch& records, const Batch& before, std::string_view refusal) {
  size_t all_chars = 0;
  for (const Column& column : records.columns) all_chars += column.strings.chars.size();
  if (all_chars <= format::kRecordBytesMax) return;
  for (size_t row = 0; row < records.rows; ++row) {
    const size_t bytes = string_bytes(records, row);
    if (bytes > format::kRecordBytesMax && bytes > string_bytes(before, row) &&
        compact_bytes(records, row) > format::kRecordBytesMax)
      throw Error(sqlstate::kLimitExceeded, "{}", refusal);
  }
}

}  // namespace millrace::query
