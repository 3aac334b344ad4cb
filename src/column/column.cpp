#include "column/column.h"

#include "base/simd.h"
#include "column/batch_encoding.h"
#include "column/builder.h"
#include "column/encoding.h"
#include "column/prefetch.h"

namespace millrace {
namespace {

// A constant column takes a few bytes at any length, so the length alone must not be able to exhaust memory.
constexpr size_t kDecodedValuesMax = size_t{1} << 27;

// Flags that fit in one word, as those of a small dictionary do, are picked out by shifting it.
void gather_few_flags(std::span<const uint8_t> flags, RowSpan rows, uint8_t* out) {
  uint32_t word = 0;
  for (size_t i = 0; i < flags.size(); ++i) word |= uint32_t{flags[i]} << i;
  vectorized([=] {
    uint8_t* __restrict const to = out;
    const uint32_t bits = word;
    const uint32_t* const at = rows.data();
    for (size_t i = 0, end = rows.size(); i < end; ++i) to[i] = bits >> at[i] & 1;
  });
}

// A filter that drops few rows chooses long stretches of neighbours, and a join of sorted rows the same row
// many times. Returns how many rows it has done.
template <class T>
size_t gather_stretches(const T* from, RowSpan rows, T* to) {
  static constexpr size_t kStretch = 16;
  using Numbers = uint32_t __attribute__((ext_vector_type(kStretch)));
  return vectorized([=] {
    constexpr Numbers kAscending{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    size_t done = 0;
    for (size_t misses = 0; done + kStretch <= rows.size() && misses <= 2 + done / (2 * kStretch);
         done += kStretch) {
      Numbers distances;
      std::memcpy(&distances, &rows[done], sizeof(distances));
      distances -= rows[done];
      if (__builtin_reduce_or(distances ^ kAscending) == 0) {
        std::memcpy(to + done, from + rows[done], kStretch * sizeof(T));
      } else if (__builtin_reduce_or(distances) == 0) {
        const T value = from[rows[done]];
        for (size_t i = 0; i < kStretch; ++i) to[done + i] = value;
      } else {
        for (size_t i = done; i < done + kStretch; ++i) to[i] = from[rows[i]];
        ++misses;
      }
    }
    return done;
  });
}

template <class T>
Bytes gather(const Bytes& values, RowSpan rows) {
  Buffer out;
  T* const __restrict to = out.extend<T>(rows.size());
  if constexpr (std::is_same_v<T, uint8_t>) {
    if (values.size() <= 32 && rows.size() > 64) {
      gather_few_flags(values.as<uint8_t>(), rows, to);
      return out.share();
    }
  }
  const T* from = values.as<T>().data();
  const size_t done = rows.size() >= 256 ? gather_stretches(from, rows, to) : 0;
#pragma unroll 8
  for (size_t i = done; i < rows.size(); ++i) to[i] = from[rows[i]];
  return out.share();
}

void encode_typed(const Column& column, Effort effort, Buffer& out) {
  millrace::encode(out, column.type);
  encode_values(column, effort, out);
}

Column decode_typed(size_t rows, Reader& in) {
  const auto type = millrace::decode<Type>(in);
  check_encoding(type.valid());
  return decode_values(type, rows, in);
}

}  // namespace

Column Column::all_null(Type type, size_t rows) {
  ColumnBuilder builder(type);
  builder.add_nulls(rows);
  return builder.view();
}

Column Column::slice(size_t begin, size_t end) const {
  const size_t width = type.width();
  return {type, values.slice(begin * width, (end - begin) * width),
          nulls.empty() ? Bytes() : nulls.slice(begin, end - begin), strings};
}

Column Column::take(RowSpan rows) const {
  return {type, with_slot_type(type.layout(), [&]<class T>(T) { return gather<T>(values, rows); }),
          nulls.empty() ? Bytes() : gather<uint8_t>(nulls, rows), strings};
}

void Column::prefetch(size_t begin, size_t end) const {
  const size_t width = type.width();
  millrace::prefetch(values.data() + begin * width, (end - begin) * width);
  if (!nulls.empty()) millrace::prefetch(nulls.data() + begin, end - begin);
  if (strings.offsets.empty()) return;
  __builtin_prefetch(strings.offsets.data());
  __builtin_prefetch(strings.chars.data());
}

size_t Column::memory_bytes() const {
  return values.size() + nulls.size() + strings.offsets.size() + strings.chars.size();
}

void Column::encode(Buffer& out) const { encode_column(*this, Effort::kQuick, out); }

void encode_column(const Column& column, Effort effort, Buffer& out) {
  out.put(static_cast<uint32_t>(column.size()));
  encode_typed(column, effort, out);
}

Column Column::decode(Reader& in) {
  const size_t rows = in.get<uint32_t>();
  check_encoding(rows <= kDecodedValuesMax);
  return decode_typed(rows, in);
}

Batch Batch::slice(size_t begin, size_t end) const {
  Batch part{.rows = end - begin};
  part.columns.reserve(columns.size());
  for (const Column& column : columns) part.columns.push_back(column.slice(begin, end));
  return part;
}

Batch Batch::take(RowSpan selected) const {
  Batch part{.rows = selected.size()};
  part.columns.reserve(columns.size());
  for (const Column& column : columns) part.columns.push_back(column.take(selected));
  return part;
}

size_t Batch::memory_bytes() const {
  size_t bytes = 0;
  for (const Column& column : columns) bytes += column.memory_bytes();
  return bytes;
}

void Batch::encode(Buffer& out) const { encode_batch(*this, Effort::kQuick, out); }

void encode_batch(const Batch& batch, Effort effort, Buffer& out) {
  const auto& [columns, rows] = batch;
  const size_t likely_bytes = rows * columns.size() * 4;
  if (out.size() < likely_bytes) out.reserve(out.size() + likely_bytes);
  out.put(static_cast<uint32_t>(rows));
  out.put(static_cast<uint16_t>(columns.size()));
  for (const Column& column : columns) encode_typed(column, effort, out);
}

std::vector<Type> types_of(const Batch& batch) {
  std::vector<Type> types;
  types.reserve(batch.columns.size());
  for (const Column& column : batch.columns) types.push_back(column.type);
  return types;
}

size_t Batch::encoded_rows(std::string_view encoded) {
  return Reader(Bytes(nullptr, encoded)).get<uint32_t>();
}

Batch Batch::decode(Reader& in) {
  Batch batch{.rows = in.get<uint32_t>()};
  const size_t count = in.get<uint16_t>();
  check_encoding(count <= in.remaining() && batch.rows * count <= kDecodedValuesMax);
  batch.columns.reserve(count);
  for (size_t i = 0; i < count; ++i) batch.columns.push_back(decode_typed(batch.rows, in));
  return batch;
}

}  // namespace millrace
