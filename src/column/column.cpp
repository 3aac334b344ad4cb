#include "column/column.h"

#include "column/builder.h"
#include "column/encoding.h"

namespace millrace {
namespace {

// A constant column takes a few bytes at any length, so the length alone must not be able to exhaust memory.
constexpr size_t kDecodedValuesMax = size_t{1} << 27;

template <class T>
Bytes gather(const Bytes& values, RowSpan rows) {
  Buffer out;
  T* __restrict to = out.extend<T>(rows.size());
  const T* from = values.as<T>().data();
#pragma unroll 8
  for (size_t i = 0; i < rows.size(); ++i) to[i] = from[rows[i]];
  return out.share();
}

void encode_typed(const Column& column, Buffer& out) {
  millrace::encode(out, column.type);
  encode_values(column, Effort::kQuick, out);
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

size_t Column::memory_bytes() const {
  return values.size() + nulls.size() + strings.offsets.size() + strings.chars.size();
}

void Column::encode(Buffer& out) const {
  out.put(static_cast<uint32_t>(size()));
  encode_typed(*this, out);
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

void Batch::encode(Buffer& out) const {
  const size_t likely_bytes = rows * columns.size() * 4;
  if (out.size() < likely_bytes) out.reserve(out.size() + likely_bytes);
  out.put(static_cast<uint32_t>(rows));
  out.put(static_cast<uint16_t>(columns.size()));
  for (const Column& column : columns) encode_typed(column, out);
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
