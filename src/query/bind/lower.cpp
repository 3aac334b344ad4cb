// Subqueries, and the operators that compute stand-in columns.
#include "expr/rewrite.h"
#include "query/bind/as_of.h"
#include "query/bind/level.h"
#include "query/optimize/optimize.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using Kind = Join::Kind;

// Conditions over the plan's columns, which all hold for the rows that reach a part of an expression.
using Guards = std::vector<Expr>;

Expr lower(Level& level, Plan& plan, const Expr& value, Guards& guards);

void keep_first(Plan& plan, int64_t rows) { plan.add(Limit{.count = expr::constant(expr::kBigint, rows)}); }

// Sets the keys or the condition of the join for `tested` ANY (subquery).
void add_comparison(Level& level, Plan& plan, const Level::Subquery& subquery, Join& join, Guards& guards) {
  std::vector<Expr> tested = subquery.tested;
  for (Expr& value : tested) value = guarded(join.guard, lower(level, plan, value, guards));
  std::vector<Expr> candidates;
  for (const Expr& column : join.right->columns()) candidates.push_back(shift_columns(column, plan.width()));
  join.right->add(Distinct{join.right->columns()});
  Expr test = compare_rows(level, subquery.comparison, std::move(tested), std::move(candidates));
  if (subquery.negated) test = level.call("not", {std::move(test)});
  if (join.kind == Kind::kAny && join.correlations.empty() && test.is_call("=") &&
      test.args[0].type == test.args[1].type && uses_only(test.args[0], 0, plan.width())) {
    join.kind = Kind::kIn;
    join.left_keys = {test.args[0]};
    join.right_keys = {test.args[1]};
  } else {
    join.condition = std::move(test);
  }
}

uint32_t add_subquery(Level& level, Plan& plan, const Level::Subquery& subquery, Guards& guards) {
  Join join{.kind = subquery.kind, .right = subquery.plan, .right_types = subquery.plan.types};
  if (join.kind != Kind::kInner) {
    join.timing = subquery.correlations.empty() ? Join::Timing::kFirstIfAble : Join::Timing::kOnDemand;
    join.guard = expr::conjunction(guards);
    level.binder.note_copy(node_count(join.guard));
  }
  for (const auto& [parameter, value] : subquery.correlations) {
    join.correlations.push_back({parameter, lower(level, plan, value)});
  }
  if (!subquery.tested.empty()) add_comparison(level, plan, subquery, join, guards);
  const uint32_t column = plan.width();
  const bool is_bare = subquery.tested.empty() && join.kind != Kind::kInner;
  if (add_subquery_as_lookup(plan, join) || add_decorrelated(plan, join)) return plan.width() - 1;
  if (is_bare) keep_first(*join.right, join.kind == Kind::kSingle ? 2 : 1);
  plan.add(std::move(join));
  return column;
}

// Adds one operator for all calls that have the same partition and order as `wanted`.
void add_window(Level& level, Plan& plan, const Window& wanted) {
  Op op = Window{wanted.partition, wanted.order};
  std::vector<Level::WindowUse*> uses;
  for (Level::WindowUse& use : level.windows) {
    if (use.window.partition != wanted.partition || use.window.order != wanted.order) continue;
    std::get<Window>(op).calls.push_back(use.window.calls.front());
    uses.push_back(&use);
  }
  for_each_expr(op, [&](Expr& value) { value = lower(level, plan, value); });
  for (uint32_t column = plan.width(); Level::WindowUse* use : uses) use->column = column++;
  plan.add(std::move(op));
}

Error ungrouped(const Level& level, const Expr& column) {
  const auto name = std::ranges::find(level.scope.names, column, &Scope::Name::value);
  return {code::kGrouping,
          "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
          name == level.scope.names.end() ? "?" : name->table + "." + name->column};
}

uint32_t real_column(Level& level, Plan& plan, const Expr& column, Guards& guards) {
  if (column.index >= Level::kFirstSubquery) {
    Level::Subquery& subquery = level.subqueries[column.index - Level::kFirstSubquery];
    const bool serves =
        subquery.column && std::ranges::mismatch(subquery.guards, guards).in1 == subquery.guards.end();
    if (!serves) {
      if (subquery.column) level.binder.note_copy(subquery.plan);
      subquery.column = add_subquery(level, plan, subquery, guards);
      if (subquery.kind != Kind::kInner) subquery.guards = guards;
    }
    return *subquery.column;
  }
  if (column.index >= Level::kFirstWindow) {
    const Level::WindowUse& use = level.windows[column.index - Level::kFirstWindow];
    if (!use.column) add_window(level, plan, use.window);
    return *use.column;
  }
  if (column.index >= Level::kFirstState) return level.group_keys->size() + column.index - Level::kFirstState;
  if (level.group_keys) throw ungrouped(level, column);
  return column.index;
}

// The condition under which a call goes on past this argument, if it may stop there.
std::optional<Expr> goes_on(const Expr& call, size_t position, const Expr& arg) {
  if (call.is_call("and")) return expr::call("is not false", {arg});
  if (call.is_call("coalesce")) return expr::call("is null", {arg});
  const bool is_when = call.is_call("case") && position % 2 == 0 && position + 1 < call.args.size();
  return is_when || call.is_call("or") ? std::optional(expr::call("is not true", {arg})) : std::nullopt;
}

