#include "query/bind/change.h"

#include "column/dropped.h"
#include "query/bind/column_rules.h"
#include "query/bind/level.h"
#include "query/bind/names.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

std::string key_of_target(const Binder& binder, const PgQuery__RangeVar& target) {
  return existing_key(binder.environment, name_in(target));
}

// What the statement's columns are qualified with.
QualifiedName name_of_target(const Binder& binder, const PgQuery__RangeVar& target) {
  if (target.alias) return {.name = target.alias->aliasname};
  return parts_of(*binder.environment.catalog, key_of_target(binder, target));
}

// The rows are stored in the user's table, so no WITH query or system relation of its name may hide it.
Plan bind_target(Level& level, const ChangeSyntax& change) {
  bind_with(level, change.with, change.statement);
  std::string schema =
      parts_of(*level.binder.environment.catalog, key_of_target(level.binder, change.table)).schema;
  PgQuery__RangeVar own = change.table;
  own.schemaname = schema.data();
  auto [plan, scope, lookup, previous] =
      join_items(level, bind_table(level, own), change.joined, change.where);
  level.scope = std::move(scope);
  return std::move(plan);
}

const Node& value_of(const PgQuery__ResTarget& assignment) {
  refuse_if(assignment.n_indirection > 0, "writing to part of a column");
  if (!is(assignment.val, PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF)) return *assignment.val;
  const PgQuery__MultiAssignRef& part = *assignment.val->multi_assign_ref;
  refuse_if(!is(part.source, PG_QUERY__NODE__NODE_ROW_EXPR), "setting several columns from a subquery");
  const Nodes values = MILLRACE_LIST(*part.source->row_expr, args);
  if (std::ssize(values) != part.ncolumns)
    throw Error(code::kSyntax, "number of columns does not match number of values");
  return *values[part.colno - 1];
}

// The new values, by column. They are not lowered yet.
std::map<uint32_t, Expr> bind_assignments(Level& level, Nodes assignments, std::string_view name,
                                          const Schema& table, std::span<const uint32_t> fixed) {
  std::map<uint32_t, Expr> values;
  for (const Node* node : assignments) {
    const uint32_t column = listed_columns(table, {node->res_target->name}).front();
    const Field& field = table[column];
    if (std::ranges::count(fixed, column) > 0) {
      throw Error(
          sqlstate::kUnsupported,
          "column \"{}\" is part of a stream table's key, and cannot be updated; delete the record and "
          "insert another",
          field.name);
    }
    const Node& given = value_of(*node->res_target);
    Expr value = is(&given, PG_QUERY__NODE__NODE_SET_TO_DEFAULT)
                     ? bind_default(level.binder.environment, name, column, field.type)
                     : bind_expr(level, given, {"UPDATE"});
    if (!values.emplace(column, expr::assign(std::move(value), field.type, level.context())).second)
      throw Error(code::kSyntax, "multiple assignments to same column \"{}\"", field.name);
  }
  return values;
}

std::vector<Expr> values_in(const Scope& scope, size_t first, size_t count) {
  std::vector<Expr> values;
  for (const Scope::Name& name : std::span(scope.names).subspan(first, count)) values.push_back(name.value);
  return values;
}

// Filters the plan, and gives the table's columns, which come first in the scope, before and after SET.
Project before_and_after(Level& level, Plan& plan, Nodes assignments, const Node* where,
                         std::string_view name, const Schema& table, std::span<const uint32_t> fixed) {
  if (where) add_filter(level, plan, bind_condition(level, *where, {"WHERE"}));
  Project both{values_in(level.scope, 0, table.size())};
  if (assignments.empty()) return both;
  std::ranges::move(values_in(level.scope, 0, table.size()), std::back_inserter(both.values));
  for (const auto& [column, value] : bind_assignments(level, assignments, name, table, fixed))
    both.values[table.size() + column] = expr::assign(lower(level, plan, value), table[column].type);
  return both;
}

Plan finish(Level& level, Plan plan, Project result) {
  refuse_if(level.binder.subscribes, "subscribe() in a statement that changes stored rows");
  plan.add(std::move(result));
  add_scalars(level, plan);
  level.binder.infer_parameters(plan);
  return plan;
}

void check_conflict_target(const PgQuery__InferClause& target, const std::string& name, KeyedTable table) {
  if (const std::string_view constraint = target.conname; !constraint.empty()) {
    if (!table.key.empty() && constraint == name + "_pkey") return;
    throw Error(code::kUndefinedObject, "constraint \"{}\" for table \"{}\" does not exist", constraint,
                name);
  }
  refuse_if(target.where_clause, "WHERE in the target of ON CONFLICT");
  std::set<uint32_t> named;
  for (const Node* element : MILLRACE_LIST(target, index_elems)) {
    refuse_if(element->index_elem->expr, "an expression in the target of ON CONFLICT");
    named.insert(listed_columns(table.columns, {element->index_elem->name}).front());
  }
  if (named == std::set(table.key.begin(), table.key.end())) return;
  throw Error(code::kInvalidColumnReference,
              "there is no unique or exclusion constraint matching the ON CONFLICT specification");
}

}  // namespace

Plan bind_row_changes(Binder& binder, const ChangeSyntax& change) {
  refuse_if(!change.joined.empty(), "FROM or USING in a change of a reference table");
  Level level{.binder = binder};
  Plan plan = bind_target(level, change);
  Project changed{plan.columns()};
  Expr chosen = expr::boolean(true);
  if (change.where)
    chosen = lower(level, plan, level.call("is true", {bind_condition(level, *change.where, {"WHERE"})}));
  for (const auto& [column, given] : bind_assignments(
           level, change.assignments, key_of_target(binder, change.table), plan.source_columns, {})) {
    Expr& value = changed.values[column];
    value = expr::assign(lower(level, plan, level.call("case", {chosen, given, value})), given.type);
  }
  changed.values.push_back(chosen);
  return finish(level, std::move(plan), std::move(changed));
}

