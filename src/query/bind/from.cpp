// FROM clauses: scopes and joins.
#include "column/dropped.h"
#include "expr/rewrite.h"
#include "query/bind/as_of.h"
#include "query/bind/previous.h"
#include "query/bind/view_joins.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using Kind = Join::Kind;

void shift(Scope& scope, uint32_t distance) {
  for (Scope::Name& name : scope.names) name.value = shift_columns(name.value, distance);
  for (Expr& value : scope.record_order) value = shift_columns(value, distance);
}

catalog::QualifiedName table_before_last(Nodes fields) {
  const std::vector<std::string> parts = strings_of(fields.first(fields.size() - 1));
  return {parts.size() > 1 ? parts[parts.size() - 2] : "", parts.empty() ? "" : parts.back()};
}

Scope side_by_side(Scope left, const Scope& right) {
  for (const Scope::Name& name : right.names) {
    // Tables of two schemas may have one name.
    const auto clashes = [&](const Scope::Name& other) {
      return other.table == name.table &&
             (other.schema == name.schema || other.schema.empty() || name.schema.empty());
    };
    if (!name.table.empty() && std::ranges::any_of(left.names, clashes)) {
      throw Error(code::kDuplicateAlias, "table name \"{}\" specified more than once", name.table);
    }
  }
  left.names.insert(left.names.end(), right.names.begin(), right.names.end());
  if (!right.record_order.empty())
    left.record_order = left.record_order.empty() ? right.record_order : std::vector<Expr>();
  return left;
}

std::vector<std::string> using_columns(const PgQuery__JoinExpr& join, const Scope& left, const Scope& right) {
  if (!join.is_natural) return strings_of(MILLRACE_LIST(join, using_clause));
  std::vector<std::string> shared;
  for (const Scope::Name& name : left.names) {
    const Scope::Name* other = name.needs_table || name.is_hidden ? nullptr : right.find("", name.column);
    if (other && !other->is_hidden) shared.push_back(name.column);
  }
  return shared;
}

Kind kind_of(const PgQuery__JoinExpr* join) {
  if (!join || join->jointype == PG_QUERY__JOIN_TYPE__JOIN_INNER) return Kind::kInner;
  if (join->jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL) return Kind::kFull;
  return join->jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT ? Kind::kLeft : Kind::kRight;
}

bool is_lateral(const Node& item) {
  return is(&item, PG_QUERY__NODE__NODE_RANGE_FUNCTION) ||
         (is(&item, PG_QUERY__NODE__NODE_RANGE_SUBSELECT) && item.range_subselect->lateral);
}

// The one operator that does the work of a join, if its right side only unnests a value of the left.
std::optional<Unnest> as_unnest(const Join& join, const Plan& right) {
  const auto* values = std::get_if<Values>(&right.source);
  if (join.correlations.empty() || !values || values->rows.size() != 1 || !right.source_columns.empty() ||
      !right.scalars.empty() || right.ops.size() != 1 || !std::holds_alternative<Unnest>(right.ops[0]) ||
      (join.kind == Kind::kLeft && join.condition != expr::boolean(true)))
    return std::nullopt;
  Unnest unnest = std::get<Unnest>(right.ops[0]);
  for (const auto& [parameter, value] : join.correlations)
    unnest.container = substitute(unnest.container, parameter, value);
  unnest.keeps_empty = join.kind == Kind::kLeft;
  return unnest;
}

std::vector<const Node*> terms_of(const Node* condition) {
  if (!condition) return {};
  if (!is(condition, PG_QUERY__NODE__NODE_BOOL_EXPR) ||
      condition->bool_expr->boolop != PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR)
    return {condition};
  std::vector<const Node*> terms;
  for (const Node* arg : MILLRACE_LIST(*condition->bool_expr, args))
    std::ranges::copy(terms_of(arg), std::back_inserter(terms));
  return terms;
}

// Whether it is made of just the scope's columns, constants, casts, operators and calls.
bool is_computed_from(const Scope& scope, const Node* node) {
  const auto holds = [&](const Node* part) { return is_computed_from(scope, part); };
  if (!node) return true;
  switch (node->node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return true;
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return holds(node->type_cast->arg);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return holds(node->a_expr->lexpr) && holds(node->a_expr->rexpr);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return std::ranges::all_of(MILLRACE_LIST(*node->func_call, args), holds);
    default:
      const Scope::Name* name = scope.find(*node);
      return name != nullptr && !name->is_hidden;  // A later item could hide it.
  }
}