bool guards_a_subquery(const Expr& value) {
  return (value.is_call("and") || value.is_call("or") || value.is_call("case") ||
          value.is_call("coalesce")) &&
         !uses_only(value, 0, Level::kFirstSubquery);
}

// Lowers each argument under the conditions that those before it set.
Expr lower_in_order(Level& level, Plan& plan, Expr call, Guards& guards) {
  const size_t outside = guards.size();
  for (size_t i = 0; i < call.args.size(); ++i) {
    Expr& arg = call.args[i];
    if (call.is_call("case") && i % 2 == 1) {
      Expr not_taken = std::exchange(guards.back(), expr::call("is true", {call.args[i - 1]}));
      arg = lower(level, plan, arg, guards);
      guards.back() = std::move(not_taken);
      continue;
    }
    arg = lower(level, plan, arg, guards);
    if (std::optional<Expr> condition = goes_on(call, i, arg)) guards.push_back(std::move(*condition));
  }
  guards.resize(outside);
  return call;
}

Expr lower(Level& level, Plan& plan, const Expr& value, Guards& guards) {
  return expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
    if (level.group_keys && !node.is_constant()) {
      const auto key = std::ranges::find(*level.group_keys, node);
      if (key != level.group_keys->end()) return expr::column(key - level.group_keys->begin(), node.type);
    }
    if (guards_a_subquery(node)) return lower_in_order(level, plan, node, guards);
    if (!node.is_column()) return std::nullopt;
    if (node.index >= Level::kFirstSetKey && node.index < Level::kFirstWindow)
      return lower(level, plan, level.set_keys[node.index - Level::kFirstSetKey].value, guards);
    return expr::column(real_column(level, plan, node, guards), node.type);
  });
}

// The column that stands for it.
Expr note_subquery(Level& level, Level::Subquery subquery, Type type) {
  level.subqueries.push_back(std::move(subquery));
  return expr::column(Level::kFirstSubquery + level.subqueries.size() - 1, type);
}

}  // namespace

Expr as_scalar_subquery(Level& level, Plan plan) {
  if (plan.width() != 1) throw Error(code::kSyntax, "subquery must return only one column");
  const Type type = plan.types.front();
  if (!level.captured.empty())
    return note_subquery(level, {Kind::kSingle, std::move(plan), std::exchange(level.captured, {})}, type);
  const Expr value = expr::parameter(level.binder.next_internal_parameter++, type);
  keep_first(plan, 2);
  level.scalars.push_back({value.index, std::move(plan)});
  return value;
}

Expr bind_subquery(Level& level, const PgQuery__SubLink& link, Clause clause) {
  refuse_if(link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK, "ARRAY(subquery)");
  Plan plan = bind_select(level.binder, &level, *link.subselect->select_stmt).close().plan;
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK)
    return as_scalar_subquery(level, std::move(plan));
  Level::Subquery subquery{Kind::kExists, std::move(plan), std::exchange(level.captured, {})};
  if (link.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    // x < ALL (q) is NOT (NOT (x < y) for ANY y in q).
    subquery.kind = Kind::kAny;
    subquery.tested = bind_row(level, *link.testexpr, clause);
    refuse_if(subquery.tested.empty(), "comparing a row without fields");
    subquery.comparison = link.n_oper_name > 0 ? builtin_name(MILLRACE_LIST(link, oper_name)) : "=";
    subquery.negated = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK;
  }
  const bool negated = subquery.negated;
  const Expr value = note_subquery(level, std::move(subquery), expr::kBoolean);
  return negated ? level.call("not", {value}) : value;
}

Expr lower(Level& level, Plan& plan, const Expr& value) {
  Guards none;
  return lower(level, plan, value, none);
}

// The terms need no guards: each is pushed down ahead of the subqueries of those after it.
void add_filter(Level& level, Plan& plan, const Expr& condition) {
  std::vector<Expr> terms = expr::conjuncts(condition);
  for (Expr& term : terms) {
    if (term.is_column() && term.index >= Level::kFirstSubquery) {
      // Here NULL is as good as false, which lets the join use keys.
      Kind& kind = level.subqueries[term.index - Level::kFirstSubquery].kind;
      if (kind == Kind::kAny) kind = Kind::kExists;
    }
    term = lower(level, plan, term);
  }
  plan.add(Filter{expr::conjunction(std::move(terms))});
}

void add_aggregate(Level& level, Plan& plan, std::vector<Expr> keys) {
  Op op = Aggregate{keys, level.states};
  for_each_expr(op, [&](Expr& value) { value = lower(level, plan, value); });
  plan.add(std::move(op));
  level.group_keys = std::move(keys);
}

void add_windows(Level& level, Plan& plan) {
  for (const Level::WindowUse& use : level.windows) {
    if (!use.column) add_window(level, plan, use.window);
  }
}

void add_scalars(Level& level, Plan& plan) {
  std::ranges::move(std::exchange(level.scalars, {}), std::back_inserter(plan.scalars));
}

}  // namespace millrace::query
