#include "query/bind/as_of.h"

#include "expr/key_words.h"
#include "expr/rewrite.h"
#include "expr/types.h"
#include "query/exec/core/stage.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// The value that `term` requires of `key`, in the key's type, if it uses only the first `width` columns.
std::optional<Expr> required_value(const Expr& term, const Expr& key, uint32_t width) {
  if (!term.is_call("=")) return std::nullopt;
  for (const size_t side : {0, 1}) {
    const Expr& compared = term.args[side];
    const Expr& value = term.args[1 - side];
    if (!uses_only(value, 0, width)) continue;
    if (compared == key && value.type == key.type) return value;
    if (compared.is_call("cast") && compared.args[0] == key && expr::is_integer(key.type) &&
        expr::is_integer(value.type) && key.type.id < value.type.id)
      return expr::call("if " + key.type.name(), {value});
  }
  return std::nullopt;
}

// Takes the first term that requires a value of `key` out of `terms`.
std::optional<Expr> take_key(std::vector<Expr>& terms, const Expr& key, uint32_t width) {
  std::vector<Expr> guards;
  for (auto term = terms.begin(); term != terms.end(); ++term) {
    if (std::optional<Expr> value = required_value(*term, key, width)) {
      terms.erase(term);
      return guarded(expr::conjunction(std::move(guards)), std::move(*value));
    }
    if (uses_only(*term, 0, width)) guards.push_back(*term);
  }
  return std::nullopt;
}

Expr only_where(const Expr& condition, const Expr& value) {
  return expr::assign(expr::call("case", {condition, value}), value.type);
}

// Makes the columns from `first` on NULL where the condition does not hold.
void keep_only_where(Plan& plan, uint32_t first, const Expr& condition) {
  Project kept{plan.columns()};
  Project tested = kept;
  tested.values.push_back(condition);
  plan.add(std::move(tested));
  for (Expr& value : std::span(kept.values).subspan(first))
    value = only_where(plan.column(plan.width() - 1), value);
  plan.add(std::move(kept));
}

// Takes off the last operator if it makes windows that none of `values` uses. A record is then looked up
// once, and not for each of its windows.
std::optional<Hop> take_unused_windows(Plan& plan, std::span<const Expr> values) {
  if (plan.ops.empty() || !std::holds_alternative<Hop>(plan.ops.back())) return std::nullopt;
  const uint32_t width = plan.width() - 2;
  const auto uses_windows = [&](const Expr& value) {
    const std::set<uint32_t> used = expr::columns_used(value);
    return used.contains(width) || used.contains(width + 1);
  };
  if (std::ranges::any_of(values, uses_windows)) return std::nullopt;
  Hop hop = std::get<Hop>(std::move(plan.ops.back()));
  plan.ops.pop_back();
  plan.types.resize(width);
  return hop;
}

Sort latest_of_each_key(const partition::TableDef& dimension) {
  Sort latest{.distinct_keys = static_cast<uint32_t>(dimension.key.size() - 1)};
  for (const uint32_t column : dimension.key)
    latest.keys.push_back(
        {expr::column(column, dimension.schema[column].type), column == dimension.valid_from});
  return latest;
}

// If the plan's first two operators are those of rows_in_force().
std::optional<Lookup> lookup_at_start(const Plan& plan) {
  const auto* scan = std::get_if<TableScan>(&plan.source);
  const auto* begun = std::get_if<Filter>(&plan.ops.at(0));
  const auto* sort = std::get_if<Sort>(&plan.ops.at(1));
  if (!scan || !scan->table->valid_from || scan->aside || !begun || !sort) return std::nullopt;
  const Sort latest = latest_of_each_key(*scan->table);
  const Expr& test = begun->condition;
  if (sort->keys != latest.keys || sort->distinct_keys != latest.distinct_keys || latest.distinct_keys == 0 ||
      !test.is_call("<=") || test.args[0] != latest.keys.back().value || !uses_only(test.args[1], 0, 0))
    return std::nullopt;
  return lookup_in(scan->table, test.args[1]);
}

// `table` scans the dimension, and may apply its row policies.
Lookup lookup_among(Plan table, Expr time) {
  const partition::TablePtr dimension = std::get<TableScan>(table.source).table;
  Lookup lookup{.dimension = dimension->id,
                .time = std::move(time),
                .columns = row_range(0, table.width()),
                .types = table.types};
  Project keyed;
  for (const uint32_t column : dimension->key) keyed.values.push_back(table.column(column));
  lookup.keys.assign(keyed.values.begin(), keyed.values.end() - 1);
  std::ranges::copy(table.columns(), std::back_inserter(keyed.values));
  table.add(std::move(keyed));
  lookup.table = std::move(table);
  return lookup;
}

}  // namespace

Lookup lookup_in(const partition::TablePtr& dimension, Expr time) {
  return lookup_among(Plan(TableScan{dimension, row_range(0, dimension->schema.size())}, dimension->schema),
                      std::move(time));
}

