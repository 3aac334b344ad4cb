#include "lsm/disk/summary_index.h"

#include "expr/columns.h"
#include "expr/types.h"

namespace millrace::lsm {
namespace {

using expr::generate;

constexpr int kSumDigits = 18;

template <class T>
Column shifted_as(Column values, const Column& base, T sign) {
  values.values = generate<T>(values.size(), [sign, from = values.as<T>(), by = base.as<T>()](size_t row) {
    return from[row] + by[row] * sign;
  });
  return values.nulls.empty() ? values : expr::with_nulls(values, values.nulls);
}

Column null_where(Column values, auto is_null) {
  const Bytes nulls = generate<uint8_t>(values.size(), is_null);
  return nulls.view().contains('\1') ? expr::with_nulls(std::move(values), nulls) : values;
}

}  // namespace

std::optional<Type> type_of(Statistic statistic, Type column) {
  switch (statistic) {
    using enum Statistic;
    case kCount:
      return expr::kInteger;
    case kMin:
    case kMax:
      if (column.layout() == Layout::kString || column == expr::kInterval || column.id == TypeId::kUuid)
        break;
      return column;
    case kSum:
      if (expr::is_fixed(column) && column.layout() != Layout::kInt128)
        return Type{TypeId::kNumeric, kSumDigits, column.scale};
      [[fallthrough]];
    case kSumRest:
      if (!expr::is_float(column)) break;
      return expr::kDouble;
    default:
      return column;
  }
  return std::nullopt;
}

size_t SummaryIndex::memory_bytes() const {
  size_t bytes = types.size() * sizeof(Type);
  for (const SummaryChunk& chunk : chunks) {
    bytes += sizeof(chunk) + chunk.ends.size() * sizeof(uint32_t);
    for (const SummaryChunk::OfColumn& column : chunk.columns)
      bytes += sizeof(column) + column.varies.size() + column.statistics.size() * sizeof(Location);
  }
  return bytes;
}

std::optional<Statistic> base_of(Statistic statistic, Type column, bool is_time) {
  using enum Statistic;
  if (column.layout() != Layout::kInt32 && column.layout() != Layout::kInt64) return std::nullopt;
  if (is_time && statistic == kLast) return kFirst;
  return statistic == kFirst || statistic == kLast || statistic == kMax ? std::optional(kMin) : std::nullopt;
}

Column shifted(const Column& values, const Column& base, int sign) {
  return values.type.layout() == Layout::kInt32 ? shifted_as<uint32_t>(values, base, sign)
                                                : shifted_as<uint64_t>(values, base, sign);
}

Column scaled(const Column& doubles, double factor) {
  return {doubles.type,
          generate<double>(doubles.size(),
                           [factor, from = doubles.as<double>()](size_t row) { return from[row] * factor; }),
          doubles.nulls};
}

Column narrow_sums(std::span<const Int128> sums, Type type) {
  const auto narrow = [sums](size_t row) { return static_cast<int64_t>(sums[row]); };
  return null_where({type, generate<int64_t>(sums.size(), narrow)},
                    [sums, limit = expr::kPowersOfTen[kSumDigits]](size_t row) {
                      return sums[row] >= limit || sums[row] <= -limit;
                    });
}

Column statistic_of_repeats(Statistic statistic, const Column& values,
                            const std::function<Column()>& counts) {
  using enum Statistic;
  if (statistic != kCount && statistic != kSum && statistic != kSumRest) return values;
  const Column repeats = counts();
  const auto times = repeats.as<int32_t>();
  if (statistic == kCount)
    return values.nulls.empty() ? repeats
                                : Column{repeats.type, expr::with_nulls(repeats, values.nulls).values};
  if (expr::is_fixed(values.type)) {
    const Bytes sums = expr::with_fixed_slot(values.type, [&]<class T>(T) {
      return generate<Int128>(times.size(), [times, each = values.as<T>()](size_t row) {
        return Int128{each[row]} * times[row];
      });
    });
    return narrow_sums(sums.as<Int128>(), type_of(kSum, values.type).value());
  }
  const auto each = values.as<double>();
  const auto part = [=](size_t row) {
    const double rounded = each[row] * times[row];
    return statistic == kSum ? rounded : std::fma(each[row], times[row], -rounded);
  };
  return null_where({expr::kDouble, generate<double>(times.size(), part)},
                    [=](size_t row) { return !std::isfinite(each[row] * times[row] * kRestScaleMax); });
}

}  // namespace millrace::lsm
