// Function calls: plain, aggregate, and those that describe the session.
#include "base/finalized.h"
#include "catalog/model/single_sign_on.h"
#include "expr/resolve.h"
#include "expr/rewrite.h"
#include "expr/types.h"
#include "format/array.h"
#include "query/bind/arrays.h"
#include "query/bind/catalog_functions.h"
#include "query/bind/level.h"
#include "query/bind/names.h"
#include "query/bind/policies.h"
#include "query/bind/view_advice.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

std::optional<std::string> session_fact(const Environment& environment, std::string_view name) {
  if (name == "current_user" || name == "session_user" || name == "user" || name == "current_role") {
    return environment.user;
  }
  if (name == "current_database" || name == "current_catalog") return "millrace";
  if (name == "pg_advisory_unlock_all") return "";  // Connection pools call it, and there are no locks.
  if (name == "version")
    return fmt::format("PostgreSQL {} (Millrace)", environment.settings.show("server_version"));
  return std::nullopt;
}

Expr current_schema(const Binder& binder) {
  refuse_if(binder.defines_transform, "current_schema in a transform");
  const std::vector<std::string> path = session_path(binder.environment, false);
  return path.empty() ? expr::null(expr::kText) : expr::text(path.front());
}

// current_schemas(include_implicit). There is no type for arrays, so it gives the text of one.
Expr current_schemas(Binder& binder, const Node& argument) {
  const std::optional<Expr> implicit = binder.constant(argument, expr::kBoolean, "current_schemas");
  if (!implicit || implicit->is_null()) return expr::null(expr::kText);
  const std::vector<std::string> path = session_path(binder.environment, *implicit == expr::boolean(true));
  return expr::text(format::print_array(std::vector<format::ArrayElement>(path.begin(), path.end())));
}

// current_setting(name [, missing_ok])
Expr current_setting(Binder& binder, Nodes args) {
  const std::optional<Expr> name = binder.constant(*args.front(), expr::kText, "current_setting");
  if (!name || name->is_null()) return expr::null(expr::kText);
  const catalog::SystemSettings system = catalog::with_defaults(binder.environment.whole_catalog()->settings);
  if (const auto found = system.find(*name->value); found != system.end()) return expr::text(found->second);
  const Settings& settings = binder.environment.settings;
  if (args.size() > 1 &&
      binder.constant(*args[1], expr::kBoolean, "current_setting") != expr::boolean(false) &&
      !settings.has(*name->value)) {
    return expr::null(expr::kText);
  }
  return expr::text(settings.show(*name->value));
}

// set_config(name, value, is_local). Expressions have no effects, so the change is noted for the statement to
// make, and the call stands for the value that the setting will have.
Expr set_config(Level& level, const PgQuery__FuncCall& call, Clause clause) {
  Binder& binder = level.binder;
  const Nodes args = MILLRACE_LIST(call, args);
  if (args.size() != 3)
    throw Error(code::kUndefinedFunction, "set_config takes a name, a value and whether the change is local");
  refuse_if(!binder.outermost_calls.contains(&call), "set_config other than as a whole column of a SELECT");
  const size_t mentions = level.mentions;
  bind_exprs(level, args, clause);
  refuse_if(level.mentions != mentions, "set_config of a column");
  const std::optional<Expr> name = binder.constant(*args[0], expr::kText, "set_config");
  const std::optional<Expr> value = binder.constant(*args[1], expr::kText, "set_config");
  const std::optional<Expr> is_local = binder.constant(*args[2], expr::kBoolean, "set_config");
  if (!name || !value || !is_local) return expr::null(expr::kText);  // It is only being described.
  if (name->is_null()) throw Error(code::kNullNotAllowed, "SET requires parameter name");
  binder.setting_changes.push_back({*name->value, value->value, *is_local == expr::boolean(true)});
  binder.setting_changes.back().apply_to(binder.environment.settings);
  return expr::text(binder.environment.settings.show(*name->value));
}

// ALTER SYSTEM takes effect by itself, so nothing is left to do for pg_reload_conf().
Expr reload_settings(const Level& level) {
  refuse_if_stored(level, "pg_reload_conf()");
  level.binder.environment.require(Right::kAdmin);
  return expr::boolean(true);
}

