#include "query/bind/grouping_sets.h"

#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using Keys = std::vector<Expr>;
using BindKey = std::function<Expr(const Node&)>;

constexpr size_t kSetsMax = 64;
constexpr size_t kGroupingArgumentsMax = 31;

bool has(const Keys& keys, const Expr& key) { return std::ranges::count(keys, key) > 0; }

Keys united(Keys keys, const Keys& more) {
  for (const Expr& key : more) {
    if (!has(keys, key)) keys.push_back(key);
  }
  return keys;
}

void add_set(GroupingSets& sets, Keys keys) {
  if (sets.size() == kSetsMax)
    throw Error(code::kTooComplex, "a query can have at most {} grouping sets", kSetsMax);
  sets.push_back(std::move(keys));
}

GroupingSets crossed(const GroupingSets& some, const GroupingSets& others) {
  GroupingSets sets;
  for (const Keys& one : some) {
    for (const Keys& other : others) add_set(sets, united(one, other));
  }
  return sets;
}

GroupingSets sets_of(const Node& item, const BindKey& bind_key);

GroupingSets sets_of_list(Nodes items, const BindKey& bind_key) {
  GroupingSets sets(1);
  for (const Node* item : items) sets = crossed(sets, sets_of(*item, bind_key));
  return sets;
}

GroupingSets sets_of(const Node& item, const BindKey& bind_key) {
  if (is(&item, PG_QUERY__NODE__NODE_ROW_EXPR))
    return sets_of_list(MILLRACE_LIST(*item.row_expr, args), bind_key);
  if (!is(&item, PG_QUERY__NODE__NODE_GROUPING_SET)) return {Keys{bind_key(item)}};
  const PgQuery__GroupingSet& clause = *item.grouping_set;
  GroupingSets sets(clause.kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS ? 0 : 1);
  for (const Node* element : MILLRACE_LIST(clause, content)) {
    GroupingSets own = sets_of(*element, bind_key);
    if (clause.kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_ROLLUP) {
      add_set(sets, united(sets.back(), own.front()));
    } else if (clause.kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_CUBE) {
      sets = crossed(sets, {own.front(), Keys()});
    } else {
      for (Keys& keys : own) add_set(sets, std::move(keys));
    }
  }
  return sets;
}

// The rows of one set: all of `keys`, each GROUPING(), and the states.
Plan aggregated_by(const Keys& set, const Level& level, Plan plan, const Keys& keys,
                   const Aggregate& lowered) {
  Aggregate own{.states = lowered.states};
  Project row;
  for (size_t i = 0; i < keys.size(); ++i) {
    // Nothing tells such a key from the same constant elsewhere in the query.
    refuse_if(keys[i].is_constant() && !has(set, keys[i]), "a constant in only some grouping sets");
    row.values.push_back(has(set, keys[i]) ? expr::column(own.keys.size(), keys[i].type)
                                           : expr::null(keys[i].type));
    if (has(set, keys[i])) own.keys.push_back(lowered.keys[i]);
  }
  for (const Keys& arguments : level.groupings) {
    int32_t left_out = 0;
    for (const Expr& argument : arguments) left_out = 2 * left_out + (has(set, argument) ? 0 : 1);
    row.values.push_back(expr::constant(expr::kInteger, left_out));
  }
  plan.add(std::move(own));
  for (uint32_t column = set.size(); column < plan.width(); ++column)
    row.values.push_back(plan.column(column));
  plan.add(std::move(row));
  return plan;
}

}  // namespace

GroupingSets bind_grouping_sets(const PgQuery__SelectStmt& select, const BindKey& bind_key) {
  GroupingSets sets;
  for (Keys& keys : sets_of_list(MILLRACE_LIST(select, group_clause), bind_key)) {
    const auto is_same = [&](const Keys& others) { return std::ranges::is_permutation(keys, others); };
    if (!select.group_distinct || std::ranges::none_of(sets, is_same)) sets.push_back(std::move(keys));
  }
  return sets;
}

Expr bind_grouping(Level& level, const PgQuery__GroupingFunc& call, Clause clause) {
  if (!clause.aggregates)
    throw Error(code::kGrouping, "grouping operations are not allowed in {}", clause.name);
  if (call.n_args > kGroupingArgumentsMax)
    throw Error(sqlstate::kLimitExceeded, "GROUPING can have at most {} arguments", kGroupingArgumentsMax);
  Keys arguments = bind_exprs(level, MILLRACE_LIST(call, args), {"GROUPING"});
  for (Expr& argument : arguments) argument = typed(std::move(argument));
  const auto place =
      static_cast<size_t>(std::ranges::find(level.groupings, arguments) - level.groupings.begin());
  if (place == level.groupings.size()) level.groupings.push_back(std::move(arguments));
  return expr::column(Level::kFirstGrouping + place, expr::kInteger);
}

void add_aggregates(Level& level, Plan& plan, const GroupingSets& sets) {
  if (sets.size() == 1 && level.groupings.empty()) return add_aggregate(level, plan, sets.front());
  refuse_if(level.binder.defines_materialized_view,
            "GROUPING SETS, ROLLUP, CUBE or GROUPING in a materialized view");
  Keys keys;
  for (const Keys& set : sets) keys = united(std::move(keys), set);
  for (const Keys& arguments : level.groupings) {
    if (united(keys, arguments) == keys) continue;
    throw Error(code::kGrouping,
                "arguments to GROUPING must be grouping expressions of the associated query level");
  }
  Op lowered = Aggregate{keys, level.states};
  for_each_expr(lowered, [&](Expr& value) { value = lower(level, plan, value); });
  Append all;
  for (const Keys& set : sets) {
    Plan rows = aggregated_by(set, level, plan, keys, std::get<Aggregate>(lowered));
    level.binder.note_copy(rows);
    all.inputs.emplace_back(std::move(rows));
  }
  Schema columns;
  for (const Type type : all.inputs.front()->types)
    columns.push_back({fmt::format("column{}", columns.size() + 1), type});
  plan = Plan(std::move(all), std::move(columns));
  for (uint32_t place = 0; place < level.groupings.size(); ++place)
    keys.push_back(expr::column(Level::kFirstGrouping + place, expr::kInteger));
  level.group_keys = std::move(keys);
}

}  // namespace millrace::query
