// Making columns directly, without a builder's search for repeated strings.
#pragma once

#include "base/exertion.h"
#include "base/simd.h"
#include "expr/evaluator.h"
#include "expr/workspace.h"

namespace millrace::expr {

// The array of `value(row)` for each row, computed with vector instructions.
template <class T, class Value>
Bytes generate(size_t rows, Value value) {
  Buffer out;
  T* const data = out.extend<T>(rows);
  vectorized([=] {
    T* __restrict const to = data;
    for (size_t row = 0, end = rows; row < end; ++row) to[row] = value(row);
  });
  return out.share();
}

// Calls `visit(is_null)`, where `is_null(row)` tests `nulls`, which may be null. A loop inside it is compiled
// for both cases, which it must be to use vector instructions.
template <class Visit>
decltype(auto) with_null_test(const char* nulls, Visit&& visit) {
  if (nulls == nullptr) return visit([](size_t) { return false; });
  return visit([nulls](size_t row) { return nulls[row] != 0; });
}

// Null if no row is NULL.
inline const char* null_flags(const Column& column) {
  return column.nulls.empty() ? nullptr : column.nulls.data();
}

// std::min and std::max take references, which keep a loop in vectorized() scalar.
template <class T>
T lesser(T a, T b) {
  return b < a ? b : a;
}
template <class T>
T greater(T a, T b) {
  return b > a ? b : a;
}

// A column whose NULLs' slots may hold anything, which this sets to zero.
Column with_nulls(Column column, Bytes nulls);

// The rows that are NULL in either. Each may be empty.
Bytes either_null(const Bytes& a, const Bytes& b);

// Makes a column with one string for each row.
class StringsWriter {
 public:
  static constexpr size_t kBytesMax = size_t{256} << 20;

  explicit StringsWriter(size_t rows);

  // Append a value to chars(), then call end_value().
  Buffer& chars() { return chars_; }
  void end_value() {
    if (chars_.size() > kBytesMax) [[unlikely]]
      throw Error(sqlstate::kLimitExceeded, "the strings computed for one batch exceed 256 MiB");
    if (chars_.size() - counted_bytes_ >= kCountedAtOnce) [[unlikely]]
      Workspace::take(chars_.size() - std::exchange(counted_bytes_, chars_.size()));
    offsets_.put(static_cast<uint32_t>(chars_.size()));
  }
  void add(std::string_view value) {
    chars_.append(value);
    end_value();
  }

  // NULL rows must have been given a value too.
  Column finish(Type type, Bytes nulls = {}) const;

 private:
  static constexpr size_t kCountedAtOnce = 1024;

  Buffer offsets_;
  Buffer chars_;
  size_t counted_bytes_ = 0;
};

// A row's string or the bytes of its slot, as a constant Expr holds them. Empty for NULL.
inline std::optional<std::string_view> bytes_of(const Column& column, size_t row) {
  if (column.is_null(row)) return std::nullopt;
  if (column.type.layout() == Layout::kString) return column.string(row);
  return column.values.view().substr(row * column.type.width(), column.type.width());
}

// How many of these zeros and ones are ones.
size_t count_flags(std::span<const uint8_t> flags);

Rows all_rows(size_t count);

// `values[i]` for each i in `at`.
Rows gather(RowSpan values, RowSpan at);

// The selected rows of some columns of a batch. The other columns are left empty.
Batch narrow(const Batch& batch, std::span<const uint32_t> columns, RowSpan rows);

}  // namespace millrace::expr
