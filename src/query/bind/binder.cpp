#include "query/bind/binder.h"

#include "catalog/model/single_sign_on.h"
#include "column/dropped.h"
#include "expr/evaluator.h"
#include "expr/rewrite.h"
#include "query/bind/column_rules.h"
#include "query/bind/level.h"
#include "query/bind/names.h"
#include "query/bind/printed_arrays.h"
#include "query/bind/row_views.h"
#include "query/bind/subscription_filter.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// Refuses whatever would wait for the end of a subscription, and gives each its filter.
void check_subscriptions(Plan& plan, bool is_outermost) {
  for_each_subplan(plan, [](Plan& inner) { check_subscriptions(inner, false); });
  if (std::holds_alternative<Append>(plan.source)) check_filters_over_union(plan, is_outermost);
  const auto* source = std::get_if<Opaque>(&plan.source);
  if (!source || !source->endless) return;
  bool ends = false;
  for (const Op& op : plan.ops) {
    ends |= std::holds_alternative<Limit>(op) && std::get<Limit>(op).ends();
    refuse_if(!ends && (std::holds_alternative<Aggregate>(op) || std::holds_alternative<Sort>(op) ||
                        std::holds_alternative<Window>(op)),
              "sorting or aggregating subscribe(), which never ends,");
  }
  refuse_if(!ends && !is_outermost,
            "subscribe() in a subquery, a set operation or a join with a stream table");
  filter_subscription(plan, is_outermost);
}

}  // namespace

std::map<std::string, std::string> Environment::all_settings() const {
  std::map<std::string, std::string> all = settings.all();
  for (const auto& [name, value] : catalog::with_defaults(whole_catalog()->settings)) all[name] = value;
  return all;
}

void Environment::set_parameters(const std::vector<Column>& given) {
  std::vector<Expr>& values = parameters.emplace();
  for (const Column& parameter : given) {
    const bool is_number = parameter.type == expr::kNumeric && !parameter.is_null(0);
    // Written as a literal, a number gets a fixed scale, and so compares with a column without converting it.
    values.push_back(is_number ? expr::cast(expr::number(parameter.string(0)), expr::kNumeric)
                               : expr::constant(parameter));
  }
}

void Environment::require(Right right, uint32_t relation, std::string_view name) const {
  require_grant(right, relation, name);
  if (right == Right::kRead) refuse_if_restricted(relation, name);
}

void Environment::require_grant(Right right, uint32_t relation, std::string_view name) const {
  // The cluster knows nothing of it, so nothing there can take a right on it away.
  if (is_temporary(relation) && is_temporary(*catalog, catalog->name_of(relation).value_or(""))) {
    uses_temporary_table = true;
    return;
  }
  if (right == Right::kRead || right == Right::kAdmin) relations_used.emplace(relation, name);
  rights_used.emplace(relation, right);
  if (catalog->allows(user, right, relation)) return;
  throw name.empty() ? catalog::no_administrator(user)
                     : catalog::denial(*catalog, user, right, relation, name);
}

void Environment::refuse_if_restricted(uint32_t relation, std::string_view name) const {
  if (!restrictions_on(relation).empty()) throw catalog::denied_by_policies(name);
}

std::vector<catalog::Restriction> Environment::restrictions_on(uint32_t relation) const {
  std::vector<catalog::Restriction> restrictions;
  const catalog::State& state = *whole_catalog();
  if (!state.row_security.contains(relation)) return restrictions;
  for (const std::string& subject : subjects_in_view.value_or(catalog::Subjects{user})) {
    if (auto one = catalog::restriction_of(state, subject, relation)) restrictions.push_back(std::move(*one));
  }
  return restrictions;
}

std::optional<Expr> Binder::constant(const Node& node, Type type, std::string_view clause) {
  Level level{.binder = *this};
  Expr value = bind_expr(level, node, {clause});
  if (!level.subqueries.empty() || !level.scalars.empty())
    unsupported(fmt::format("a subquery in {}", clause));
  // A cast keeps a number's fixed scale, which is faster to compute with.
  value = type == expr::kNumeric ? expr::cast(std::move(value), type)
                                 : expr::assign(std::move(value), type, environment.context);
  infer_parameters(value);
  return value.is_constant() || environment.parameters ? std::optional(expr::evaluate_constant(value))
                                                       : std::nullopt;
}

