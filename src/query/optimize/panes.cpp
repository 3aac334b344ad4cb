// An aggregate over HOP would see each row once for every window that holds it. Where the states allow, this
// aggregates each pane first, and spreads the panes over the windows instead.
#include <numeric>

#include "query/optimize/optimize.h"

namespace millrace::query {
namespace {

using Kind = expr::State::Kind;

// A time within the pane that a row of `width` columns is in, once it has passed what this adds to `ops`.
Expr time_of_pane(uint32_t width, Hop hop, std::vector<Op>& ops) {
  if (hop.spec.is_even()) {
    const Interval pane{std::gcd(hop.spec.size.count(), hop.spec.slide.count()), 0, 0};
    const Expr origin = expr::constant(expr::kTimestamp, (hop.spec.offset + hop.spec.lag()).count());
    return expr::call("date_bin", {expr::constant(expr::kInterval, pane), hop.time, origin});
  }
  hop.spec.size = hop.spec.slide;
  const uint32_t closed_edge = hop.spec.is_closed_right ? width + 1 : width;
  ops.emplace_back(std::move(hop));
  return expr::column(closed_edge, expr::kTimestamp);
}

// The operators that replace `hop`, `filter` and `aggregate`. The hop's input has `width` columns.
std::optional<std::vector<Op>> by_panes(uint32_t width, const Hop& hop, const Filter* filter,
                                        const Aggregate& aggregate) {
  if (hop.spec.size <= hop.spec.slide || (filter && !uses_only(filter->condition, width, UINT32_MAX)))
    return std::nullopt;
  std::vector<Op> ops;
  Aggregate panes{{time_of_pane(width, hop, ops)}, aggregate.states};
  for (const Expr& key : aggregate.keys) {
    if (uses_only(key, 0, width)) panes.keys.push_back(key);
  }
  const auto to_new_edges = static_cast<int64_t>(panes.keys.size() + panes.states.size()) - width;

  Aggregate windows;
  Project results;
  uint32_t column = 1;
  for (const Expr& key : aggregate.keys) {
    const bool on_rows = uses_only(key, 0, width);
    if (!on_rows && !uses_only(key, width, UINT32_MAX)) return std::nullopt;
    windows.keys.push_back(on_rows ? expr::column(column++, key.type) : shift_columns(key, to_new_edges));
    results.values.push_back(expr::column(results.values.size(), key.type));
  }
  for (expr::State& state : panes.states) {
    bool on_rows = true;
    for_each_expr(state, [&](const Expr& value) { on_rows &= uses_only(value, 0, width); });
    const std::optional<Kind> kind = combining_kind(state);
    if (!on_rows || !kind) return std::nullopt;
    windows.states.push_back({*kind, {expr::column(column++, state.type())}});
    results.values.push_back(
        expr::assign(expr::column(results.values.size(), windows.states.back().type()), state.type()));
  }

  ops.insert(ops.end(), {std::move(panes), Hop{expr::column(0, expr::kTimestamp), hop.spec}});
  if (filter) ops.emplace_back(Filter{shift_columns(filter->condition, to_new_edges)});
  ops.insert(ops.end(), {std::move(windows), std::move(results)});
  return ops;
}

}  // namespace

std::optional<Kind> combining_kind(const expr::State& state) {
  if (state.distinct) return std::nullopt;
  if (state.kind == Kind::kMin || state.kind == Kind::kMax) return state.kind;
  const bool exact = state.type().layout() == Layout::kInt64 || state.type().id == TypeId::kNumeric;
  return state.kind == Kind::kCount || (state.kind == Kind::kSum && exact) ? std::optional(Kind::kSum)
                                                                           : std::nullopt;
}

void aggregate_panes_first(Plan& plan) {
  std::vector<Type> types = types_of(plan.source_columns);
  for (auto op = plan.ops.begin(); op != plan.ops.end(); types = types_after(*op++, std::move(types))) {
    const auto* hop = std::get_if<Hop>(&*op);
    if (!hop || op + 1 == plan.ops.end()) continue;
    const auto* filter = std::get_if<Filter>(&op[1]);
    const auto last = op + (filter ? 2 : 1);
    const auto* aggregate = last == plan.ops.end() ? nullptr : std::get_if<Aggregate>(&*last);
    const auto replacement = aggregate ? by_panes(types.size(), *hop, filter, *aggregate) : std::nullopt;
    if (!replacement) continue;
    plan.ops.insert(plan.ops.erase(op, last + 1), replacement->begin(), replacement->end());
    return;
  }
}

}  // namespace millrace::query
