#include "column/encoding.h"

#include <zstd.h>

#include <limits>

#include "column/builder.h"
#include "column/decimals.h"
#include "column/flags.h"
#include "column/json_fields.h"

namespace millrace {
namespace {

constexpr size_t kCompressedCharsMin = 512;
constexpr size_t kCharsRatioMax = 1 << 16;  // More than zstd can achieve.

template <class To, class From, class Convert>
Buffer converted(std::span<From> values, Convert convert) {
  Buffer buffer;
  vectorized([=, to = buffer.extend<To>(values.size())] {
    for (size_t i = 0; i < values.size(); ++i) to[i] = convert(values[i]);
  });
  return buffer;
}

template <class T>
uint32_t greatest(std::span<T> values) {
  return vectorized([values] {
    uint32_t most = 0;
    for (const uint32_t value : values) most = value > most ? value : most;
    return most;
  });
}

// A NULL's zero would widen a frame or break a run, so it is stored as a copy of its neighbour.
template <class T>
Bytes with_nulls_filled(const Bytes& values, RowSpan nulls) {
  Buffer copy;
  copy.append(values.view());
  const std::span<T> slots = elements<T>(copy);
  size_t first_value = 0;
  while (first_value < nulls.size() && nulls[first_value] == first_value) ++first_value;
  if (first_value == slots.size()) return values;
  for (const uint32_t row : nulls) slots[row] = slots[row < first_value ? first_value : row - 1];
  return copy.share();
}

void encode_doubles(std::span<const double> values, bool single, Effort effort, Buffer& out) {
  Buffer integers;
  out.put(Decimals::convert(values, single, integers.extend<int64_t>(values.size())).places);
  encode_integers<int64_t>(elements<int64_t>(integers), effort, out);
}

Buffer decode_doubles(size_t rows, bool single, Reader& in) {
  const Decimals decimals{in.get<uint8_t>(), single};
  check_encoding(decimals.places <= Decimals::kNone);
  Buffer buffer = decode_integers<int64_t>(rows, in);
  decimals.restore(elements<int64_t>(buffer));
  return buffer;
}

void encode_halves(std::span<const Int128> values, Effort effort, Buffer& out) {
  for (const int shift : {0, 64}) {
    const Buffer half =
        converted<int64_t>(values, [shift](Int128 value) { return static_cast<int64_t>(value >> shift); });
    encode_integers<int64_t>(elements<int64_t>(half), effort, out);
  }
}

Buffer decode_halves(size_t rows, Reader& in) {
  const Buffer low = decode_integers<int64_t>(rows, in);
  const Buffer high = decode_integers<int64_t>(rows, in);
  Buffer buffer;
  auto* values = buffer.extend<Int128>(rows);
  for (size_t i = 0; i < rows; ++i)
    values[i] = Int128{elements<int64_t>(high)[i]} << 64 | elements<uint64_t>(low)[i];
  return buffer;
}

// The stored size comes first. If it equals the true size, the characters are not compressed.
void encode_chars(std::string_view chars, Effort effort, Buffer& out) {
  Buffer packed;
  if (effort == Effort::kThorough && chars.size() >= kCompressedCharsMin) {
    thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                    ZSTD_freeCCtx);
    const size_t room = chars.size() - chars.size() / 8;
    const size_t size =
        ZSTD_compressCCtx(context.get(), packed.extend(room), room, chars.data(), chars.size(), 1);
    if (ZSTD_isError(size) == 0) chars = {packed.data(), size};
  }
  encode(out, chars);
}

Bytes decode_chars(size_t size, Reader& in) {
  const std::string_view stored = in.view(in.get<uint32_t>());
  if (stored.size() == size) return Bytes::copy_of(stored);
  check_encoding(size > stored.size() && size <= stored.size() * kCharsRatioMax);
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  Buffer chars;
  check_encoding(ZSTD_decompressDCtx(context.get(), chars.extend(size), size, stored.data(), stored.size()) ==
                 size);
  return chars.share();
}

void encode_strings(const Column& column, Effort effort, Buffer& out) {
  const auto offsets = column.strings.offsets.as<uint32_t>();
  std::vector<int32_t> lengths(column.strings.size());
  for (size_t code = 0; code < lengths.size(); ++code) lengths[code] = offsets[code + 1] - offsets[code];
  encode_integers(column.as<int32_t>(), effort, out);
  out.put(static_cast<uint32_t>(lengths.size()));
  encode_integers<int32_t>(lengths, effort, out);
  encode_chars(column.strings.chars.view().substr(offsets.front(), offsets.back() - offsets.front()), effort,
               out);
}

Strings decode_entries(std::span<const uint32_t> codes, Reader& in) {
  const size_t entries = in.get<uint32_t>();
  check_encoding(greatest(codes) < entries && entries <= 2 * codes.size() + 16);
  const Buffer lengths = decode_integers<int32_t>(entries, in);
  Buffer offsets;
  uint32_t* offset = offsets.extend<uint32_t>(entries + 1);
  uint64_t size = *offset = 0;
  for (const uint32_t length : elements<uint32_t>(lengths)) *++offset = size += length;
  check_encoding(size <= std::numeric_limits<uint32_t>::max());
  return {offsets.share(), decode_chars(size, in)};
}

Buffer decode_slots(Type type, size_t rows, Reader& in) {
  switch (type.layout()) {
    case Layout::kUint8:
      return converted<uint8_t>(elements<int32_t>(decode_integers<int32_t>(rows, in)),
                                [](int32_t value) { return value != 0; });
    case Layout::kInt64:
      return decode_integers<int64_t>(rows, in);
    case Layout::kInt128:
      return decode_halves(rows, in);
    case Layout::kDouble:
      return decode_doubles(rows, type.id == TypeId::kReal, in);
    default:
      return decode_integers<int32_t>(rows, in);
  }
}

// The number of fields that are kept apart; each one's key and values, both with their size; then the rest.
void encode_jsonb(const Column& column, Effort effort, Buffer& out) {
  const std::optional<JsonFields> fields =
      effort == Effort::kThorough ? JsonFields::split(column) : std::nullopt;
  out.put(static_cast<uint8_t>(fields ? fields->keys.size() : 0));
  for (size_t i = 0; fields && i < fields->keys.size(); ++i) {
    Buffer values;
    encode_strings(fields->values[i], effort, values);
    encode(out, fields->keys[i]);
    encode(out, values.view());
  }
  encode_strings(fields ? fields->rest : column, effort, out);
}

Column decode_plain(Type type, size_t rows, Reader& in) {
  const Buffer values = decode_slots(type, rows, in);
  if (type.layout() != Layout::kString) return {type, values.share()};
  return {type, values.share(), {}, decode_entries(elements<uint32_t>(values), in)};
}

Column decode_jsonb(Type type, size_t rows, Reader& in, std::string_view wanted) {
  std::vector<Reader> stored;
  for (auto left = in.get<uint8_t>(); left > 0; --left) {
    const auto key = decode<Bytes>(in);
    Reader& values = stored.emplace_back(decode<Bytes>(in));
    if (!wanted.empty() && key.view() == wanted)
      return objects_with(wanted, decode_plain(type, rows, values));
  }
  JsonFields fields{.rest = decode_plain(type, rows, in)};
  for (Reader& values : stored) fields.values.push_back(decode_plain(type, rows, values));
  return stored.empty() ? std::move(fields.rest) : fields.join();
}

}  // namespace

