#include "window/definition/storage_bounds.h"

#include "column/builder.h"
#include "column/kernels.h"

namespace millrace::window {

using Relation = expr::Bound::Relation;

bool limits_below(Relation relation) {
  return relation != Relation::kLess && relation != Relation::kLessOrEqual;
}

bool limits_above(Relation relation) {
  return relation != Relation::kGreater && relation != Relation::kGreaterOrEqual;
}

Column column_of(std::span<const expr::Expr> constants) {
  ColumnBuilder values(constants.front().type);
  for (const expr::Expr& constant : constants) values.append(expr::repeat(constant), 0, 1);
  return values.view();
}

lsm::Bound storage_bound(const expr::Bound& bound) {
  return storage_bound_on(bound.column, bound.relation, column_of(bound.values));
}

lsm::Bound storage_bound_on(uint32_t column, Relation relation, const Column& compared) {
  const Batch values{{compared}, compared.size()};
  const Rows order = sorted_rows(values, std::array{SortKey{0}});
  lsm::Bound hint{.column = column};
  if (limits_below(relation)) hint.low = values.columns[0].take(std::span(order).first(1));
  if (limits_above(relation)) hint.high = values.columns[0].take(std::span(order).last(1));
  if (order.size() > 1) hint.among = values.columns[0].take(order);
  return hint;
}

std::vector<lsm::Bound> storage_bounds(std::span<const expr::Expr> terms) {
  std::vector<lsm::Bound> hints;
  for (const expr::Expr& term : terms) {
    const std::optional<expr::Bound> bound = expr::as_bound(term);
    if (bound && !bound->values.empty()) hints.push_back(storage_bound(*bound));
  }
  return hints;
}

}  // namespace millrace::window