// The grammar takes the ASOF of `a ASOF JOIN b` for an alias, and the join would then match every row.
bool ends_in_asof(const Node& item) {
  const PgQuery__Alias* alias = nullptr;
  if (is(&item, PG_QUERY__NODE__NODE_JOIN_EXPR)) {
    const PgQuery__JoinExpr& join = *item.join_expr;
    return !join.quals && join.n_using_clause == 0 && ends_in_asof(*join.rarg);
  }
  if (is(&item, PG_QUERY__NODE__NODE_RANGE_VAR)) alias = item.range_var->alias;
  if (is(&item, PG_QUERY__NODE__NODE_RANGE_FUNCTION)) alias = item.range_function->alias;
  if (is(&item, PG_QUERY__NODE__NODE_RANGE_SUBSELECT)) alias = item.range_subselect->alias;
  return alias != nullptr && alias->aliasname == std::string_view("asof");
}

class FromBinder {
 public:
  // If it `is_for_change`, the plan may be run again on just some records. See recheck.h.
  explicit FromBinder(Level& level, const Node* where = nullptr, bool is_for_change = false)
      : level_(level), where_(where), is_for_change_(is_for_change) {}

  // `before` has the columns of the items to its left, which a lateral item sees.
  Relation item(const Node& node, const Scope& before = {}) {
    level_.scope = is_lateral(node) ? before : Scope();
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_RANGE_VAR:
        return bind_table(level_, *node.range_var);
      case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
        return bind_table_function(level_, *node.range_function);
      case PG_QUERY__NODE__NODE_RANGE_SUBSELECT: {
        Query query =
            bind_select(level_.binder, &level_, *node.range_subselect->subquery->select_stmt).close();
        return name_relation(level_.binder, std::move(query), "", node.range_subselect->alias);
      }
      case PG_QUERY__NODE__NODE_JOIN_EXPR:
        refuse_if(node.join_expr->alias || node.join_expr->join_using_alias, "an alias for a join");
        if (ends_in_asof(*node.join_expr->larg) && !level_.binder.environment.catalog_outside_view)
          throw asof_join();
        return join(item(*node.join_expr->larg, before), *node.join_expr->rarg, node.join_expr, before);
      default:
        unsupported(describe(node));
    }
  }

  // `how` is null for a comma.
  Relation join(Relation left, const Node& right_item, const PgQuery__JoinExpr* how,
                const Scope& before = {}) {
    Join join{.kind = kind_of(how)};
    Relation right = right_side(right_item, left.scope, before, join.correlations);
    if (!join.correlations.empty()) join.timing = Join::Timing::kOnDemand;
    if (!join.correlations.empty() && join.keeps_unmatched_right()) {
      throw Error(code::kInvalidColumnReference, "a LATERAL reference needs an INNER or LEFT join");
    }

    // The condition can be bound only once, so a lookup's sides stay as they are even if it turns out not to
    // be one. Otherwise the side that streams past the other should be the large one.
    const bool swapped =
        !right.lookup && join.correlations.empty() && is_large(right.plan) && !is_large(left.plan);
    Relation& streamed = swapped ? right : left;
    Relation& held = swapped ? left : right;
    shift(held.scope, streamed.plan.width());

    level_.scope = side_by_side(left.scope, right.scope);
    if (how) join.condition = how->quals ? on(*how->quals, join.kind) : merge(*how, left.scope, right.scope);
    const Expr afterwards = take_subquery_terms(join);
    if (swapped && join.kind == Kind::kLeft) {
      join.kind = Kind::kRight;
    } else if (swapped && join.kind == Kind::kRight) {
      join.kind = Kind::kLeft;
    }
    const bool looks_up = (right.lookup || right.previous) &&
                          look_up(left.plan, right, join, how ? join.condition : known_part_of_where(),
                                  afterwards != expr::boolean(true));
    if (!looks_up && level_.binder.defines_materialized_view)
      advise_on_join(*level_.binder.environment.whole_catalog(), left, right, kind_of(how));
    if (looks_up) {
      std::ranges::move(right.plan.scalars, std::back_inserter(left.plan.scalars));
    } else if (std::optional<Unnest> unnest = as_unnest(join, held.plan)) {
      streamed.plan.add(std::move(*unnest));
      if (join.condition != expr::boolean(true)) streamed.plan.add(Filter{join.condition});
    } else {
      join.right_types = held.plan.types;
      join.right = std::move(held.plan);
      streamed.plan.add(std::move(join));
    }
    if (afterwards != expr::boolean(true)) add_filter(level_, streamed.plan, afterwards);
    return {std::move(streamed.plan), std::exchange(level_.scope, {})};
  }

 private:
  bool look_up(Plan& left, Relation& right, Join& join, const Expr& condition, bool has_subqueries) {
    if (right.previous) {
      if (!is_for_change_ && join_to_previous(level_, left, right, join, condition, has_subqueries))
        return true;
      correlate_keys(level_.binder, right, join, left.width(), condition);
      return false;
    }
    if (!join.correlations.empty() && !right.plan.scalars.empty()) return false;
    Lookup lookup = *right.lookup;
    for (const auto& [parameter, value] : join.correlations)
      lookup.time = substitute(lookup.time, parameter, value);
    return join_by_lookup(level_, left, std::move(lookup), join.kind, condition, has_subqueries);
  }

  // The terms that can be tested on the items so far. One that may fail is left out if its guard could be.
  Expr known_part_of_where() {
    std::vector<Expr> terms;
    bool has_all = true;
    for (const Node* node : terms_of(where_)) {
      std::optional<Expr> term;
      if (is_computed_from(level_.scope, node)) term = bind_condition(level_, *node, {"WHERE"});
      has_all &= term.has_value();
      if (term && (has_all || !expr::can_fail(*term))) terms.push_back(std::move(*term));
    }
    return expr::conjunction(std::move(terms));
  }

  // The left side's columns are parameters there, however deep in joins of its own they are named.
  Relation right_side(const Node& node, Scope left, const Scope& before,
                      std::vector<Join::Correlation>& used) {
    if (!is_lateral(node) && !is(&node, PG_QUERY__NODE__NODE_JOIN_EXPR)) return item(node);
    const uint32_t first = level_.binder.next_internal_parameter;
    std::vector<Expr> values;
    for (Scope::Name& name : left.names) {
      const Expr parameter = expr::parameter(level_.binder.next_internal_parameter++, name.value.type);
      values.push_back(std::exchange(name.value, parameter));
    }
    Relation right = item(node, side_by_side(before, left));
    for_each_expr(right.plan, [&](const Expr& value) {
      expr::for_each_node(value, [&](const Expr& part) {
        if (part.kind != Expr::Kind::kParameter || part.index < first || part.index >= first + values.size())
          return;
        if (std::ranges::count(used, part.index, &Join::Correlation::parameter) == 0)
          used.push_back({part.index, values[part.index - first]});
      });
    });
    return right;
  }

  Expr on(const Node& condition, Kind kind) {
    const size_t subqueries = level_.subqueries.size();
    Expr bound = bind_condition(level_, condition, {"JOIN conditions"});
    refuse_if(kind != Kind::kInner && level_.subqueries.size() > subqueries,
              "a correlated subquery, EXISTS or IN (subquery) in an outer join's condition");
    return bound;
  }

  static Expr take_subquery_terms(Join& join) {
    std::vector<Expr> plain;
    std::vector<Expr> taken;
    for (Expr& term : expr::conjuncts(join.condition)) {
      const bool is_guarded = !taken.empty() && expr::can_fail(term);
      (uses_only(term, 0, Level::kFirstState) && !is_guarded ? plain : taken).push_back(std::move(term));
    }
    join.condition = expr::conjunction(std::move(plain));
    return expr::conjunction(std::move(taken));
  }

  // USING and NATURAL: puts the merged columns first in the level's scope, and returns the condition.
  Expr merge(const PgQuery__JoinExpr& how, const Scope& left, const Scope& right) {
    std::vector<Expr> equalities;
    std::vector<Scope::Name> merged;
    for (const std::string& column : using_columns(how, left, right)) {
      const Scope::Name* a = left.find("", column);
      const Scope::Name* b = right.find("", column);
      if (!a || !b)
        throw Error(code::kUndefinedColumn, "column \"{}\" of the USING clause is not in both tables",
                    column);
      equalities.push_back(level_.call("=", {a->value, b->value}));
      const Expr either = level_.call("coalesce", {a->value, b->value});
      const Expr& kept = kind_of(&how) == Kind::kRight ? b->value : a->value;
      level_.binder.note_copy(node_count(either));
      merged.push_back(
          {"", column,
           kind_of(&how) == Kind::kFull ? either : expr::assign(kept, either.type, level_.context())});
      if (a->modifier == b->modifier && a->value.type == b->value.type) merged.back().modifier = a->modifier;
      for (Scope::Name& name : level_.scope.names) name.needs_table |= name.column == column;
    }
    level_.scope.names.insert(level_.scope.names.begin(), merged.begin(), merged.end());
    return expr::conjunction(std::move(equalities));
  }

  Level& level_;
  const Node* where_;
  bool is_for_change_;
};

