// SELECT, VALUES and set operations.
#include "base/handle.h"
#include "expr/rewrite.h"
#include "expr/value_hash.h"
#include "query/bind/grouping_sets.h"
#include "query/bind/level.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using Select = PgQuery__SelectStmt;

constexpr size_t kColumnsMax = 1664;

Schema unnamed(std::span<const Type> types) {
  Schema columns;
  for (const Type type : types) columns.push_back({fmt::format("column{}", columns.size() + 1), type});
  return columns;
}

std::vector<Type> common_types(const std::vector<std::vector<Expr>>& rows, std::string_view clause) {
  std::vector<Type> types;
  for (size_t i = 0; i < rows.front().size(); ++i) {
    std::vector<Expr> column;
    column.reserve(rows.size());
    for (const std::vector<Expr>& row : rows) column.push_back(row[i]);
    types.push_back(expr::common_type(column, clause));
  }
  return types;
}

Query bind_values(Level& level, Nodes lists, std::span<const Expr> defaults) {
  Values values;
  for (const Node* list : lists) {
    std::vector<Expr>& row = values.rows.emplace_back();
    for (const Node* item : items_of(*list)) {
      if (defaults.empty() || !is(item, PG_QUERY__NODE__NODE_SET_TO_DEFAULT)) {
        row.push_back(bind_expr(level, *item, {"VALUES"}));
      } else {
        row.push_back(row.size() < defaults.size() ? defaults[row.size()] : expr::null());
        if (!row.back().is_null()) level.binder.note_copy(row.back());
      }
    }
    if (row.size() != values.rows.front().size())
      throw Error(code::kSyntax, "VALUES lists must all be the same length");
  }
  refuse_if(!level.subqueries.empty(), "EXISTS or IN with a subquery in VALUES");
  const size_t width = values.rows.front().size();
  std::vector<Type> types;
  if (defaults.size() < width) types = common_types(values.rows, "VALUES");
  while (types.size() < width) types.push_back(defaults[types.size()].type);
  for (std::vector<Expr>& row : values.rows) {
    for (size_t i = 0; i < width; ++i) row[i] = expr::assign(std::move(row[i]), types[i], level.context());
  }
  Query query{Plan(std::move(values), unnamed(types))};
  for (const Field& field : query.plan.source_columns) query.names.push_back(field.name);
  return query;
}

bool has_sort(const Plan& plan) {
  const auto sorts = [](const Op& op) { return std::holds_alternative<Sort>(op); };
  const auto* shared = std::get_if<Shared>(&plan.source);
  return std::ranges::any_of(plan.ops, sorts) || (shared && has_sort(*shared->plan));
}

// INTERSECT and EXCEPT: groups the rows of both sides, noting which sides each group is from.
Plan compare_sets(const Level& level, Plan left, Plan right, bool intersect) {
  const std::vector<Expr> columns = left.columns();
  for (Plan* side : {&left, &right}) {
    Project marked{columns};
    marked.values.push_back(expr::boolean(side == &right));
    side->add(std::move(marked));
  }
  const Schema fields = unnamed(left.types);
  Plan plan(Append{{std::move(left), std::move(right)}}, fields);
  Aggregate groups{columns};
  const std::vector<Expr> side{plan.column(columns.size())};
  const Expr in_right = expr::plan_aggregate({"bool_or", side}, groups.states, columns.size());
  const Expr in_left =
      level.call("not", {expr::plan_aggregate({"bool_and", side}, groups.states, columns.size())});
  plan.add(std::move(groups));
  plan.add(Filter{intersect ? level.call("and", {in_left, in_right}) : level.call("not", {in_right})});
  plan.add(Project{columns});
  return plan;
}

Query bind_set_operation(Level& level, const Select& select) {
  OpenQuery left = bind_select(level.binder, &level, *select.larg);
  OpenQuery right = bind_select(level.binder, &level, *select.rarg);
  if (left.values.size() != right.values.size()) {
    throw Error(code::kSyntax, "each query of a set operation must have the same number of columns");
  }
  level.binder.interval_ends.note_aliases(left.names, right.names);
  const std::vector<Type> types = common_types({left.values, right.values}, "UNION");
  Query first = std::move(left).close(types, level.context());
  Plan second = std::move(right).close(types, level.context()).plan;
  if (select.op != PG_QUERY__SET_OPERATION__SETOP_UNION) {
    refuse_if(select.all, "INTERSECT ALL or EXCEPT ALL");
    const bool intersect = select.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT;
    return {compare_sets(level, std::move(first.plan), std::move(second), intersect), first.names};
  }
  Append both;
  both.inputs.emplace_back(std::move(first.plan));
  both.inputs.emplace_back(std::move(second));
  Plan plan(std::move(both), unnamed(types));
  if (!select.all) plan.add(Distinct{plan.columns()});
  return {std::move(plan), first.names};
}

