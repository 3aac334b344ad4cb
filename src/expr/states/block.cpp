#include "expr/states/block.h"

#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

// One value as a block holds it.
struct Term {
  bool fits;
  int64_t high;
  int64_t low;
  int64_t key;
};

[[gnu::always_inline]] inline Term term_of(int64_t value) {
  constexpr uint64_t kLimit = uint64_t{1} << (Block::kLowBits - 1);
  return {static_cast<uint64_t>(value) + kLimit < 2 * kLimit, 1, value, value};
}

[[gnu::always_inline]] inline Term term_of(double value) {
  constexpr auto kHighScale = static_cast<double>(1 << (Block::kFractionBits - Block::kLowBits));
  constexpr auto kLowScale = static_cast<double>(int64_t{1} << Block::kLowBits);
  constexpr double kLimit = static_cast<double>(int64_t{1} << Block::kHighBits) / kHighScale;
  const bool is_small = __builtin_fabs(value) < kLimit;
  const double upper = (is_small ? value : 0) * kHighScale;
  const auto high = static_cast<int64_t>(upper);
  const double lower = (upper - static_cast<double>(high)) * kLowScale;
  const auto low = static_cast<int64_t>(lower);
  return {is_small && static_cast<double>(low) == lower, high, low, ordered_bits(value)};
}

template <class Slot>
Bytes make_blocks_of(const Column& column, Block* blocks) {
  using Value = std::conditional_t<std::is_same_v<Slot, double>, double, int64_t>;
  const Slot* const values = column.as<Slot>().data();
  const bool all_fit = with_null_test(null_flags(column), [&](auto is_null) {
    return vectorized([=, rows = column.size()] {
      Block* __restrict const to = blocks;
      int64_t misfits = 0;
      for (size_t row = 0, end = rows; row < end; ++row) {
        const Term term = term_of(Value{values[row]});
        const int64_t mask = term.fits && !is_null(row) ? -1 : 0;
        const int64_t high = std::is_same_v<Slot, double> ? term.high & mask : term.high;
        to[row].high_and_count = high * (1 << Block::kCountBits) - mask;
        to[row].low = term.low & mask;
        to[row].least = (term.key & mask) | (Block::kNone & ~mask);
        to[row].inverted_greatest = (~term.key & mask) | (Block::kNone & ~mask);
        misfits |= term.fits ? 0 : 1;
      }
      return misfits == 0;
    });
  });
  if (all_fit) return {};
  return generate<uint8_t>(column.size(), [values](size_t row) { return !term_of(Value{values[row]}).fits; });
}

}  // namespace

Bytes make_blocks(const Column& values, Block* blocks) {
  const Layout layout = values.type.layout();
  return layout == Layout::kInt32   ? make_blocks_of<int32_t>(values, blocks)
         : layout == Layout::kInt64 ? make_blocks_of<int64_t>(values, blocks)
                                    : make_blocks_of<double>(values, blocks);
}

template <class Slot>
bool BlockColumns::fill(const Column& values) {
  constexpr bool kIsDouble = std::is_same_v<Slot, double>;
  const size_t rows = values.size();
  const size_t padded = (rows + kMaskRows - 1) / kMaskRows * kMaskRows;
  Buffer words;
  int64_t* const data = words.extend<int64_t>(kIsDouble ? 3 * padded : padded);
  keys_ = lows_ = words.share().slice(0, 8 * padded);
  if constexpr (kIsDouble) {
    highs_ = words.share().slice(8 * padded, 8 * padded);
    keys_ = words.share().slice(16 * padded);
  }
  return vectorized([=, slots = values.as<Slot>().data()] {
    int64_t* __restrict const to = data;
    int64_t misfits = 0;
    for (size_t row = 0, end = rows; row < end; ++row) {
      const Term term = term_of(std::conditional_t<kIsDouble, double, int64_t>{slots[row]});
      to[row] = term.low;
      if constexpr (kIsDouble) {
        to[padded + row] = term.high;
        to[2 * padded + row] = term.key;
      }
      misfits |= term.fits ? 0 : 1;
    }
    return misfits == 0;
  });
}

std::optional<BlockColumns> BlockColumns::of(const Column& values) {
  BlockColumns columns;
  const Layout layout = values.type.layout();
  if (!(layout == Layout::kInt32   ? columns.fill<int32_t>(values)
        : layout == Layout::kInt64 ? columns.fill<int64_t>(values)
                                   : columns.fill<double>(values)))
    return {};
  columns.known_.assign_all(values.size());
  if (!values.nulls.empty()) columns.known_.keep_within<uint8_t>(values.nulls.as<uint8_t>(), 0, 0);
  return columns;
}

Block BlockColumns::total(const Bitmap& rows, size_t begin, size_t end, Wanted wanted) const {
  using Mask [[gnu::may_alias]] = uint16_t;
  static constexpr size_t kLanes = 16;
  using Sums = uint64_t __attribute__((ext_vector_type(kLanes)));
  using Keys = int64_t __attribute__((ext_vector_type(kLanes)));
  using Flags = bool __attribute__((ext_vector_type(kLanes)));
  Block total;
  vectorized([=, &total, chosen = reinterpret_cast<const Mask*>(rows.words().data()),
              known = reinterpret_cast<const Mask*>(known_.words().data()), lows = lows_.data(),
              highs = highs_.data(), keys = keys_.data()] {
    Sums low = 0;
    Sums high = 0;
    Keys least = Block::kNone;
    Keys greatest = ~Block::kNone;
    int64_t row_count = 0;
    int64_t value_count = 0;
    const size_t last = (end - 1) / kLanes;
    uint16_t within = UINT16_MAX << begin % kLanes;
    for (size_t at = begin / kLanes; at <= last; ++at, within = UINT16_MAX) {
      within &= chosen[at] & (at == last ? UINT16_MAX >> -end % kLanes : UINT16_MAX);
      const uint16_t bits = within & known[at];
      row_count += std::popcount(within);
      value_count += std::popcount(bits);
      const auto flags = __builtin_bit_cast(Flags, bits);
      Sums terms;
      if (wanted.sum) {
        std::memcpy(&terms, lows + at * sizeof terms, sizeof terms);
        low = flags ? low + terms : low;
      }
      if (wanted.sum && highs != nullptr) {
        std::memcpy(&terms, highs + at * sizeof terms, sizeof terms);
        high = flags ? high + terms : high;
      }
      if (!wanted.extremes) continue;
      Keys some;
      std::memcpy(&some, keys + at * sizeof some, sizeof some);
      least = flags ? __builtin_elementwise_min(least, some) : least;
      greatest = flags ? __builtin_elementwise_max(greatest, some) : greatest;
    }
    const int64_t upper = highs != nullptr ? static_cast<int64_t>(__builtin_reduce_add(high)) : row_count;
    total = {upper * (1 << Block::kCountBits) + value_count, static_cast<int64_t>(__builtin_reduce_add(low)),
             __builtin_reduce_min(least), ~__builtin_reduce_max(greatest)};
  });
  return total;
}

}  // namespace millrace::expr
