#include "expr/columns.h"

#include <numeric>

namespace millrace::expr {

Column with_nulls(Column column, Bytes nulls) {
  column.nulls = std::move(nulls);
  if (column.nulls.empty()) return column;
  column.values = with_slot_type(column.type.layout(), [&]<class T>(T) {
    return generate<T>(column.size(),
                       [values = column.as<T>().data(), null = column.nulls.data()](size_t row) {
                         const T value = values[row];
                         return null[row] != 0 ? T{} : value;
                       });
  });
  return column;
}

Bytes either_null(const Bytes& a, const Bytes& b) {
  if (a.empty() || b.empty()) return a.empty() ? b : a;
  return generate<uint8_t>(a.size(), [x = a.data(), y = b.data()](size_t row) { return x[row] | y[row]; });
}

StringsWriter::StringsWriter(size_t rows) {
  offsets_.reserve((rows + 1) * sizeof(uint32_t));
  chars_.reserve(rows * 16 + 16);
  offsets_.put(uint32_t{0});
}

Column StringsWriter::finish(Type type, Bytes nulls) const {
  const Strings strings{offsets_.share(), chars_.share()};
  Bytes codes = generate<uint32_t>(strings.size(), [](size_t row) { return row; });
  return with_nulls({.type = type, .values = std::move(codes), .strings = strings}, std::move(nulls));
}

size_t count_flags(std::span<const uint8_t> flags) {
  return vectorized([flags] { return std::accumulate(flags.begin(), flags.end(), uint32_t{0}); });
}

Rows all_rows(size_t count) {
  Rows rows(count);
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}

Rows gather(RowSpan values, RowSpan at) {
  Rows gathered(at.size());
  for (size_t i = 0; i < at.size(); ++i) gathered[i] = values[at[i]];
  return gathered;
}

Batch narrow(const Batch& batch, std::span<const uint32_t> columns, RowSpan rows) {
  Batch narrowed{std::vector<Column>(columns.empty() ? 0 : columns.back() + 1), rows.size()};
  for (const uint32_t index : columns) narrowed.columns[index] = batch.columns[index].take(rows);
  return narrowed;
}

}  // namespace millrace::expr
