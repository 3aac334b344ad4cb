#include "column/packed.h"

#include "column/bit_pack.h"
#include "column/builder.h"
#include "column/integers.h"
#include "column/prefetch.h"

namespace millrace {
namespace {

using Flags = BitPacking<uint8_t>;

// Calls `visit(T{}, n)`, where each row is packed as n integers of type T.
template <class Visit>
decltype(auto) with_packed_type(Type type, Visit visit) {
  if (type.width() == 1) return visit(uint8_t{}, size_t{1});
  if (type.width() == 4) return visit(int32_t{}, size_t{1});
  return visit(int64_t{}, type.width() / 8);
}

}  // namespace

PackedColumn::PackedColumn(const Column& column, Arena& arena) : type_(column.type), rows_(column.size()) {
  Bytes slots = column.values;
  Strings strings;
  if (type_.layout() == Layout::kDouble) {
    Buffer integers;
    decimals_ =
        Decimals::convert(column.as<double>(), type_.id == TypeId::kReal, integers.extend<int64_t>(rows_));
    slots = integers.share();
  } else if (type_.layout() == Layout::kString) {
    Column compact = without_unused_strings(column);
    slots = std::move(compact.values);
    strings = std::move(compact.strings);
  }
  with_packed_type(type_, [&]<class T>(T, size_t n) {
    using U = std::make_unsigned_t<T>;
    const Frame<T> frame = frame_of(slots.as<T>());
    base_ = static_cast<U>(frame.low);
    width_ = frame.width();
    nulls_at_ = BitPacking<U>::bytes(rows_ * n, width_);
    offsets_at_ = nulls_at_ + (column.nulls.view().contains('\1') ? Flags::bytes(rows_, 1) : 0);
    chars_at_ = offsets_at_ + strings.offsets.size();
    bytes_ = arena.make(chars_at_ + strings.chars.size(), [&](char* out) {
      if (width_ > 0) BitPacking<U>::pack(slots.as<U>(), base_, width_, out);
      if (has_nulls()) Flags::pack(column.nulls.as<uint8_t>(), 0, 1, out + nulls_at_);
      std::ranges::copy(strings.offsets.view(), out + offsets_at_);
      std::ranges::copy(strings.chars.view(), out + chars_at_);
    });
  });
}

Strings PackedColumn::strings() const {
  if (chars_at_ == offsets_at_) return {};
  return {bytes_.slice(offsets_at_, chars_at_ - offsets_at_), bytes_.slice(chars_at_)};
}

Column PackedColumn::unpack() const {
  Buffer values;
  with_packed_type(type_, [&]<class T>(T, size_t n) {
    using U = std::make_unsigned_t<T>;
    BitPacking<U>::unpack(bytes_.data(), base_, width_, {values.extend<U>(rows_ * n), rows_ * n});
  });
  decimals_.restore(elements<int64_t>(values));
  Buffer nulls;
  if (has_nulls()) Flags::unpack(bytes_.data() + nulls_at_, 0, 1, {nulls.extend<uint8_t>(rows_), rows_});
  return {type_, values.share(), nulls.share(), strings()};
}

void PackedColumn::prefetch() const {
  for (size_t at = 0; at < offsets_at_; at += kCacheLineBytes) __builtin_prefetch(bytes_.data() + at);
}

void PackedColumn::prefetch(size_t row) const {
  with_packed_type(type_, [&]<class T>(T, size_t n) {
    using Packing = BitPacking<std::make_unsigned_t<T>>;
    if (width_ == 0) return;
    const char* const first = bytes_.data() + Packing::offset_of(row * n, width_);
    __builtin_prefetch(first);
    if (Packing::straddles(row * n, width_)) __builtin_prefetch(first + Packing::kWordBytes);
  });
  if (has_nulls()) __builtin_prefetch(bytes_.data() + nulls_at_ + Flags::offset_of(row, 1));
  if (chars_at_ > offsets_at_) __builtin_prefetch(bytes_.data() + offsets_at_);
}

Cell PackedColumn::at(size_t row) const {
  if (has_nulls() && Flags::at(bytes_.data() + nulls_at_, 0, 1, row) != 0) return {.null = true};
  const auto value = [this]<class U>(U, size_t index) {
    return BitPacking<U>::at(bytes_.data(), base_, width_, index);
  };
  switch (type_.layout()) {
    case Layout::kUint8:
      return {value(uint8_t{}, row)};
    case Layout::kInt32:
      return {value(uint32_t{}, row)};
    case Layout::kInt64:
      return {value(uint64_t{}, row)};
    case Layout::kDouble:
      return {decimals_.restored(value(uint64_t{}, row))};
    case Layout::kInt128:
      return {Int128{static_cast<int64_t>(value(uint64_t{}, 2 * row + 1))} << 64 |
              value(uint64_t{}, 2 * row)};
    case Layout::kString:
      uint32_t ends[2];
      std::memcpy(ends, bytes_.data() + offsets_at_ + sizeof(uint32_t) * value(uint32_t{}, row), sizeof ends);
      return {.text = {bytes_.data() + chars_at_ + ends[0], ends[1] - ends[0]}};
  }
  std::unreachable();
}

size_t PackedColumn::memory_bytes() const { return sizeof(*this) + bytes_.size(); }

}  // namespace millrace