void Binder::infer_parameters(const Expr& value) {
  if (environment.parameters) return;
  expr::for_each_node(value, [&](const Expr& node) {
    if (node.kind != Expr::Kind::kParameter || node.untyped || node.index >= kParametersMax) return;
    std::optional<Type>& type = environment.parameter_types[node.index];
    if (!type) type = Type{node.type.id};
  });
}

void Binder::infer_parameters(Plan& plan) {
  if (!environment.parameters) for_each_expr(plan, [this](const Expr& value) { infer_parameters(value); });
}

Schema Query::columns() const {
  Schema columns(names.size());
  for (size_t i = 0; i < names.size(); ++i) columns[i] = {names[i], plan.types[i]};
  return columns;
}

Query bind_query(Binder& binder, const Node& select) {
  refuse_if(!is(&select, PG_QUERY__NODE__NODE_SELECT_STMT), "anything but SELECT here");
  Query query = bind_select(binder, nullptr, *select.select_stmt).close();
  binder.infer_parameters(query.plan);
  check_printed_arrays(query.plan, *binder.environment.catalog);
  if (binder.subscribes) check_subscriptions(query.plan, true);
  if (!binder.defines_materialized_view) read_rows_directly(binder, query.plan);
  return query;
}

Plan bind_insert(Binder& binder, const PgQuery__InsertStmt& insert, const Schema& table,
                 const expr::Context& storing) {
  const std::string key = existing_key(binder.environment, name_in(*insert.relation));
  Project whole;
  for (uint32_t column = 0; column < table.size(); ++column)
    whole.values.push_back(bind_default(binder.environment, key, column, table[column].type));
  if (!insert.select_stmt) return {Values{{std::move(whole.values)}}, table};

  std::vector<std::string> names;
  for (const Node* node : MILLRACE_LIST(insert, cols)) {
    refuse_if(node->res_target->n_indirection > 0, "writing to part of a column");
    names.emplace_back(node->res_target->name);
  }
  const std::vector<uint32_t> columns = listed_columns(table, names);
  std::vector<Expr> defaults;
  defaults.reserve(columns.size());
  for (const uint32_t column : columns) defaults.push_back(whole.values[column]);

  Level level{.binder = binder};
  bind_with(level, insert.with_clause, insert.base);
  OpenQuery rows = bind_select(binder, &level, *insert.select_stmt->select_stmt, defaults);
  if (rows.values.size() > columns.size())
    throw Error(code::kSyntax, "INSERT has more expressions than target columns");
  if (rows.values.size() < names.size())
    throw Error(code::kSyntax, "INSERT has more target columns than expressions");

  for (size_t i = 0; i < rows.values.size(); ++i)
    whole.values[columns[i]] = expr::assign(std::move(rows.values[i]), defaults[i].type, storing);
  rows.plan.add(std::move(whole));
  binder.infer_parameters(rows.plan);
  check_printed_arrays(rows.plan, *binder.environment.catalog);
  if (binder.subscribes) check_subscriptions(rows.plan, false);
  return std::move(rows.plan);
}

Error undefined_relation(std::string_view name) {
  return {sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name};
}

std::vector<uint32_t> listed_columns(const Schema& table, const std::vector<std::string>& names) {
  if (names.empty()) return live_columns(table);
  std::vector<uint32_t> columns;
  for (const std::string& name : names) {
    const std::optional<size_t> column = find_field(table, name);
    if (!column) throw Error(code::kUndefinedColumn, "column \"{}\" does not exist", name);
    if (std::ranges::count(columns, *column) > 0) {
      throw Error(code::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
    columns.push_back(*column);
  }
  return columns;
}

Duration duration_of(Interval interval, std::string_view what) {
  constexpr Int128 kMicrosMax = Duration(std::chrono::years(1000)).count();
  if (interval.months != 0) unsupported(fmt::format("giving {} in months or years", what));
  const Int128 micros = interval.micros + Int128{interval.days} * Duration(24h).count();
  if (micros < 0 || micros > kMicrosMax) {
    throw Error(sqlstate::kInvalidParameter, "{} must be between zero and 1000 years long", what);
  }
  return Duration(static_cast<int64_t>(micros));
}

}  // namespace millrace::query
