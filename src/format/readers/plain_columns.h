// Adds cells of text to a column: the usual spellings many at a time, and each other cell the general way.
#pragma once

#include "column/builder.h"
#include "format/readers/plain_values.h"

namespace millrace::format {

// False if the type has no plain spelling.
inline bool read_plain(CellColumn cells, Type type, bool local_is_utc, PlainValues& values) {
  if (type.id >= TypeId::kSmallint && type.id <= TypeId::kBigint) {
    const uint64_t greatest = type.id == TypeId::kBigint    ? INT64_MAX
                              : type.id == TypeId::kInteger ? INT32_MAX
                                                            : INT16_MAX;
    read_plain_integers(cells, greatest, values);
  } else if (type.id == TypeId::kNumeric && type.layout() == Layout::kInt64) {
    read_plain_numerics(cells, type.precision, type.scale, values);
  } else if (type.id == TypeId::kDouble) {
    read_plain_doubles(cells, values);
  } else if (type.id == TypeId::kTimeOfDay) {
    read_plain_times_of_day(cells, values);
  } else if (type.id == TypeId::kTimestamp) {
    read_plain_timestamps(cells, local_is_utc, values);
  } else {
    return false;
  }
  return true;
}

// Each run of plain values is added at once, and `add_other(row)` adds the cell that ends it.
void add_plain_values(const PlainValues& plain, size_t rows, ColumnBuilder& out, auto add_other) {
  const bool is_narrow = out.type().width() == sizeof(int32_t);
  for (size_t row = 0; row < rows; ++row) {
    const size_t count = std::min<size_t>(std::countr_zero(plain.unread >> row), rows - row);
    if (count > 0 && is_narrow) std::copy_n(&plain.of_row[row], count, out.extend<int32_t>(count));
    if (count > 0 && !is_narrow) std::copy_n(&plain.of_row[row], count, out.extend<int64_t>(count));
    row += count;
    if (row < rows) add_other(row);
  }
}

// Likewise. `add_other` may teach `known` its string.
void add_known_strings(CellColumn cells, const KnownStrings& known, ColumnBuilder& out, auto add_other) {
  std::array<uint32_t, CellColumn::kRowsMax> run;
  for (size_t row = 0; row < cells.rows; ++row) {
    size_t count = 0;
    for (; row < cells.rows && cells[row].data() != nullptr; ++row) {
      const std::optional<uint32_t> code = known.code_of(cells[row]);
      if (!code) break;
      run[count++] = *code;
    }
    if (count > 0) std::copy_n(run.data(), count, out.extend<uint32_t>(count));
    if (row < cells.rows) add_other(row);
  }
}

}  // namespace millrace::format