RecordChanges bind_record_changes(Binder& binder, const ChangeSyntax& change,
                                  const partition::TableDef& table) {
  Level level{.binder = binder};
  Plan plan = bind_target(level, change);
  Project both =
      before_and_after(level, plan, change.assignments, change.where, table.name, table.schema, table.key);
  const size_t joining_ops = plan.ops.size();
  const Rows joined = joined_columns(plan, both, table.schema.size());
  for (const uint32_t column : joined) both.values.push_back(plan.column(column));
  plan = finish(level, std::move(plan), std::move(both));
  if (!change.assignments.empty()) add_length_limits(plan, table.rules, table.schema.size());
  Distinct once;
  for (const uint32_t column : table.key) once.keys.push_back(plan.column(column));
  if (!change.joined.empty()) plan.add(std::move(once));
  return {std::move(plan), joining_ops, joined};
}

std::optional<Plan> bind_on_conflict(Binder& binder, const PgQuery__InsertStmt& insert, KeyedTable table) {
  const PgQuery__OnConflictClause& clause = *insert.on_conflict_clause;
  const PgQuery__RangeVar& target = *insert.relation;
  if (clause.infer) check_conflict_target(*clause.infer, target.relname, table);
  if (clause.action != PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_UPDATE) return std::nullopt;
  if (!clause.infer)
    throw Error(code::kSyntax, "ON CONFLICT DO UPDATE requires inference specification or constraint name");

  const size_t width = table.columns.size();
  Schema pair = table.columns;
  pair.insert(pair.end(), table.columns.begin(), table.columns.end());
  pair.push_back({"is_repeated", expr::kBoolean});
  Plan plan(Opaque{"conflicts"}, pair);
  Level level{.binder = binder};
  bind_with(level, insert.with_clause, insert.base);
  const QualifiedName own = name_of_target(binder, target);
  for (uint32_t i = 0; i < 2 * width; ++i) {
    level.scope.names.push_back({i < width ? own.name : "excluded", pair[i].name, plan.column(i)});
    if (i < width) level.scope.names.back().schema = own.schema;
  }

  Project all = before_and_after(level, plan, MILLRACE_LIST(clause, target_list), clause.where_clause,
                                 key_of_target(binder, target), table.columns,
                                 table.key_is_fixed ? table.key : std::vector<uint32_t>());
  std::ranges::move(values_in(level.scope, width, width), std::back_inserter(all.values));
  const Expr twice = expr::failure(expr::kBoolean, affected_twice());
  all.values.push_back(expr::call("case", {plan.column(2 * width), twice, expr::boolean(false)}));
  return finish(level, std::move(plan), std::move(all));
}

Query bind_returning(Binder& binder, const PgQuery__InsertStmt& insert, const Schema& table) {
  const QualifiedName own = name_of_target(binder, *insert.relation);
  OpenQuery returned{Plan(Opaque{"inserted"}, table)};
  Level level{.binder = binder};
  for (uint32_t i = 0; i < table.size(); ++i)
    level.scope.names.push_back(
        {.table = own.name, .column = table[i].name, .value = returned.plan.column(i), .schema = own.schema});
  for (const Node* node : MILLRACE_LIST(insert, returning_list)) {
    const PgQuery__ResTarget& item = *node->res_target;
    const Nodes parts = is(item.val, PG_QUERY__NODE__NODE_COLUMN_REF)
                            ? MILLRACE_LIST(*item.val->column_ref, fields)
                            : Nodes();
    if (parts.empty() || !is(parts.back(), PG_QUERY__NODE__NODE_A_STAR)) {
      returned.values.push_back(bind_expr(level, *item.val, {"RETURNING"}));
      returned.names.push_back(*item.name ? item.name : column_name_for(*item.val));
      continue;
    }
    const QualifiedName qualifier = qualifier_of(binder.environment, parts);
    if (!qualifier.name.empty() && !level.scope.has_table(qualifier))
      throw undefined_relation(qualifier.text());
    binder.note_copy(table.size());
    for (const uint32_t column : live_columns(table)) {
      returned.values.push_back(returned.plan.column(column));
      returned.names.push_back(table[column].name);
    }
  }
  refuse_if(!level.subqueries.empty() || !level.scalars.empty(), "a subquery in RETURNING");
  Query query = std::move(returned).close();
  binder.infer_parameters(query.plan);
  return query;
}

void flag_repeated_keys(Plan& rows, std::span<const uint32_t> key) {
  Project flagged{rows.columns()};
  flagged.values.push_back(expr::boolean(false));
  const auto* values = std::get_if<Values>(&rows.source);
  const auto projects = [](const Op& op) { return std::holds_alternative<Project>(op); };
  if (values && values->rows.size() == 1 && std::ranges::all_of(rows.ops, projects))
    return rows.add(std::move(flagged));
  Window next{
      .calls = {{"lead", expr::kBoolean, {expr::boolean(true), expr::number("1"), expr::boolean(false)}}}};
  for (const uint32_t column : key) next.partition.push_back(rows.column(column));
  rows.add(std::move(next));
}

Error affected_twice() {
  return {code::kCardinality, "ON CONFLICT DO UPDATE command cannot affect row a second time"};
}

}  // namespace millrace::query
