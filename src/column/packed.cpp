#include "column/packed.h"

#include "column/bit_pack.h"
#include "column/builder.h"
#include "column/integers.h"
#include "column/prefetch.h"

namespace millrace {
namespace {

// Calls `visit(T{}, n)`, where each row is packed as n integers of type T.
template <class Visit>
decltype(auto) with_packed_type(Type type, Visit visit) {
  if (type.width() == 1) return visit(uint8_t{}, size_t{1});
  if (type.width() == 4) return visit(int32_t{}, size_t{1});
  return visit(int64_t{}, type.width() / 8);
}

}  // namespace

template <class T>
PackedColumn::Integers PackedColumn::Integers::pack(std::span<const T> values, Arena& arena) {
  using U = std::make_unsigned_t<T>;
  if (values.empty()) return {};
  const Frame<T> frame = frame_of(values);
  if (frame.width() == 0) return {static_cast<U>(frame.low)};
  return {static_cast<U>(frame.low), frame.width(),
          arena.make(BitPacking<U>::bytes(values.size(), frame.width()), [&](char* bits) {
            BitPacking<U>::pack({reinterpret_cast<const U*>(values.data()), values.size()}, frame.low,
                                frame.width(), bits);
          })};
}

template <class U>
Buffer PackedColumn::Integers::unpack(size_t count) const {
  Buffer values;
  BitPacking<U>::unpack(bits.data(), base, width, {values.extend<U>(count), count});
  return values;
}

template <class U>
U PackedColumn::Integers::at(size_t index) const {
  return BitPacking<U>::at(bits.data(), base, width, index);
}

template <class U>
void PackedColumn::Integers::prefetch(size_t index) const {
  if (width == 0) return;
  const char* first = bits.data() + BitPacking<U>::offset_of(index, width);
  __builtin_prefetch(first);
  if (BitPacking<U>::straddles(index, width)) __builtin_prefetch(first + BitPacking<U>::kWordBytes);
}

PackedColumn::PackedColumn(const Column& column, Arena& arena)
    : type_(column.type), rows_(column.size()), nulls_(Integers::pack(column.nulls.as<uint8_t>(), arena)) {
  Bytes slots = column.values;
  if (type_.layout() == Layout::kDouble) {
    Buffer integers;
    decimals_ =
        Decimals::convert(column.as<double>(), type_.id == TypeId::kReal, integers.extend<int64_t>(rows_));
    slots = integers.share();
  } else if (type_.layout() == Layout::kString) {
    const Column compact = without_unused_strings(column);
    slots = compact.values;
    strings_ = {arena.copy_of(compact.strings.offsets.view()), arena.copy_of(compact.strings.chars.view())};
  }
  values_ = with_packed_type(type_, [&]<class T>(T, size_t) { return Integers::pack(slots.as<T>(), arena); });
}

Column PackedColumn::unpack() const {
  const Buffer values = with_packed_type(
      type_, [this]<class T>(T, size_t n) { return values_.unpack<std::make_unsigned_t<T>>(rows_ * n); });
  decimals_.restore(elements<int64_t>(values));
  const bool has_nulls = nulls_.width > 0 || nulls_.base != 0;
  return {type_, values.share(), has_nulls ? nulls_.unpack<uint8_t>(rows_).share() : Bytes(), strings_};
}

void PackedColumn::prefetch() const {
  for (const Bytes* bytes : {&values_.bits, &nulls_.bits}) {
    for (size_t at = 0; at < bytes->size(); at += kCacheLineBytes) __builtin_prefetch(bytes->data() + at);
  }
}

void PackedColumn::prefetch(size_t row) const {
  with_packed_type(type_, [&]<class T>(T, size_t n) { values_.prefetch<std::make_unsigned_t<T>>(row * n); });
  nulls_.prefetch<uint8_t>(row);
  if (strings_.offsets.empty()) return;
  __builtin_prefetch(strings_.offsets.data());
  __builtin_prefetch(strings_.chars.data());
}

Column PackedColumn::at(size_t row, Cell& cell) const {
  char* slot = reinterpret_cast<char*>(&cell.slot);
  with_packed_type(type_, [&]<class T>(T, size_t n) {
    T parts[2] = {};
    for (size_t i = 0; i < n; ++i) parts[i] = values_.at<std::make_unsigned_t<T>>(row * n + i);
    if constexpr (std::is_same_v<T, int64_t>) decimals_.restore({parts, 1});
    std::memcpy(slot, parts, sizeof(parts));
  });
  cell.null = nulls_.at<uint8_t>(row);
  return cell.as_column(type_, {{nullptr, strings_.offsets.view()}, {nullptr, strings_.chars.view()}});
}

size_t PackedColumn::memory_bytes() const {
  return sizeof(*this) + values_.bits.size() + nulls_.bits.size() + strings_.offsets.size() +
         strings_.chars.size();
}

}  // namespace millrace
