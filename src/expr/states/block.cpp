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

}  // namespace millrace::expr