// Those after the width and the time may be named, as in TimescaleDB. The function itself tells them apart by
// their types.
std::vector<Expr> time_bucket_arguments(Level& level, Nodes args, Clause clause) {
  const auto is_named = [](const Node* arg) { return is(arg, PG_QUERY__NODE__NODE_NAMED_ARG_EXPR); };
  const size_t positional = std::ranges::find_if(args, is_named) - args.begin();
  std::vector<Expr> values = bind_exprs(level, args.first(positional), clause);
  for (const Node* arg : args.subspan(positional)) {
    const std::string_view name = is_named(arg) ? arg->named_arg_expr->name : "";
    const bool is_zone = name == "timezone" || name == "zone";
    if (positional < 2 || (!is_zone && name != "origin" && name != "offset")) {
      throw Error(code::kUndefinedFunction,
                  "time_bucket takes a width and a time, and then timezone, origin or \"offset\" by name");
    }
    const Type time = values[1].untyped ? expr::kTimestamp : values[1].type;
    const Type type = is_zone                                   ? expr::kText
                      : name == "offset" && expr::is_time(time) ? expr::kInterval
                                                                : time;
    values.insert(is_zone ? values.begin() + 2 : values.end(),
                  expr::assign(bind_expr(level, *arg->named_arg_expr->arg, clause), type, level.context()));
  }
  return values;
}

size_t outer_mentions(const Level& level) {
  return level.outer ? level.outer->mentions + outer_mentions(*level.outer) : 0;
}

bool has_array_of_fractions(const PgQuery__FuncCall& call, const std::string& name) {
  if (!name.starts_with("percentile_") || call.n_args != 1) return false;
  const Node* fractions = call.args[0];
  return is(fractions, PG_QUERY__NODE__NODE_A_ARRAY_EXPR) ||
         (is(fractions, PG_QUERY__NODE__NODE_TYPE_CAST) && element_type_of(*fractions->type_cast->type_name));
}

// There is no type for arrays, so it gives the text of one.
Expr bind_percentiles(Level& level, expr::AggregateCall aggregate,
                      const std::optional<std::vector<Expr>>& fractions) {
  constexpr size_t kFractionsMax = 128;
  refuse_before_layout_8("an array of percentiles");
  if (fractions && fractions->size() > kFractionsMax)
    throw Error(sqlstate::kLimitExceeded, "an array of percentiles can have at most {} fractions",
                kFractionsMax);
  const Expr count =
      expr::plan_aggregate({"count", aggregate.order, aggregate.filter}, level.states, Level::kFirstState);
  if (!fractions) return expr::null(expr::kText);
  std::vector<Expr> results;
  for (const Expr& fraction : *fractions) {
    aggregate.args = {fraction};
    level.binder.note_copy(aggregate.order.front());
    Expr result = expr::plan_aggregate(aggregate, level.states, Level::kFirstState);
    const bool is_flag = result.type == expr::kBoolean;
    result = expr::cast(std::move(result), expr::kText, level.context());
    results.push_back(is_flag ? level.call("left", {result, expr::number("1")}) : result);
  }
  return level.call("case", {level.call(">", {count, expr::number("0")}),
                             expr::make_call("array of", expr::kText, std::move(results))});
}

Expr bind_plain_aggregate(Level& level, const PgQuery__FuncCall& call, const std::string& name,
                          Clause clause) {
  const size_t own_before = level.mentions;
  const size_t outer_before = outer_mentions(level);
  constexpr Clause kInside{"the argument of an aggregate"};
  const bool has_array = has_array_of_fractions(call, name);
  PgQuery__FuncCall bare = call;
  bare.n_args = 0;
  const expr::AggregateCall aggregate = bind_aggregate(level, has_array ? bare : call, name, kInside);
  // PostgreSQL counts such an aggregate as the outer query's.
  refuse_if(level.mentions == own_before && outer_mentions(level) > outer_before,
            "an aggregate of only an outer query's columns");
  if (!clause.aggregates)
    throw Error(code::kGrouping, "aggregate functions are not allowed in {}", clause.name);
  if (!has_array) return expr::plan_aggregate(aggregate, level.states, Level::kFirstState);
  return bind_percentiles(level, aggregate, bind_array(level, *call.args[0], expr::kDouble, kInside));
}

// In a select list, generate_series joins every row with its values.
Expr bind_series_as_value(Level& level, Nodes args, Clause clause) {
  refuse_if(clause.name != "SELECT" || has_series(level) || !level.scope.names.empty(),
            "generate_series outside FROM, other than once in a SELECT without FROM,");
  Plan series = bind_series(level, args);
  const Type type = series.types.front();
  level.subqueries.push_back({Join::Kind::kInner, std::move(series)});
  return expr::column(Level::kFirstSubquery + level.subqueries.size() - 1, type);
}

}  // namespace

bool has_series(const Level& level) {
  return std::ranges::count(level.subqueries, Join::Kind::kInner, &Level::Subquery::kind) > 0;
}

