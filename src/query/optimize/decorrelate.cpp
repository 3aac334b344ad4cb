// Turns the usual correlated subqueries into joins, so that they run once and not once for each outer value.
#include "expr/accumulator.h"
#include "expr/rewrite.h"
#include "query/optimize/optimize.h"

namespace millrace::query {
namespace {

// A term over the subquery's columns, over the join's instead.
Expr on_join(const Join& join, uint32_t width, const Expr& term) {
  Expr moved = shift_columns(term, width);
  for (const auto& [parameter, value] : join.correlations) moved = substitute(moved, parameter, value);
  return moved;
}

// A subquery cut at its last filter.
struct Cut {
  Plan rows;                     // Up to and including the filter.
  std::vector<Expr> correlated;  // Its correlated terms.
  std::vector<Op> after;
};

std::optional<Cut> cut_at_last_filter(const Join& join) {
  const Plan& whole = *join.right;
  const auto last = std::ranges::find_if(whole.ops.rbegin(), whole.ops.rend(),
                                         [](const Op& op) { return std::holds_alternative<Filter>(op); });
  if (last == whole.ops.rend()) return std::nullopt;
  Cut cut{Plan(whole.source, whole.source_columns), {}, {last.base(), whole.ops.end()}};
  cut.rows.scalars = whole.scalars;
  for (auto op = whole.ops.begin(); op != last.base() - 1; ++op) cut.rows.add(*op);
  if (is_correlated(join, cut.rows)) return std::nullopt;
  // If it comes to running on demand, other keys' rows should be gone before any term can fail on them.
  std::vector<Expr> safe;
  std::vector<Expr> fallible;
  for (Expr& term : expr::conjuncts(std::get<Filter>(*last).condition)) {
    if (is_correlated(join, term)) cut.correlated.push_back(term);
    (expr::can_fail(term) ? fallible : safe).push_back(std::move(term));
  }
  std::ranges::move(fallible, std::back_inserter(safe));
  cut.rows.add(Filter{expr::conjunction(std::move(safe))});
  return cut;
}

// Groups the cut's rows by the inner sides of its equalities, and joins them on the outer sides.
std::optional<Join> join_on_groups(const Join& join, uint32_t width, Cut cut,
                                   std::vector<expr::State> states) {
  Join grouped{.correlations = join.correlations, .timing = Join::Timing::kFirstIfAble, .guard = join.guard};
  Aggregate aggregate{.states = std::move(states)};
  for (const Expr& term : cut.correlated) {
    const std::optional<std::pair<Expr, Expr>> sides = as_equality(join, term);
    if (!sides) return std::nullopt;
    Expr outer = guarded(join.guard, on_join(join, width, sides->second));
    Expr inner = expr::column(width + aggregate.keys.size(), sides->first.type);
    if (!aggregate.keys.empty() && expr::can_fail(outer)) {  // The keys before it guard it.
      grouped.condition = expr::conjunction({grouped.condition, expr::call("=", {outer, inner})});
    } else {
      grouped.left_keys.push_back(std::move(outer));
      grouped.right_keys.push_back(std::move(inner));
    }
    aggregate.keys.push_back(sides->first);
  }
  if (aggregate.keys.empty()) return std::nullopt;
  cut.rows.add(std::move(aggregate));
  grouped.right_types = cut.rows.types;
  grouped.right = std::move(cut.rows);
  Plan whole = uncorrelated_right(grouped);
  if (is_correlated(join, whole)) return std::nullopt;
  return grouped;
}

// With other conditions beside its equalities, the rows cannot be grouped. If they are few, they can still go
// to wherever the outer ones are. Otherwise the outer values go to them: see for_many_values().
std::optional<Join> join_on_rows(const Join& join, uint32_t width, const Cut& cut) {
  const auto is_key = [&](const Expr& term) { return !expr::can_fail(term) && as_equality(join, term); };
  const auto may_fail = [](const Expr& term) { return expr::can_fail(term); };
  if (is_large(cut.rows) || std::ranges::none_of(cut.correlated, is_key)) return std::nullopt;
  std::vector<Expr> terms;
  terms.reserve(cut.correlated.size());
  for (const Expr& term : cut.correlated) terms.push_back(on_join(join, width, term));
  if (std::ranges::any_of(terms, may_fail)) terms.insert(terms.begin(), join.guard);
  return Join{.right = cut.rows,
              .right_types = cut.rows.types,
              .condition = expr::conjunction(std::move(terms)),
              .correlations = join.correlations,
              .timing = Join::Timing::kFirstIfAble,
              .guard = join.guard};
}

bool add_aggregate_subquery(Plan& plan, const Join& join, const Cut& cut) {
  const auto* aggregate = cut.after.size() == 2 ? std::get_if<Aggregate>(&cut.after[0]) : nullptr;
  const auto* project = aggregate ? std::get_if<Project>(&cut.after[1]) : nullptr;
  if (!project || !aggregate->keys.empty() || !cut.rows.scalars.empty()) return false;
  const uint32_t width = plan.width();
  std::optional<Join> grouped = join_on_groups(join, width, cut, aggregate->states);
  if (!grouped) return false;
  grouped->kind = Join::Kind::kLeft;
  const uint32_t first_state = width + cut.correlated.size();
  Project extended{plan.columns()};
  plan.add(std::move(*grouped));

  Expr value = expr::rewrite(project->values.front(), [&](const Expr& node) -> std::optional<Expr> {
    if (!node.is_column()) return std::nullopt;
    const Expr state = plan.column(first_state + node.index);
    return expr::assign(expr::call("coalesce", {state, empty_state(aggregate->states[node.index])}),
                        node.type);
  });
  for (const auto& [parameter, outer] : join.correlations) value = substitute(value, parameter, outer);
  extended.values.push_back(guarded(join.guard, std::move(value)));
  plan.add(std::move(extended));
  return true;
}

bool add_exists(Plan& plan, const Join& join, const Cut& cut) {
  if (join.condition != expr::boolean(true) || cut.after.size() != 1 || !cut.rows.scalars.empty())
    return false;
  std::optional<Join> grouped = join_on_groups(join, plan.width(), cut, {});
  if (!grouped) grouped = join_on_rows(join, plan.width(), cut);
  if (!grouped) return false;
  grouped->kind = Join::Kind::kExists;
  plan.add(std::move(*grouped));
  return true;
}

}  // namespace

bool is_correlated(const Join& join, const Expr& value) {
  bool found = false;
  expr::for_each_node(value, [&](const Expr& node) {
    found |= node.kind == Expr::Kind::kParameter &&
             std::ranges::count(join.correlations, node.index, &Join::Correlation::parameter) > 0;
  });
  return found;
}

bool is_correlated(const Join& join, Plan& plan) {
  bool found = false;
  for_each_expr(plan, [&](const Expr& value) { found |= is_correlated(join, value); });
  return found;
}

std::optional<std::pair<Expr, Expr>> as_equality(const Join& join, const Expr& term) {
  if (!term.is_call("=") || term.args[0].type != term.args[1].type) return std::nullopt;
  for (const size_t inner : {0, 1}) {
    const Expr& outer = term.args[1 - inner];
    if (!is_correlated(join, term.args[inner]) && expr::columns_used(outer).empty()) {
      return std::pair(term.args[inner], outer);
    }
  }
  return std::nullopt;
}

Expr empty_state(expr::State state) {
  // Its inputs make no difference then, and may have parameters, which cannot be compiled.
  for_each_expr(state, [](Expr& value) {
    if (!value.is_constant()) value = expr::null(value.type);
  });
  expr::Accumulator none(state);
  none.grow(1);
  return expr::constant(none.finish());
}

bool add_decorrelated(Plan& plan, const Join& join) {
  if (join.correlations.empty()) return false;
  const std::optional<Cut> cut = cut_at_last_filter(join);
  if (!cut) return false;
  if (join.kind == Join::Kind::kExists) return add_exists(plan, join, *cut);
  return join.kind == Join::Kind::kSingle && add_aggregate_subquery(plan, join, *cut);
}

Plan uncorrelated_right(const Join& join) {
  Plan right = *join.right;
  for (Op& op : right.ops) {
    auto* filter = std::get_if<Filter>(&op);
    if (!filter || !is_correlated(join, filter->condition)) continue;
    std::vector<Expr> terms = expr::conjuncts(filter->condition);
    std::erase_if(terms, [&](const Expr& term) { return is_correlated(join, term); });
    filter->condition = expr::conjunction(std::move(terms));
  }
  return right;
}

}  // namespace millrace::query
