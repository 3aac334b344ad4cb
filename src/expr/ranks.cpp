#include "expr/ranks.h"

#include "expr/columns.h"
#include "expr/rewrite.h"
#include "expr/types.h"

namespace millrace::expr {
namespace {

[[gnu::always_inline]] inline int64_t rank_of(double value) { return ordered_bits(value + 0.0); }
[[gnu::always_inline]] inline int64_t rank_of(int64_t value) { return value; }
[[gnu::always_inline]] inline int32_t rank_of(int32_t value) { return value; }

template <class Visit>
void with_unsigned(size_t width, Visit visit) {
  width == 1   ? visit(uint8_t{})
  : width == 2 ? visit(uint16_t{})
  : width == 4 ? visit(uint32_t{})
               : visit(uint64_t{});
}

uint64_t distance(int64_t from, int64_t to) {
  return static_cast<uint64_t>(to) - static_cast<uint64_t>(from);
}

}  // namespace

std::optional<RankRange> RankRange::of(const Expr& term) {
  using enum Bound::Relation;
  if (term.args.size() != 2 || term.args[1].type != term.args[0].type || term.args[1].is_null()) return {};
  // Whatever is compared with a constant can stand for a column.
  Expr plain = term;
  plain.args[0] = column(0, term.args[0].type);
  const std::optional<Bound> bound = as_bound(plain);
  const Layout layout = term.args[0].type.layout();
  if (!bound || (layout != Layout::kInt32 && layout != Layout::kInt64 && layout != Layout::kDouble))
    return {};
  const Expr& constant = term.args[1];
  const int64_t rank = layout == Layout::kInt32   ? constant.as<int32_t>()
                       : layout == Layout::kInt64 ? constant.as<int64_t>()
                                                  : rank_of(constant.as<double>());
  constexpr RankRange kNone{INT64_MAX, INT64_MIN};
  switch (bound->relation) {
    case kEqual:
      return RankRange{rank, rank};
    case kLess:
      return rank == INT64_MIN ? kNone : RankRange{.greatest = rank - 1};
    case kLessOrEqual:
      return RankRange{.greatest = rank};
    case kGreater:
      return rank == INT64_MAX ? kNone : RankRange{.least = rank + 1};
    case kGreaterOrEqual:
      return RankRange{.least = rank};
  }
  std::unreachable();
}

Ranks::Ranks(const Column& column) {
  const Layout layout = column.type.layout();
  layout == Layout::kInt32   ? pack<int32_t>(column)
  : layout == Layout::kInt64 ? pack<int64_t>(column)
                             : pack<double>(column);
  if (!column.nulls.empty()) nulls_.emplace().assign_flagged(column.nulls);
}

template <class Slot>
void Ranks::pack(const Column& column) {
  const std::span<const Slot> slots = column.as<Slot>();
  spread_ = with_null_test(null_flags(column), [slots](auto is_null) {
    return vectorized([slots, is_null] {
      using Limits = std::numeric_limits<decltype(rank_of(Slot()))>;
      auto least = Limits::max();
      auto greatest = Limits::min();
      for (size_t row = 0, end = slots.size(); row < end; ++row) {
        const auto rank = rank_of(slots[row]);
        least = lesser(least, is_null(row) ? Limits::max() : rank);
        greatest = greater(greatest, is_null(row) ? Limits::min() : rank);
      }
      return RankRange{least, greatest};
    });
  });
  width_ =
      std::bit_ceil(std::max<size_t>(1, (std::bit_width(distance(spread_.least, spread_.greatest)) + 7) / 8));
  with_unsigned(width_, [&]<class Offset>(Offset) {
    offsets_ = generate<Offset>(slots.size(), [from = slots.data(), least = spread_.least](size_t row) {
      return static_cast<Offset>(distance(least, rank_of(from[row])));
    });
  });
}

void Ranks::narrow(RankRange range, Bitmap& rows) const {
  const RankRange wanted = range.both(spread_);
  if (wanted.least > wanted.greatest) return rows.assign_none(offsets_.size() / width_);
  with_unsigned(width_, [&]<class Offset>(Offset) {
    if (wanted.least == spread_.least && wanted.greatest == spread_.greatest) return;
    rows.keep_within<Offset>(offsets_.as<Offset>(), distance(spread_.least, wanted.least),
                             distance(wanted.least, wanted.greatest));
  });
  if (nulls_) rows.remove(*nulls_);
}

}  // namespace millrace::expr