Relation rows_in_force(Relation dimension, std::string_view name, const Expr& time) {
  Plan& plan = dimension.plan;
  const auto* scan = std::get_if<TableScan>(&plan.source);
  if (!scan || scan->aside || plan.ops.size() != dimension.scope.policy_ops || !scan->table->valid_from) {
    throw Error(
        code::kWrongObjectType,
        "AS_OF needs a dimension, and \"{}\" is not one; a dimension is a table WITH (valid_from = ...)",
        name);
  }
  dimension.lookup = lookup_among(plan, time);
  const Expr valid_from = plan.column(scan->table->key.back());
  plan.add(Filter{expr::call("<=", {valid_from, time})});
  plan.add(latest_of_each_key(*scan->table));
  if (dimension.lookup->keys.empty()) plan.add(Limit{.count = expr::constant(expr::kBigint, int64_t{1})});
  dimension.scope.record_order.clear();
  dimension.scope.policy_ops = 0;
  return dimension;
}

std::optional<KeyedCondition> take_keys(Level& level, uint32_t width, std::span<const Expr> keys,
                                        const Expr& condition) {
  KeyedCondition keyed{.terms = expr::conjuncts(condition)};
  for (const Expr& key : keys) {
    const Expr own = shift_columns(key, width);
    std::optional<Expr> value = take_key(keyed.terms, own, width);
    if (!value) return std::nullopt;
    level.binder.note_copy(node_count(*value));
    if (value->is_column() && !expr::tells_equals_apart(*value) && !level.has_grouping_sets)
      keyed.same_as[own.index] = value->index;
    keyed.keys.push_back(std::move(*value));
  }
  return keyed;
}

void join_one_row(Level& level, Plan& plan, KeyedCondition condition, const Expr& time, Join::Kind kind,
                  uint32_t never_null, bool keeps_numbers, const std::function<void()>& add_row) {
  auto& [keys, terms, same_as] = condition;
  const uint32_t width = plan.width();
  std::vector<Expr> used = terms;
  used.insert(used.end(), keys.begin(), keys.end());
  used.push_back(time);
  std::optional<Hop> windows = keeps_numbers ? std::nullopt : take_unused_windows(plan, used);
  const uint32_t first = plan.width();
  add_row();
  const Expr found = expr::call("is not null", {plan.column(first + never_null)});
  const auto renumber = [&](Expr& value) {
    value = expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
      if (!node.is_column() || node.index < first) return {};
      if (node.index < width) return expr::column(plan.width() + node.index - first, node.type);
      if (!same_as.contains(node.index)) return plan.column(first + node.index - width);
      const Expr own = plan.column(same_as.at(node.index));
      return kind == Join::Kind::kInner ? own : only_where(found, own);
    });
  };
  std::ranges::for_each(terms, renumber);
  std::ranges::for_each(level.scope.names, renumber, &Scope::Name::value);

  terms.insert(terms.begin(), found);
  if (kind == Join::Kind::kInner) {
    plan.add(Filter{expr::conjunction(std::move(terms))});
  } else if (terms.size() > 1) {
    keep_only_where(plan, first, expr::conjunction(std::move(terms)));
  }
  if (windows) plan.add(std::move(*windows));
}

bool join_by_lookup(Level& level, Plan& plan, Lookup lookup, Join::Kind kind, const Expr& condition,
                    bool keeps_numbers) {
  if (kind != Join::Kind::kInner && kind != Join::Kind::kLeft) return false;
  const std::optional<KeyedCondition> keyed = take_keys(level, plan.width(), lookup.keys, condition);
  if (!keyed) return false;
  lookup.keys = keyed->keys;
  const uint32_t never_null = std::get<TableScan>(lookup.table->source).table->key.front();
  join_one_row(level, plan, *keyed, lookup.time, kind, never_null, keeps_numbers, [&] { plan.add(lookup); });
  return true;
}

bool add_subquery_as_lookup(Plan& plan, const Join& join) {
  const Plan& subquery = *join.right;
  const bool is_exists = join.kind == Join::Kind::kExists && join.condition == expr::boolean(true);
  if ((!is_exists && join.kind != Join::Kind::kSingle) || join.correlations.empty() ||
      subquery.ops.size() != 4 || !subquery.scalars.empty())
    return false;
  std::optional<Lookup> lookup = lookup_at_start(subquery);
  const auto* where = std::get_if<Filter>(&subquery.ops[2]);
  const auto* outputs = std::get_if<Project>(&subquery.ops[3]);
  if (!lookup || !where || !outputs) return false;

  const uint32_t width = plan.width();
  const auto on_plan = [&](const Expr& value) {
    Expr moved = shift_columns(value, width);
    for (const auto& [parameter, outer] : join.correlations) moved = substitute(moved, parameter, outer);
    return moved;
  };
  std::vector<Expr> terms = expr::conjuncts(on_plan(where->condition));
  const Expr found = expr::call("is not null", {on_plan(lookup->keys.front())});
  for (Expr& key : lookup->keys) {
    std::optional<Expr> value = take_key(terms, on_plan(key), width);
    // A term on the dimension's columns may guard it.
    if (!value || expr::can_fail(*value)) return false;
    key = guarded(join.guard, std::move(*value));
  }
  lookup->time = guarded(join.guard, on_plan(lookup->time));
  terms.insert(terms.begin(), {join.guard, found});
  const Expr matches = expr::conjunction(std::move(terms));
  Project extended{plan.columns()};
  extended.values.push_back(is_exists ? expr::call("coalesce", {matches, expr::boolean(false)})
                                      : only_where(matches, on_plan(outputs->values.front())));
  plan.add(std::move(*lookup));
  plan.add(std::move(extended));
  return true;
}

}  // namespace millrace::query