Relation join_all(Level& level, Relation first, Nodes items, const Node* where, bool is_for_change) {
  constexpr size_t kItemsMax = 256;
  if (items.size() >= kItemsMax) throw Error(code::kTooComplex, "FROM can have at most {} items", kItemsMax);
  FromBinder binder(level, level.binder.defines_materialized_view ? nullptr : where, is_for_change);
  for (const Node* item : items) first = binder.join(std::move(first), *item, nullptr);
  return first;
}

}  // namespace

const Scope::Name* Scope::find(const catalog::QualifiedName& table, std::string_view column) const {
  if (is_dropped(column)) return nullptr;
  for (const bool is_hidden : {false, true}) {
    const Name* found = nullptr;
    for (const Name& name : names) {
      if (name.is_hidden != is_hidden || name.column != column) continue;
      if (table.name.empty() ? name.needs_table : !name.is_of(table)) continue;
      if (found) throw Error(code::kAmbiguousColumn, "column reference \"{}\" is ambiguous", column);
      found = &name;
    }
    if (!found) continue;
    found->note_use();
    return found;
  }
  return nullptr;
}

const Scope::Name* Scope::find(const Node& node) const {
  if (!is(&node, PG_QUERY__NODE__NODE_COLUMN_REF)) return nullptr;
  const Nodes fields = MILLRACE_LIST(*node.column_ref, fields);
  if (is(fields.back(), PG_QUERY__NODE__NODE_A_STAR)) return nullptr;
  return find(table_before_last(fields), fields.back()->string->sval);
}

