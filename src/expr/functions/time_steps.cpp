#include "expr/functions/time_steps.h"

namespace millrace::expr {

Kernel stepping(Kernel by_row, StepLength step_length) {
  // Within this, about 35 years, doubles hold offsets exactly, and a quotient is off by at most one.
  static constexpr int64_t kSpanMax = int64_t{1} << 50;
  static constexpr size_t kRowsMin = 64;
  return [by_row = std::move(by_row), step_length = std::move(step_length)](Operands operands, size_t rows) {
    const Column& column = operands[1].column;
    if (rows < kRowsMin || operands[1].constant || !column.nulls.empty()) return by_row(operands, rows);
    const std::span<const int64_t> times = column.as<int64_t>();
    const auto [first, last] = vectorized([times] {
      int64_t low = INT64_MAX;
      int64_t high = INT64_MIN;
      for (const int64_t time : times) {
        low = lesser(low, time);
        high = greater(high, time);
      }
      return std::pair{int64_t{low}, int64_t{high}};
    });
    const auto step =
        Int128{last} - first < kSpanMax ? step_length(timestamp(first), timestamp(last)) : std::nullopt;
    if (!step || *step <= 0 || *step > kSpanMax) return by_row(operands, rows);

    std::vector<Operand> earliest(operands.begin(), operands.end());
    earliest[1].column = repeat(constant(column.type, first));
    const int64_t base = by_row(earliest, 1).as<int64_t>()[0];
    const auto length = static_cast<double>(*step);
    return Column{column.type,
                  generate<int64_t>(rows, [=, from = times.data(), inverse = 1 / length](size_t row) {
                    const auto offset = static_cast<double>(from[row] - base);
                    const double near = __builtin_rint(offset * inverse) * length;
                    return base + static_cast<int64_t>(near > offset ? near - length : near);
                  })};
  };
}

}  // namespace millrace::expr