void encode_values(const Column& column, Effort effort, Buffer& out) {
  if (column.values.empty()) return;
  const Layout layout = column.type.layout();
  const Rows nulls = flagged_rows(column.nulls);
  encode_row_numbers(nulls, out);
  Column filled{column.type, column.values, {}, column.strings};
  if (!nulls.empty()) {
    filled.values =
        with_slot_type(layout, [&]<class T>(T) { return with_nulls_filled<T>(column.values, nulls); });
  }

  switch (layout) {
    case Layout::kUint8:
      return encode_integers<int32_t>(
          elements<int32_t>(converted<int32_t>(filled.as<uint8_t>(), std::identity())), effort, out);
    case Layout::kInt32:
      return encode_integers(filled.as<int32_t>(), effort, out);
    case Layout::kInt64:
      return encode_integers(filled.as<int64_t>(), effort, out);
    case Layout::kInt128:
      return encode_halves(filled.as<Int128>(), effort, out);
    case Layout::kDouble:
      return encode_doubles(filled.as<double>(), column.type.id == TypeId::kReal, effort, out);
    case Layout::kString:
      return (column.type.id == TypeId::kJsonb ? encode_jsonb : encode_strings)(
          without_unused_strings(filled), effort, out);
  }
}

Column decode_values(Type type, size_t rows, Reader& in, std::string_view field) {
  if (rows == 0) return {type};
  const Buffer nulls = decode_row_numbers(rows, in);
  Column column =
      type.id == TypeId::kJsonb ? decode_jsonb(type, rows, in, field) : decode_plain(type, rows, in);
  if (nulls.empty()) return column;

  Buffer flags;
  char* is_null = flags.extend(rows);
  std::memset(is_null, 0, rows);
  with_slot_type(type.layout(), [&]<class T>(T) {
    T* slots = const_cast<T*>(column.as<T>().data());  // Just decoded, so nobody else has them.
    for (const uint32_t row : elements<uint32_t>(nulls)) {
      is_null[row] = 1;
      slots[row] = 0;
    }
  });
  column.nulls = flags.share();
  return column;
}

}  // namespace millrace