bool Scope::has_table(const catalog::QualifiedName& table) const {
  constexpr std::string_view kAmbiguousAlias = "42P09";
  const Name* found = nullptr;
  for (const Name& name : names) {
    if (!name.is_of(table)) continue;
    if (found && found->schema != name.schema)
      throw Error(kAmbiguousAlias, "table reference \"{}\" is ambiguous", table.name);
    found = &name;
  }
  return found != nullptr;
}

catalog::QualifiedName qualifier_of(const Environment& environment, Nodes fields) {
  catalog::QualifiedName table = table_before_last(fields);
  // A view from before schemas may have anything there.
  if (!environment.catalog->has_schemas()) table.schema.clear();
  return table;
}

Relation bind_from(Level& level, Nodes items, const Node* where) {
  if (items.empty()) return {Plan(Values{{{}}}, {})};
  return join_all(level, FromBinder(level).item(*items.front()), items.subspan(1), where, false);
}

Relation join_items(Level& level, Relation first, Nodes items, const Node* where) {
  return join_all(level, std::move(first), items, where, true);
}

void rename_columns(std::vector<std::string>& columns, Nodes aliases) {
  if (aliases.size() > columns.size()) {
    throw Error(code::kInvalidColumnReference, "{} column names are given for {} columns", aliases.size(),
                columns.size());
  }
  std::ranges::copy(strings_of(aliases), columns.begin());
}

Relation name_relation(Binder& binder, Plan plan, std::string table, std::vector<std::string> columns,
                       const PgQuery__Alias* alias) {
  std::vector<std::string> shown = columns;
  std::erase_if(shown, [](const std::string& column) { return is_dropped(column); });
  if (alias) {
    table = alias->aliasname;
    binder.interval_ends.note_aliases(strings_of(MILLRACE_LIST(*alias, colnames)), shown);
    rename_columns(shown, MILLRACE_LIST(*alias, colnames));
  }
  // A dropped column keeps its place here too, so that the names go by the table's positions.
  Scope scope;
  for (uint32_t i = 0, next = 0; i < columns.size(); ++i) {
    const bool is_gone = is_dropped(columns[i]);
    scope.names.push_back({table, std::move(is_gone ? columns[i] : shown[next++]), plan.column(i)});
    scope.names.back().is_hidden = is_gone;
  }
  return {std::move(plan), std::move(scope)};
}

Relation name_relation(Binder& binder, Query query, std::string table, const PgQuery__Alias* alias) {
  Relation rows =
      name_relation(binder, std::move(query.plan), std::move(table), std::move(query.names), alias);
  for (size_t i = 0; i < query.modifiers.size(); ++i) rows.scope.names[i].modifier = query.modifiers[i];
  return rows;
}

}  // namespace millrace::query
