#include "column/encoding.h"

#include <zstd.h>

#include <limits>

#include "column/builder.h"
#include "column/encoding_parts.h"
#include "column/flags.h"
#include "column/prefetch.h"

namespace millrace {
namespace {

constexpr Type kJsonb{TypeId::kJsonb};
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

Buffer decode_doubles(Type type, size_t rows, Reader& in) {
  const Decimals decimals = decode_decimals(type, in);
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

// An entry that no row uses may be that of an erased row, so none is ever encoded.
Column with_only_used_strings(const Column& shared) {
  Column column = shared.strings.size() > 2 * shared.size() ? without_unused_strings(shared) : shared;
  std::vector<uint32_t> codes(column.strings.size());
  for (const uint32_t code : column.as<uint32_t>()) codes[code] = 1;
  if (std::ranges::count(codes, 0) == 0) return column;
  Buffer offsets;
  Buffer chars;
  offsets.put(uint32_t{0});
  for (uint32_t code = 0, next = 0; code < codes.size(); ++code) {
    if (std::exchange(codes[code], next) == 0) continue;
    chars.append(column.strings[code]);
    offsets.put(static_cast<uint32_t>(chars.size()));
    ++next;
  }
  const auto renumbered = [to = codes.data()](uint32_t code) { return to[code]; };
  column.values = converted<uint32_t>(column.as<uint32_t>(), renumbered).share();
  column.strings = {offsets.share(), chars.share()};
  return column;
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
      return decode_doubles(type, rows, in);
    default:
      return decode_integers<int32_t>(rows, in);
  }
}

// The number of fields that are kept apart; each one's path and values, both with their size; then the rest.
void encode_jsonb(const Column& column, Effort effort, Buffer& out) {
  const std::optional<JsonFields> split =
      effort == Effort::kThorough ? JsonFields::split(column) : std::nullopt;
  out.put(static_cast<uint8_t>(split ? split->fields.size() : 0));
  if (!split) return encode_strings(column, effort, out);
  for (const JsonField& field : split->fields) {
    Buffer values;
    encode_strings(field.values, effort, values);
    if (field.numbers) field.numbers->encode(values);
    encode(out, StoredField{field.path, values.share()});
  }
  encode_strings(split->rest, effort, out);
}

Column with_codes_checked(Column column) {
  check_encoding(greatest(column.as<uint32_t>()) < column.strings.size());
  return column;
}

Column decode_plain(Type type, size_t rows, Reader& in) {
  const Buffer values = decode_slots(type, rows, in);
  if (type.layout() != Layout::kString) return {type, values.share()};
  return with_codes_checked({type, values.share(), {}, decode_entries(rows, in)});
}

std::vector<StoredField> get_stored_fields(Reader& in) {
  std::vector<StoredField> fields(in.get<uint8_t>());
  for (StoredField& field : fields) field = decode<StoredField>(in);
  return fields;
}

// With `pick`, only that field.
Column decode_jsonb(size_t rows, Reader& in, const FieldPick* pick) {
  const std::vector<StoredField> stored = get_stored_fields(in);
  const auto decode_apart = [rows](const StoredField& field) {
    return decode_stored_field(rows, field.bytes);
  };
  bool needs_fields = pick == nullptr;
  for (const StoredField& field : stored) {
    if (pick != nullptr && field.path == pick->path) return FieldPicker(decode_apart(field)).pick(*pick);
    needs_fields = needs_fields || paths_overlap(field.path, pick->path);
  }
  if (pick != nullptr && pick->part == FieldPick::Part::kNumber) return Column::all_null(pick->number, rows);
  JsonFields split{.rest = decode_plain(kJsonb, rows, in)};
  if (needs_fields) std::ranges::transform(stored, std::back_inserter(split.fields), decode_apart);
  const Column whole = split.fields.empty() ? std::move(split.rest) : split.join();
  return pick == nullptr ? whole : pick->from(whole);
}

// `column` has just been decoded, so nobody else has its slots. Its first row has the number `first`.
Column with_null_rows(Column column, RowSpan rows, size_t first = 0) {
  if (rows.empty()) return column;
  Buffer flags;
  flags.append(column.nulls.view());
  if (flags.empty()) std::memset(flags.extend(column.size()), 0, column.size());
  with_slot_type(column.type.layout(), [&, is_null = flags.data()]<class T>(T) {
    T* slots = const_cast<T*>(column.as<T>().data());
    for (const uint32_t row : rows) {
      is_null[row - first] = 1;
      slots[row - first] = 0;
    }
  });
  column.nulls = flags.share();
  return column;
}

}  // namespace

Decimals decode_decimals(Type type, Reader& in) {
  const Decimals decimals{in.get<uint8_t>(), type.id == TypeId::kReal};
  check_encoding(decimals.places <= Decimals::kNone);
  return decimals;
}

Strings decode_entries(size_t rows, Reader& in) {
  const size_t entries = in.get<uint32_t>();
  check_encoding(entries <= 2 * rows + 16);
  const Buffer lengths = decode_integers<int32_t>(entries, in);
  Buffer offsets;
  uint32_t* offset = offsets.extend<uint32_t>(entries + 1);
  uint64_t size = *offset = 0;
  for (const uint32_t length : elements<uint32_t>(lengths)) *++offset = size += length;
  check_encoding(size <= std::numeric_limits<uint32_t>::max());
  return {offsets.share(), decode_chars(size, in)};
}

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
      if (nulls.size() == column.size()) filled.strings = Column::all_null(column.type, 1).strings;
      filled = with_only_used_strings(filled);
      if (column.type.id != TypeId::kJsonb) return encode_strings(filled, effort, out);
      filled.nulls = column.nulls;
      return encode_jsonb(filled, effort, out);
  }
}

