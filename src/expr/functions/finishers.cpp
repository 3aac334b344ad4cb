// What turns finished states into aggregates' results. The names have spaces so as not to collide with SQL's.
#include "expr/functions/calendar.h"
#include "expr/functions/define.h"
#include "expr/percentiles.h"
#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

std::optional<Decimal> variance(int64_t count, const Decimal& sum, const Decimal& squares, bool sample,
                                bool root) {
  if (count <= (sample ? 1 : 0)) return std::nullopt;
  const Decimal spread = Decimal{count} * squares - sum * sum;
  if (spread.sign() <= 0) return Decimal{};
  const Decimal result = spread / (Decimal{count} * Decimal{sample ? count - 1 : count});
  return root ? sqrt(result, result.scale) : result;
}

}  // namespace

void add_finishers(Registry& registry) {
  define(registry, "variance of", variance);
  // It has no signature, so that no statement can give it a bytea for a sketch.
  registry.add_generic("quantile of", [](const Expr& call) {
    return row_kernel(
        call, [](std::string_view sketch, double fraction) { return sketch_quantile(sketch, fraction); });
  });
  registry.add_generic("percentile of", [](const Expr& call) {
    return [type = call.type, place = call.args[1].as<int32_t>()](Operands operands, size_t) {
      return percentile_of(operands[0].column, place, type);
    };
  });
  define(registry, "months of", [](Interval value) { return value.months; });
  define(registry, "days of", [](Interval value) { return value.days; });
  define(registry, "micros of", [](Interval value) { return value.micros; });
  define(registry, "interval of",
         [](int64_t months, int64_t days, int64_t micros) { return checked_interval(months, days, micros); });
}

}  // namespace millrace::expr
