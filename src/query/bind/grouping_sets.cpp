#include "query/bind/grouping_sets.h"

#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using Keys = std::vector<Expr>;
using BindKey = std::function<Expr(const Node&)>;

constexpr size_t kSetsMax = 64;
constexpr size_t kGroupingArgumentsMax = 31;
// Whether PostgreSQL takes them for one key depends on how far its parser simplifies each.
constexpr std::string_view kTwoSpellings = "writing one key of grouping sets in two ways";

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

std::string spelling(Level& level, const Node* syntax) {
  constexpr size_t kBytesPerNode = 32;
  std::string text = syntax ? spelling_of(syntax->base) : "";
  level.binder.note_copy(text.size() / kBytesPerNode);
  return text;
}

// The first that is written as the key is, or else one past the last.
size_t entry_of(Level& level, const WrittenKey& key, SelectList selected) {
  for (size_t entry = 0; entry < selected.values.size(); ++entry) {
    if (selected.values[entry] == key.value &&
        spelling(level, selected.syntax[entry]) == spelling(level, key.syntax))
      return entry;
  }
  return selected.values.size();
}

void add_stand_ins(Level& level, std::vector<WrittenKey*> keys, SelectList selected) {
  for (WrittenKey* key : keys) {
    if (!key->entry) key->entry = entry_of(level, *key, selected);
  }
  std::ranges::sort(keys, {}, &WrittenKey::entry);
  std::map<Expr, const WrittenKey*> firsts;
  std::map<std::pair<Expr, size_t>, Expr> stand_ins;
  for (const WrittenKey* key : keys) {
    const WrittenKey* first = firsts.try_emplace(key->value, key).first->second;
    std::string written = spelling(level, key->syntax);
    refuse_if(written != spelling(level, first->syntax), kTwoSpellings);
    const bool is_computed = !written.empty() && !uses_only(key->value, 0, 0) &&
                             (!key->value.is_column() || key->value.index >= Level::kFirstSubquery);
    const bool is_repeated = key->entry != first->entry;
    const auto [known, is_new] = stand_ins.try_emplace({key->value, *key->entry}, key->value);
    if (!is_new || (!is_repeated && !is_computed)) continue;
    known->second = expr::column(Level::kFirstSetKey + level.set_keys.size(), key->value.type);
    level.set_keys.push_back({key->value, std::move(written), is_repeated});
  }
  for (WrittenKey* key : keys) {
    key->value = stand_ins.at({key->value, *key->entry});
    if (*key->entry < selected.values.size()) selected.values[*key->entry] = key->value;
  }
}

// Now that the keys have stand-ins.
void bind_again(Level& level, SelectList selected) {
  level.windows.clear();
  level.groupings.clear();
  for (size_t entry = 0; entry < selected.values.size(); ++entry) {
    Expr& value = selected.values[entry];
    const bool is_key = value.is_column() && uses_only(value, Level::kFirstSetKey, Level::kFirstWindow);
    if (selected.syntax[entry] && !is_key && !uses_only(value, Level::kFirstState, Level::kFirstGrouping))
      value = bind_expr(level, *selected.syntax[entry], {"SELECT", true, true});
  }
}

}  // namespace

GroupingSets bind_grouping_sets(Level& level, const PgQuery__SelectStmt& select, SelectList selected,
                                const std::function<WrittenKey(const Node&)>& bind_key) {
  const Nodes items = MILLRACE_LIST(select, group_clause);
  if (!level.has_grouping_sets)
    return sets_of_list(items, [&](const Node& item) { return bind_key(item).value; });
  std::map<const Node*, WrittenKey> written;
  std::vector<WrittenKey*> all;
  sets_of_list(items, [&](const Node& item) {
    return all.emplace_back(&written.emplace(&item, bind_key(item)).first->second)->value;
  });
  add_stand_ins(level, std::move(all), selected);
  if (!level.set_keys.empty()) bind_again(level, selected);
  GroupingSets sets;
  for (Keys& keys : sets_of_list(items, [&](const Node& item) { return written.at(&item).value; })) {
    const auto is_same = [&](const Keys& others) { return std::ranges::is_permutation(keys, others); };
    if (!select.group_distinct || std::ranges::none_of(sets, is_same)) sets.push_back(std::move(keys));
  }
  return sets;
}

std::optional<Expr> find_set_key(Level& level, const Node& node) {
  const std::string written = level.set_keys.empty() ? "" : spelling(level, &node);
  if (written.empty() || std::ranges::count(level.set_keys, written, &Level::SetKey::spelling) == 0)
    return std::nullopt;
  const Expr value = bind_expr(level, node, {"GROUP BY"});
  const auto key = std::ranges::find(level.set_keys, value, &Level::SetKey::value);
  if (key == level.set_keys.end() || key->is_repeated) return std::nullopt;
  return expr::column(Level::kFirstSetKey + (key - level.set_keys.begin()), value.type);
}

void check_is_no_set_key(const Level& level, const Expr& value) {
  for (const Level::SetKey& key : level.set_keys)
    refuse_if(!key.is_repeated && key.value == value, kTwoSpellings);
}

Expr bind_grouping(Level& level, const PgQuery__GroupingFunc& call, Clause clause) {
  if (!clause.aggregates)
    throw Error(code::kGrouping, "grouping operations are not allowed in {}", clause.name);
  if (call.n_args > kGroupingArgumentsMax)
    throw Error(sqlstate::kLimitExceeded, "GROUPING can have at most {} arguments", kGroupingArgumentsMax);
  Keys arguments;
  for (const Node* node : MILLRACE_LIST(call, args)) {
    const Expr value = typed(bind_expr(level, *node, {"GROUPING"}));
    for (const Level::SetKey& key : level.set_keys)
      refuse_if(key.is_repeated && key.value == value, "GROUPING of a value that is a key under two names");
    arguments.push_back(find_set_key(level, *node).value_or(value));
    check_is_no_set_key(level, arguments.back());
  }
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