expr::AggregateCall bind_aggregate(Level& level, const PgQuery__FuncCall& call, const std::string& name,
                                   Clause inside) {
  expr::AggregateCall aggregate{.name = name, .args = bind_exprs(level, MILLRACE_LIST(call, args), inside)};
  if (aggregate.args.empty() && !call.agg_star && name == "count") {
    throw Error(code::kWrongObjectType, "count(*) must be used to call a parameterless aggregate function");
  }
  aggregate.distinct = call.agg_distinct;
  if (call.agg_filter)
    aggregate.filter = bind_condition(level, *call.agg_filter, {"FILTER", inside.aggregates});

  if (static_cast<bool>(call.agg_within_group) != (name.starts_with("percentile_") || name == "mode")) {
    throw Error(code::kWrongObjectType,
                "WITHIN GROUP goes with percentile_cont, percentile_disc and mode, and only them");
  }
  if (name == "string_agg") {
    for (const Node* node : MILLRACE_LIST(call, agg_order)) {
      Order key = order_by(bind_expr(level, *node->sort_by->node, inside), *node->sort_by);
      aggregate.order_by.push_back({std::move(key.value), key.descending, key.nulls_first});
    }
    level.joins_strings_as_they_come |= call.n_agg_order == 0 && !call.agg_distinct;
  } else if (call.n_agg_order > (call.agg_within_group ? 1 : 0)) {
    unsupported("ORDER BY within an aggregate other than string_agg");
  } else if (call.agg_within_group) {
    const PgQuery__SortBy& how = *call.agg_order[0]->sort_by;
    const Order order = order_by(bind_expr(level, *how.node, inside), how);
    aggregate.order = {order.value};
    aggregate.descending = order.descending;
  } else if (name == "first" || name == "last") {
    aggregate.order = level.scope.record_order;
    refuse_if(aggregate.order.empty(),
              fmt::format("{}() over anything but the records of one stream table", name));
  }
  // The filter guards subqueries as CASE does.
  const auto guard = [&](Expr& value) {
    if (aggregate.filter && !uses_only(value, 0, Level::kFirstSubquery))
      value = level.call("case", {*aggregate.filter, std::move(value)});
  };
  std::ranges::for_each(call.agg_within_group ? aggregate.order : aggregate.args, guard);
  std::ranges::for_each(aggregate.order_by, guard, &expr::AggregateCall::Key::value);
  return aggregate;
}

Expr bind_function(Level& level, const PgQuery__FuncCall& call, Clause clause) {
  const std::string name = builtin_name(MILLRACE_LIST(call, funcname));
  const Nodes args = MILLRACE_LIST(call, args);
  refuse_if(call.func_variadic, "VARIADIC");
  if (call.over) {
    if (!clause.windows) throw Error(code::kWindowing, "window functions are not allowed in {}", clause.name);
    return bind_window_function(level, call, name);
  }
  if (expr::is_aggregate(name)) return bind_plain_aggregate(level, call, name, clause);
  if (is_window_function(name)) {
    refuse_if(call.agg_within_group, fmt::format("the hypothetical-set aggregate {}", name));
    throw Error(code::kWrongObjectType, "window function {} requires an OVER clause", name);
  }
  if (call.agg_star || call.agg_distinct || call.agg_filter || call.n_agg_order > 0) {
    unsupported(fmt::format("aggregate {}", name));
  }
  if (name == "generate_series") return bind_series_as_value(level, args, clause);
  if (name == "current_setting" && !args.empty() && level.context().now)
    return current_setting(level.binder, args);
  if (name == "current_schemas" && args.size() == 1 && level.context().now)
    return current_schemas(level.binder, *args.front());
  if (name == "session" || name == "session_window")
    throw session_windows(*level.binder.environment.catalog, nullptr);
  if (name == "set_config") return set_config(level, call, clause);
  if (name == "pg_has_role") return bind_has_role(level, args, clause);
  if (name == "time_bucket") return level.call(name, time_bucket_arguments(level, args, clause));
  if (name == "pg_reload_conf" && args.empty()) return reload_settings(level);
  if (std::optional<Expr> found = bind_catalog_function(level, name, args)) return std::move(*found);
  if (args.empty()) return bind_keyword_function(level, name);
  return level.call(name, bind_exprs(level, args, clause));
}

Expr bind_keyword_function(const Level& level, const std::string& name) {
  if (name == "pg_backend_pid" && level.context().now)
    return expr::constant(expr::kInteger, level.binder.environment.pid);
  if (name == "current_schema") return current_schema(level.binder);
  const std::optional<std::string> fact = session_fact(level.binder.environment, name);
  refuse_if(fact && level.binder.defines_transform, name + " in a transform");
  return fact ? expr::text(*fact) : level.call(name, {});
}

Order order_by(Expr value, const PgQuery__SortBy& how) {
  refuse_if(how.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_USING, "ORDER BY ... USING");
  const bool descending = how.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  const bool by_default = how.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT;
  refuse_if(value.type == expr::kJsonb, "ordering by jsonb");
  return {typed(std::move(value)), descending,
          by_default ? descending : how.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST};
}

}  // namespace millrace::query