Column decode_values(Type type, size_t rows, Reader& in) {
  if (rows == 0) return {type};
  const Buffer nulls = decode_row_numbers(rows, in);
  return with_null_rows(
      type.id == TypeId::kJsonb ? decode_jsonb(rows, in, nullptr) : decode_plain(type, rows, in),
      elements<uint32_t>(nulls));
}

std::vector<StoredField> stored_fields(size_t rows, Bytes encoded) {
  Reader in(std::move(encoded));
  decode_row_numbers(rows, in);
  return get_stored_fields(in);
}

JsonField decode_stored_field(size_t rows, Bytes bytes) {
  Reader in(std::move(bytes));
  JsonField field{.values = decode_plain(kJsonb, rows, in)};
  if (in.remaining() > 0) field.numbers = JsonNumbers::decode(rows, in);
  return field;
}

Column decode_field(const FieldPick& pick, size_t rows, Reader& in) {
  const Buffer nulls = decode_row_numbers(rows, in);
  return with_null_rows(decode_jsonb(rows, in, &pick), elements<uint32_t>(nulls));
}

template <class T>
bool EncodedColumn::open_slots(size_t rows, Reader& in) {
  null_rows_ = decode_row_numbers(rows, in);
  if (type_.layout() == Layout::kDouble) decimals_ = decode_decimals(type_, in);
  std::optional<PackedIntegers<T>> packed = PackedIntegers<T>::open(rows, in);
  if (!packed) return false;
  slots_ = std::move(*packed);
  if (type_.layout() == Layout::kString) strings_ = decode_entries(rows, in);
  return true;
}

EncodedColumn::EncodedColumn(Type type, size_t rows, Bytes encoded)
    : type_(type), encoded_(std::move(encoded)) {
  Reader in(encoded_);
  if (type.width() == 8 && open_slots<int64_t>(rows, in)) return;
  if (type.width() == 4 && type.id != TypeId::kJsonb && open_slots<int32_t>(rows, in)) return;
  in = Reader(std::exchange(encoded_, {}));
  slots_ = decode_values(type, rows, in);
}

void EncodedColumn::prefetch(size_t begin, size_t end) const {
  std::visit([=](const auto& slots) { slots.prefetch(begin, end); }, slots_);
  millrace::prefetch(null_rows_.data(), null_rows_.size());
  millrace::prefetch(strings_.offsets.data(), strings_.offsets.size());
  millrace::prefetch(strings_.chars.data(), strings_.chars.size());
}

size_t EncodedColumn::chars() const {
  const auto* decoded = std::get_if<Column>(&slots_);
  return (decoded != nullptr ? decoded->strings : strings_).chars.size();
}

Column EncodedColumn::slice(size_t begin, size_t end) const {
  if (const auto* decoded = std::get_if<Column>(&slots_)) return decoded->slice(begin, end);
  const auto* narrow = std::get_if<PackedIntegers<int32_t>>(&slots_);
  Column column{type_,
                narrow != nullptr ? narrow->read(begin, end)
                                  : std::get<PackedIntegers<int64_t>>(slots_).read(begin, end),
                {},
                strings_};
  if (type_.layout() == Layout::kString) column = with_codes_checked(std::move(column));
  decimals_.restore({const_cast<int64_t*>(column.as<int64_t>().data()), end - begin});
  const auto nulls = elements<uint32_t>(null_rows_);
  return with_null_rows(std::move(column),
                        {std::ranges::lower_bound(nulls, begin), std::ranges::lower_bound(nulls, end)},
                        begin);
}

}  // namespace millrace
