#include "query/command/record_sizes.h"

#include "format/readers/record_reader.h"

namespace millrace::query {
namespace {

size_t string_bytes(const Batch& records, size_t row) {
  size_t bytes = 0;
  for (const Column& column : records.columns) {
    if (column.type.layout() == Layout::kString && !column.is_null(row)) bytes += column.string(row).size();
  }
  return bytes;
}

// jsonb is stored with a space after each comma and colon, which a load's input need not have.
size_t compact_bytes(const Batch& records, size_t row) {
  size_t bytes = string_bytes(records, row);
  for (const Column& column : records.columns) {
    if (column.type.id != TypeId::kJsonb || column.is_null(row)) continue;
    const std::string_view json = column.string(row);
    for (size_t i = 1; i < json.size(); ++i) {
      if (json[i] == ' ' && (json[i - 1] == ',' || json[i - 1] == ':')) --bytes;
    }
  }
  return bytes;
}

}  // namespace

void check_record_sizes(const Batch& records, const Batch& before, std::string_view refusal) {
  for (size_t row = 0; row < records.rows; ++row) {
    const size_t bytes = string_bytes(records, row);
    if (bytes > format::kRecordBytesMax && bytes > string_bytes(before, row) &&
        compact_bytes(records, row) > format::kRecordBytesMax)
      throw Error(sqlstate::kLimitExceeded, "{}", refusal);
  }
}

}  // namespace millrace::query