// Of a value that has been bound.
Modifier modifier_of(const Scope& scope, const Node& value) {
  if (is(&value, PG_QUERY__NODE__NODE_TYPE_CAST))
    return {value.type_cast->type_name->n_typmods > 0, length_of(*value.type_cast->type_name)};
  const Scope::Name* name = scope.find(value);
  return name ? name->modifier : Modifier();
}

class SelectBinder {
 public:
  SelectBinder(Binder& binder, Level* outer, const Select& select)
      : level_{.binder = binder, .outer = outer, .named_windows = MILLRACE_LIST(select, window_clause)},
        select_(select) {}

  // The clauses are bound in PostgreSQL's order, on which the types of parameters depend.
  OpenQuery bind(std::span<const Expr> defaults) && {
    refuse_if(select_.into_clause, "SELECT INTO");
    refuse_if(select_.n_locking_clause > 0, "FOR UPDATE or FOR SHARE");
    refuse_if(select_.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES, "WITH TIES");
    bind_with(level_, select_.with_clause, select_.base);
    Plan plan = bind_rows(defaults);
    GroupingSets sets;
    if (level_.has_grouping_sets) sets = bind_groups();  // Early, since the other clauses must know its keys.
    std::optional<Expr> having;
    if (select_.having_clause) having = bind_condition(level_, *select_.having_clause, {"HAVING", true});
    check_named_windows(level_);

    Sort sort = bind_order();
    const bool plain_distinct = select_.n_distinct_clause > 0 && !select_.distinct_clause[0]->node_case;
    if (select_.n_distinct_clause > 0 && !plain_distinct) add_distinct_keys(sort);
    if (plain_distinct) check_order_is_selected(sort);
    if (!level_.has_grouping_sets) sets = bind_groups();
    group(plan, std::move(sets), sort, having);
    if (has_series(level_)) add_windows(level_, plan);

    for (Expr& value : values_) value = lower(level_, plan, value);
    for (Order& key : sort.keys) key.value = lower(level_, plan, key.value);
    if (plain_distinct) add_distinct(plan, sort);
    if (!sort.keys.empty()) plan.add(std::move(sort));
    if (select_.limit_count || select_.limit_offset) {
      plan.add(Limit{bind_count(select_.limit_count, "LIMIT"), bind_count(select_.limit_offset, "OFFSET")});
    }
    add_scalars(level_, plan);
    return {std::move(plan), std::move(values_), std::move(names_), std::move(modifiers_)};
  }

 private:
  // Everything up to WHERE, and the select list.
  Plan bind_rows(std::span<const Expr> defaults) {
    if (select_.larg || select_.n_values_lists > 0) {
      Query query = select_.larg ? bind_set_operation(level_, select_)
                                 : bind_values(level_, MILLRACE_LIST(select_, values_lists), defaults);
      Relation rows =
          name_relation(level_.binder, std::move(query.plan), "", std::move(query.names), nullptr);
      level_.scope = std::move(rows.scope);
      add_all_columns({});
      return std::move(rows.plan);
    }
    level_.has_grouping_sets =
        std::ranges::any_of(MILLRACE_LIST(select_, group_clause),
                            [](const Node* item) { return is(item, PG_QUERY__NODE__NODE_GROUPING_SET); });
    Relation from = bind_from(level_, MILLRACE_LIST(select_, from_clause), select_.where_clause);
    level_.scope = std::move(from.scope);
    for (const Node* target : MILLRACE_LIST(select_, target_list)) {
      add_target(*target->res_target);
      if (values_.size() > kColumnsMax) {
        throw Error(sqlstate::kLimitExceeded, "a select list can have at most {} entries", kColumnsMax);
      }
    }
    if (select_.where_clause)
      add_filter(level_, from.plan, bind_condition(level_, *select_.where_clause, {"WHERE"}));
    return std::move(from.plan);
  }

