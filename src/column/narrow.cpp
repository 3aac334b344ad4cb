#include "column/narrow.h"

#include <numeric>

#include "column/builder.h"
#include "column/integers.h"

namespace millrace {
namespace {

constexpr unsigned kSlotBitsMax = 32;
constexpr size_t kFewStrings = 64;

decltype(auto) with_unsigned(size_t bytes, auto visit) {
  if (bytes == 1) return visit(uint8_t{});
  if (bytes == 2) return visit(uint16_t{});
  return visit(uint32_t{});
}

template <class Slot>
constexpr Slot kNullBit = Slot{1} << (8 * sizeof(Slot) - 1);

template <class Slot>
Slot value_mask(bool has_nulls) {
  return has_nulls ? kNullBit<Slot> - 1 : static_cast<Slot>(-1);
}

template <class U, class Slot>
U restored(Slot slot, U low, Slot mask) {
  return low + (static_cast<Slot>(slot - low) & mask);
}

template <class Slot>
void pick(const Slot* from, RowSpan rows, Slot* __restrict to) {
#pragma unroll 8
  for (size_t i = 0; i < rows.size(); ++i) to[i] = from[rows[i]];
}

}  // namespace

size_t ColumnPieces::rows() const { return std::reduce(sizes.begin(), sizes.end(), size_t{0}); }

Column ColumnPieces::join() const {
  if (sizes.size() == 1) return read(0);
  ColumnBuilder all(type);
  all.reserve(rows());
  for (size_t piece = 0; piece < sizes.size(); ++piece) all.append(read(piece), 0, sizes[piece]);
  return all.view();
}

// One reading through the pieces, in the form that the first of them and earlier attempts call for.
class NarrowColumn::Attempt {
 public:
  Attempt(const ColumnPieces& pieces, NarrowColumn& out) : pieces_(pieces), out_(out), form_(out.form_) {}

  // False if a piece does not fit. The form then says what it needs.
  bool run() {
    for (size_t piece = 0; piece < pieces_.sizes.size(); ++piece) {
      if (!add(pieces_.read(piece))) return false;
    }
    out_.slots_ = slots_.share();
    out_.column_.strings = strings_.view().strings;
    return true;
  }

 private:
  bool add(const Column& piece) {
    if (!piece.nulls.empty() && !std::exchange(form_.has_nulls, true) && !slots_.empty()) return false;
    switch (piece.type.layout()) {
      case Layout::kUint8:
        return put(piece.as<uint8_t>(), piece.nulls);
      case Layout::kInt32:
        return put(piece.as<int32_t>(), piece.nulls);
      case Layout::kDouble:
        return add_doubles(piece);
      case Layout::kString:
        return add_strings(piece);
      default:
        return put(piece.as<int64_t>(), piece.nulls);
    }
  }

  bool add_doubles(const Column& piece) {
    Buffer buffer;
    int64_t* const integers = buffer.extend<int64_t>(piece.size());
    while (!form_.decimals.convert_exactly(piece.as<double>(), integers)) {
      ++form_.decimals.places;
      form_.frame = Form().frame;
      if (!slots_.empty()) return false;
    }
    return put(elements<const int64_t>(buffer), piece.nulls);
  }

  bool add_strings(const Column& piece) {
    if (piece.strings.size() > kFewStrings) include({0, static_cast<int64_t>(pieces_.rows())});
    strings_.truncate(0);
    strings_.append(piece, 0, piece.size());
    return put(strings_.borrow().as<uint32_t>(), piece.nulls);
  }

  void include(Frame<int64_t> frame) {
    form_.frame = {std::min(form_.frame.low, frame.low), std::max(form_.frame.high, frame.high)};
  }

  template <class T>
  bool put(std::span<const T> values, const Bytes& nulls) {
    const Frame<T> frame = frame_of(values);
    include({frame.low, frame.high});
    if (slots_.empty()) {
      if (form_.bits() > kSlotBitsMax) return false;
      out_.slot_bytes_ = std::bit_ceil((form_.bits() + 7) / 8);
      slots_.reserve(pieces_.rows() * out_.slot_bytes_);
    }
    with_unsigned(out_.slot_bytes_, [&]<class Slot>(Slot) {
      vectorized([values, flags = nulls.as<uint8_t>(), out = slots_.extend<Slot>(values.size()),
                  mask = value_mask<Slot>(form_.has_nulls)] {
        Slot* __restrict const to = out;
        for (size_t i = 0; i < values.size(); ++i) to[i] = static_cast<Slot>(values[i]) & mask;
        for (size_t i = 0; i < flags.size(); ++i) to[i] |= flags[i] != 0 ? kNullBit<Slot> : 0;
      });
    });
    return form_.bits() <= 8 * out_.slot_bytes_;
  }

  const ColumnPieces& pieces_;
  NarrowColumn& out_;
  Form& form_;
  Buffer slots_;
  ColumnBuilder strings_{pieces_.type};  // Has the codes of one piece, and the entries of all.
};

NarrowColumn::NarrowColumn(const ColumnPieces& pieces)
    : column_{pieces.type}, form_{.decimals = {0, pieces.type.id == TypeId::kReal}} {
  while (pieces.type.layout() != Layout::kInt128 && form_.bits() <= kSlotBitsMax) {
    if (Attempt(pieces, *this).run()) return;
  }
  column_ = pieces.join();
}

template <class Slot, class T>
Column NarrowColumn::widen(const Bytes& slots) const {
  using U = std::make_unsigned_t<T>;
  const auto from = slots.as<Slot>();
  Buffer values;
  Buffer nulls;
  vectorized([from, out = values.extend<U>(from.size()), low = static_cast<U>(form_.frame.low),
              flags = nulls.extend<uint8_t>(form_.has_nulls ? from.size() : 0),
              mask = value_mask<Slot>(form_.has_nulls)] {
    U* __restrict const to = out;
    for (size_t i = 0; i < from.size(); ++i) to[i] = restored(from[i], low, mask);
    uint8_t* __restrict const is_null = flags;
    for (size_t i = 0, end = flags == nullptr ? 0 : from.size(); i < end; ++i)
      is_null[i] = from[i] >= kNullBit<Slot>;
  });
  if (column_.type.layout() == Layout::kDouble) form_.decimals.restore(elements<int64_t>(values));
  return {column_.type, values.share(), nulls.share(), column_.strings};
}

std::string_view NarrowColumn::string(size_t row) const {
  if (slots_.empty()) return column_.string(row);
  return strings()[with_unsigned(slot_bytes_, [&]<class Slot>(Slot) -> size_t {
    return restored<uint32_t>(slots_.as<Slot>()[row], form_.frame.low, value_mask<Slot>(form_.has_nulls));
  })];
}

Column NarrowColumn::take(RowSpan rows) const {
  if (slots_.empty()) return column_.take(rows);
  return with_unsigned(slot_bytes_, [&]<class Slot>(Slot) {
    Buffer picked;
    pick(slots_.as<Slot>().data(), rows, picked.extend<Slot>(rows.size()));
    if (column_.type.width() == 8) return widen<Slot, int64_t>(picked.share());
    return column_.type.width() == 4 ? widen<Slot, int32_t>(picked.share())
                                     : widen<Slot, uint8_t>(picked.share());
  });
}

}  // namespace millrace