  void add_target(const PgQuery__ResTarget& target) {
    if (is(target.val, PG_QUERY__NODE__NODE_COLUMN_REF)) {
      const Nodes fields = MILLRACE_LIST(*target.val->column_ref, fields);
      if (is(fields.back(), PG_QUERY__NODE__NODE_A_STAR)) {
        if (select_.n_from_clause == 0 && fields.size() == 1)
          throw Error(code::kSyntax, "SELECT * with no tables specified is not valid");
        return add_all_columns(qualifier_of(level_.binder.environment, fields));
      }
    }
    syntax_.push_back(target.val);
    values_.push_back(bind_expr(level_, *target.val, {"SELECT", true, true}));
    names_.push_back(*target.name ? target.name : column_name_for(*target.val));
    if (const std::optional<std::string> column = column_under_casts(*target.val))
      level_.binder.interval_ends.note_alias(names_.back(), *column);
    modifiers_.push_back(modifier_of(level_.scope, *target.val));
  }

  void add_all_columns(const catalog::QualifiedName& table) {
    Level* owner = &level_;
    while (!table.name.empty() && owner && !owner->scope.has_table(table)) owner = owner->outer;
    if (!owner)
      throw Error(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", table.text());
    for (const Scope::Name& name : owner->scope.names) {
      if (name.is_hidden || (table.name.empty() ? name.needs_table : !name.is_of(table))) continue;
      name.note_use();
      values_.push_back(mention(level_, *owner, name.value));
      names_.push_back(name.column);
      syntax_.push_back(nullptr);
      modifiers_.push_back(name.modifier);
    }
  }

  // The select list's entry that a key names, by its position or its alias.
  std::optional<size_t> find_selected(const Node& key, std::string_view clause) const {
    if (is(&key, PG_QUERY__NODE__NODE_A_CONST)) {
      if (key.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL)
        throw Error(code::kSyntax, "non-integer constant in {}", clause);
      const int32_t position = key.a_const->ival->ival;
      if (position < 1 || std::cmp_greater(position, values_.size())) {
        throw Error(code::kInvalidColumnReference, "{} position {} is not in select list", clause, position);
      }
      return position - 1;
    }
    if (!is(&key, PG_QUERY__NODE__NODE_COLUMN_REF) || key.column_ref->n_fields != 1) return std::nullopt;
    const std::string name = column_name_for(key);
    if (clause == "GROUP BY" && level_.scope.find("", name)) return std::nullopt;
    std::optional<size_t> found;
    for (size_t i = 0; i < names_.size(); ++i) {
      if (names_[i] != name) continue;
      if (found && values_[*found] != values_[i])
        throw Error(code::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause, name);
      if (!found) found = i;
    }
    return found;
  }

  Expr bind_key(const Node& key, Clause clause) {
    const std::optional<size_t> entry = find_selected(key, clause.name);
    return typed(entry ? values_[*entry] : bind_expr(level_, key, clause));
  }

  Sort bind_order() {
    Sort sort;
    for (const Node* node : MILLRACE_LIST(select_, sort_clause)) {
      Order key = order_by(bind_key(*node->sort_by->node, {"ORDER BY", true, true}), *node->sort_by);
      if (std::ranges::count(sort.keys, key.value, &Order::value) == 0) sort.keys.push_back(std::move(key));
    }
    return sort;
  }

  void add_distinct_keys(Sort& sort) {
    std::set<Expr> keys;
    for (const Node* node : MILLRACE_LIST(select_, distinct_clause)) {
      keys.insert(bind_key(*node, {"DISTINCT ON", true, true}));
    }
    sort.distinct_keys = keys.size();
    for (size_t i = 0; i < std::min<size_t>(sort.distinct_keys, sort.keys.size()); ++i) {
      if (keys.erase(sort.keys[i].value) == 0) {
        throw Error(code::kInvalidColumnReference,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
    }
    for (const Expr& key : keys) sort.keys.push_back({expr::grouping_order(key)});
  }

  void check_order_is_selected(const Sort& sort) const {
    for (const Order& key : sort.keys) {
      if (std::ranges::count(values_, key.value, typed) > 0) continue;
      throw Error(code::kInvalidColumnReference,
                  "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
  }

  void add_distinct(Plan& plan, Sort& sort) {
    for (Expr& value : values_) value = typed(std::move(value));
    plan.add(Project{values_});
    for (Order& key : sort.keys)
      key.value = plan.column(std::ranges::find(values_, key.value) - values_.begin());
    values_ = plan.columns();
    plan.add(Distinct{values_});
  }

  // Grouping by a table's primary key allows its other columns too, so those in use become keys.
  void add_dependent_keys(std::vector<Expr>& keys, const Sort& sort, const std::optional<Expr>& having) {
    std::set<uint32_t> used;
    const auto note = [&](const Expr& value) { expr::add_columns_used(value, used); };
    std::ranges::for_each(values_, note);
    std::ranges::for_each(sort.keys, note, &Order::value);
    if (having) note(*having);
    for (const Level::Subquery& subquery : level_.subqueries) {
      std::ranges::for_each(subquery.tested, note);
      std::ranges::for_each(subquery.correlations, note, &Join::Correlation::value);
    }
    for (const Level::WindowUse& use : level_.windows) {
      Op window = use.window;
      for_each_expr(window, note);
    }

    std::map<std::pair<std::string, std::string>, bool> has_whole_key;
    const auto is_key = [&](const Scope::Name& name) { return std::ranges::count(keys, name.value) > 0; };
    for (const Scope::Name& name : level_.scope.names) {
      if (name.in_key)
        has_whole_key.try_emplace({name.schema, name.table}, true).first->second &= is_key(name);
    }
    for (const Scope::Name& name : level_.scope.names) {
      if (has_whole_key[{name.schema, name.table}] && used.contains(name.value.index) && !is_key(name))
        keys.push_back(name.value);
    }
  }

  GroupingSets bind_groups() {
    return bind_grouping_sets(level_, select_, {values_, syntax_}, [&](const Node& item) {
      Expr key = bind_key(item, {"GROUP BY"});
      const std::set<uint32_t> used = expr::columns_used(key);
      if (used.lower_bound(Level::kFirstState) != used.lower_bound(Level::kFirstSubquery)) {
        throw Error(code::kGrouping, "aggregate and window functions are not allowed in GROUP BY");
      }
      const std::optional<size_t> entry = find_selected(item, "GROUP BY");
      return WrittenKey{std::move(key), entry, entry ? syntax_[*entry] : &item};
    });
  }

  void group(Plan& plan, GroupingSets sets, const Sort& sort, const std::optional<Expr>& having) {
    if (select_.n_group_clause == 0 && !having && level_.states.empty() && level_.groupings.empty()) return;
    // PostgreSQL would keep the subquery's order, and people rely on that.
    refuse_if(level_.joins_strings_as_they_come && has_sort(plan),
              "string_agg over a sorted subquery, without an ORDER BY of its own,");
    std::vector<Expr> common = sets.front();
    for (const std::vector<Expr>& keys : std::span(sets).subspan(1))
      std::erase_if(common, [&](const Expr& key) { return std::ranges::count(keys, key) == 0; });
    const size_t given = common.size();
    add_dependent_keys(common, sort, having);
    for (std::vector<Expr>& keys : sets) {
      for (const Expr& key : std::span(common).subspan(given)) {
        if (std::ranges::count(keys, key) == 0) keys.push_back(key);
      }
    }
    add_aggregates(level_, plan, sets);
    if (having) add_filter(level_, plan, *having);
  }

  Expr bind_count(const Node* node, std::string_view clause) {
    if (!node) return expr::null(expr::kBigint);
    Expr count = expr::assign(bind_expr(level_, *node, {clause}), expr::kBigint);
    if (!expr::columns_used(count).empty()) {
      throw Error(code::kInvalidColumnReference, "argument of {} must not contain variables", clause);
    }
    level_.binder.infer_parameters(count);
    return count;
  }

  Level level_;
  const Select& select_;
  std::vector<Expr> values_;
  std::vector<std::string> names_;
  std::vector<const Node*> syntax_;
  std::vector<Modifier> modifiers_;
};

}  // namespace

OpenQuery bind_select(Binder& binder, Level* outer, const Select& select, std::span<const Expr> defaults) {
  return SelectBinder(binder, outer, select).bind(defaults);
}

Query OpenQuery::close(std::span<const Type> types, const expr::Context& context) && {
  for (size_t i = 0; i < values.size(); ++i)
    values[i] = expr::assign(std::move(values[i]), types[i], context);
  return std::move(*this).close();
}

Query OpenQuery::close() && {
  for (Expr& value : values) value = typed(std::move(value));
  plan.add(Project{std::move(values)});
  return {std::move(plan), std::move(names), std::move(modifiers)};
}

}  // namespace millrace::query
