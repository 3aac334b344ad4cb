// What a FROM clause can name: tables, views, and functions that give rows.
#include <fmt/ranges.h>

#include "base/finalized.h"
#include "catalog/model/schemas.h"
#include "expr/types.h"
#include "format/zone.h"
#include "query/bind/as_of.h"
#include "query/bind/former_columns.h"
#include "query/bind/level.h"
#include "query/bind/names.h"
#include "query/bind/policies.h"
#include "query/bind/previous.h"
#include "query/bind/stacked_windows.h"
#include "query/bind/stored_query.h"
#include "query/bind/view_advice.h"
#include "query/bind/window_spec.h"
#include "query/exec/core/stage.h"
#include "query/exec/streams/reference_rows.h"
#include "query/exec/streams/sources.h"
#include "query/exec/streams/subscription_source.h"
#include "query/parse/errors.h"
#include "query/plan/stored_times.h"
#include "window/definition/attribute.h"

namespace millrace::query {
namespace {

std::vector<std::string> names_of(const Schema& columns) {
  std::vector<std::string> names;
  for (const Field& field : columns) names.push_back(field.name);
  return names;
}

Relation named(Binder& binder, Plan plan, const std::string& table, const PgQuery__Alias* alias) {
  std::vector<std::string> columns = names_of(plan.source_columns);
  return name_relation(binder, std::move(plan), table, std::move(columns), alias);
}

void mark_columns(Scope& scope, std::span<const uint32_t> key, const ColumnRules& rules) {
  for (uint32_t column = 0; column < scope.names.size(); ++column)
    scope.names[column].modifier = {true, rule_of(rules, column).length_max};
  for (const uint32_t column : key) scope.names[column].in_key = true;
}

// `width` is that of the table, which a plain view may know with fewer columns than it has.
void watch_column(const Binder& binder, uint32_t table, size_t width, Scope& scope) {
  WatchedColumn* const watched = binder.watched;
  if (watched != nullptr && watched->table == table && watched->column < width)
    scope.names[watched->column].watched = watched;
}

// Within a plain view, `name` may be one that the table no longer has.
Relation scan(Binder& binder, const partition::TablePtr& table, bool aside, const std::string& name,
              const PgQuery__Alias* alias) {
  // A record that is set aside may have no values but its text.
  if (aside) binder.environment.require(Right::kRead, table->id, table->name);
  const std::optional<Expr> visible = require_rows(binder, table->id, table->name);
  table->check_is_whole();
  binder.reads_records = true;
  Schema columns = aside ? partition::aside_schema(*table) : table->schema;
  if (FormerColumns* former = binder.environment.former_columns; aside && former != nullptr)
    former->narrow_aside(columns);
  Relation relation =
      named(binder, Plan(TableScan{table, row_range(0, columns.size()), aside}, columns), name, alias);
  watch_column(binder, table->id, table->schema.size(), relation.scope);
  if (aside) return relation;
  if (visible) {
    const partition::TablePtr whole = catalog::find(binder.environment.whole_catalog()->tables, table->id);
    keep_visible(relation, Plan(TableScan{whole, row_range(0, whole->schema.size())}, whole->schema),
                 *visible);
  }
  mark_columns(relation.scope, table->key, table->rules);
  relation.scope.record_order.push_back(relation.plan.column(table->event_time));
  for (const uint32_t column : table->key) {
    if (column != table->event_time) relation.scope.record_order.push_back(relation.plan.column(column));
  }
  return relation;
}

std::optional<Relation> find_with_query(Level& level, const std::string& name, const PgQuery__Alias* alias) {
  for (Level* owner = &level; owner; owner = owner->outer) {
    const auto found = owner->with_queries.find(name);
    if (found == owner->with_queries.end()) continue;
    level.binder.note_copy(found->second.plan);
    return name_relation(level.binder, found->second, name, alias);
  }
  return std::nullopt;
}

std::optional<Relation> find_in_catalog(Binder& binder, const std::string& schema, const std::string& name,
                                        const PgQuery__Alias* alias) {
  const catalog::State& state = *binder.environment.catalog;
  if (!state.has_schemas() && schema != catalog::kPublic) return std::nullopt;
  const std::string key = key_of(state, {schema, name});
  if (const auto table = state.stream_table(key)) return scan(binder, table, false, name, alias);
  if (const auto view = catalog::find(state.views, key)) {
    const std::optional<Expr> visible = require_rows(binder, view->id, key);
    if (const auto table = catalog::find(state.tables, view->table)) table->check_is_whole();
    binder.reads_records = true;
    Relation windows = named(binder, bind_materialized_view(binder, view), name, alias);
    windows.scope.names.back().is_hidden = true;
    if (visible) {
      keep_visible(windows,
                   bind_materialized_view(binder, binder.environment.whole_catalog()->views.find(view->id)),
                   *visible, windows.plan.width() - view->columns.size());
    }
    // A view on it has a window_status of its own.
    windows.scope.names.end()[-2].is_hidden = binder.defines_materialized_view && view->is_of_rows();
    return windows;
  }
  if (const auto table = catalog::find(state.reference_tables, key)) {
    const std::optional<Expr> visible = require_rows(binder, table->id, key);
    binder.needs_confirmed_catalog = true;
    // Within a plain view, `table` has the columns that the view knew.
    const auto whole = catalog::find(binder.environment.whole_catalog()->reference_tables, table->id);
    Relation rows =
        named(binder, Plan(reference_rows(whole, table->columns.size()), table->columns), name, alias);
    mark_columns(rows.scope, table->key, table->rules);
    watch_column(binder, table->id, table->columns.size(), rows.scope);
    if (visible)
      keep_visible(rows, Plan(reference_rows(whole, whole->columns.size()), whole->columns), *visible);
    return rows;
  }
  if (const auto view = catalog::find(state.plain_views, key)) {
    binder.environment.require(Right::kRead, view->id, key);
    return name_relation(binder, bind_plain_view(binder, *view), name, alias);
  }
  const partition::TablePtr table = state.table_of_aside(key);
  return table ? std::optional(scan(binder, table, true, name, alias)) : std::nullopt;
}

std::optional<Relation> find_virtual(Binder& binder, std::string_view schema, const std::string& name,
                                     const PgQuery__Alias* alias) {
  const Environment& environment = binder.environment;
  for (const VirtualTable& table : *environment.virtual_tables) {
    if (table.name != name || table.schema != schema) continue;
    if (table.is_new) refuse_until_finalized(table.schema + "." + name);
    const Viewer session{environment.user, environment.whole_catalog(), session_path(environment, true),
                         environment.all_settings()};
    const auto open_for = [table, session](const std::set<uint32_t>& needed) {
      Viewer viewer = session;
      for (uint32_t column = 0; column < table.columns.size(); ++column) {
        if (!needed.contains(column)) viewer.unused_columns.insert(table.columns[column].name);
      }
      return [rows = table.rows, batches = table.batches, viewer](Run& run) {
        if (run.rights) run.rights->rely_on_all(viewer.catalog);
        return batches ? open_batches(batches(viewer)) : open_rows([rows, viewer] { return rows(viewer); });
      };
    };
    const Rows every = row_range(0, table.columns.size());
    const Opaque source{.label = table.schema + "." + name,
                        .open = open_for({every.begin(), every.end()}),
                        .open_for = open_for};
    Query all{Plan(source, table.columns), names_of(table.columns)};
    if (environment.former_columns != nullptr) environment.former_columns->narrow(table, all);
    return name_relation(binder, std::move(all), name, alias);
  }
  return std::nullopt;
}

// An older release may have stored a view whose text names another database, and means this one.
bool is_in_stored_view(const Level& level) {
  return level.binder.environment.catalog_outside_view != nullptr;
}

Relation find_relation(Level& level, const QualifiedName& name, const PgQuery__Alias* alias) {
  if (std::optional<Relation> query =
          name.schema.empty() ? find_with_query(level, name.name, alias) : std::nullopt)
    return std::move(*query);
  Binder& binder = level.binder;
  std::vector<std::string> path = schemas_to_search(binder.environment, name);
  // A stored view knows only the relations that it was made from. No system relation of a later release may
  // hide them.
  if (is_in_stored_view(level)) {
    const std::vector<std::string> given = path;
    std::erase_if(path, catalog::is_system_schema);
    std::ranges::copy_if(given, std::back_inserter(path), catalog::is_system_schema);
  }
  for (const std::string& schema : path) {
    const bool is_system = catalog::is_system_schema(schema);
    std::optional<Relation> found = is_system ? find_virtual(binder, schema, name.name, alias)
                                              : find_in_catalog(binder, schema, name.name, alias);
    if (!found) continue;
    if (is_system && name.schema.empty()) binder.environment.bare_system_names.insert(name.name);
    for (Scope::Name& column : found->scope.names) column.schema = alias ? "" : schema;
    return std::move(*found);
  }
  throw undefined_relation(name.text());
}

// The arguments of a call, by the names of the function's parameters. Those not given are null.
std::vector<const Node*> arrange(const PgQuery__FuncCall& call, std::string_view function,
                                 const std::vector<std::string_view>& parameters, size_t required) {
  std::vector<const Node*> args(parameters.size());
  const auto misused = [&] {
    return Error(code::kUndefinedFunction, "the arguments of {} are ({})", function,
                 fmt::join(parameters, ", "));
  };
  for (size_t place = 0; const Node* arg : MILLRACE_LIST(call, args)) {
    if (is(arg, PG_QUERY__NODE__NODE_NAMED_ARG_EXPR)) {
      place = std::ranges::find(parameters, arg->named_arg_expr->name) - parameters.begin();
      arg = arg->named_arg_expr->arg;
    }
    if (place >= args.size() || args[place]) throw misused();
    args[place++] = arg;
  }
  if (std::count(args.begin(), args.begin() + required, nullptr) > 0) throw misused();
  return args;
}

// The parts of a name that is written bare, as a string or as a parameter.
std::vector<std::string> name_argument(Binder& binder, const Node& node) {
  if (is(&node, PG_QUERY__NODE__NODE_COLUMN_REF)) return strings_of(MILLRACE_LIST(*node.column_ref, fields));
  const std::optional<Expr> name = binder.constant(node, expr::kText, "a name");
  refuse_if(!name, "a parameter as the name of a table or view");
  return {name->value.value_or("")};
}

// Likewise, for a table or view.
QualifiedName relation_argument(Binder& binder, const Node& node) {
  std::vector<std::string> parts = name_argument(binder, node);
  if (!is(&node, PG_QUERY__NODE__NODE_COLUMN_REF))
    return parse_name(*binder.environment.catalog, parts.front());
  if (parts.size() == 3 && binder.environment.catalog_outside_view) parts.erase(parts.begin());
  return name_in(parts);
}

std::optional<std::string> text_argument(Binder& binder, const Node* node) {
  const std::optional<Expr> text = node ? binder.constant(*node, expr::kText, "an argument") : std::nullopt;
  return text ? text->value : std::nullopt;
}

std::optional<Interval> interval_argument(Binder& binder, const Node& node, std::string_view what) {
  const std::optional<Expr> given = binder.constant(node, expr::kInterval, what);
  if (given && given->is_null()) throw Error(code::kNullNotAllowed, "{} must not be null", what);
  return given.transform(&Expr::as<Interval>);
}

bool is_interval(Binder& binder, const Node& node) {
  Level level{.binder = binder};
  return !is(&node, PG_QUERY__NODE__NODE_NAMED_ARG_EXPR) &&
         bind_expr(level, node, {"an argument"}).type == expr::kInterval;
}

// Those of HOP. An interval after the size is the offset, as in other systems.
std::vector<const Node*> window_arguments(Binder& binder, const PgQuery__FuncCall& call, bool hops) {
  std::vector<std::string_view> parameters{"table", "time", "size", "zone", "offset", "closed"};
  if (hops) parameters.insert(parameters.begin() + 2, "slide");
  const size_t zone = parameters.size() - 3;
  const bool offset_first = call.n_args > zone && is_interval(binder, *call.args[zone]);
  if (offset_first) std::swap(parameters[zone], parameters[zone + 1]);
  std::vector<const Node*> args = arrange(call, hops ? "HOP" : "TUMBLE", parameters, zone);
  if (offset_first) std::swap(args[zone], args[zone + 1]);
  if (!hops) args.insert(args.begin() + 3, args[2]);
  return args;
}

bool is_closed_right(Binder& binder, const Node* argument) {
  const std::string closed = text_argument(binder, argument).value_or("left");
  if (closed != "left" && closed != "right")
    throw Error(sqlstate::kInvalidParameter, "closed must be 'left' or 'right', not '{}'", closed);
  return closed == "right";
}

Relation bind_windows(Level& level, const PgQuery__FuncCall& call, bool hops, const PgQuery__Alias* alias) {
  Binder& binder = level.binder;
  const std::vector<const Node*> args = window_arguments(binder, call, hops);
  const QualifiedName table = relation_argument(binder, *args[0]);
  Relation rows = find_relation(level, table, nullptr);
  if (const auto* scan = std::get_if<ViewScan>(&rows.plan.source);
      scan && rows.plan.ops.size() == rows.scope.policy_ops)
    rows.scope.record_order = order_of_rows(*scan->view);
  const std::string column = name_argument(binder, *args[1]).back();
  const Scope::Name* time = rows.scope.find("", column);
  if (!time) throw Error(code::kUndefinedColumn, "column \"{}\" does not exist", column);
  if (time->value.type != expr::kTimestamp) {
    throw Error(code::kTypeMismatch, "windows need a timestamp with time zone, and \"{}\" is not one",
                column);
  }

  const std::optional<Interval> slide = interval_argument(binder, *args[2], "the length of a window");
  const std::optional<Interval> size = interval_argument(binder, *args[3], "the length of a window");
  const std::optional<Interval> offset =
      args[5] ? interval_argument(binder, *args[5], "the offset of a window") : Interval{};
  const std::string zone = text_argument(binder, args[4]).value_or("");
  if (!is_in_stored_view(level)) format::refuse_bare_offset(zone);
  // Any windows will do for describing a statement whose parameters have no values yet.
  window::WindowSpec spec =
      slide && size && offset ? window_spec(*size, *slide, zone, *offset) : window::WindowSpec{1s, 1s};
  spec.is_closed_right = is_closed_right(binder, args[6]);
  rows.plan.add(Hop{time->value, spec});

  std::vector<std::string> columns;
  columns.reserve(rows.plan.width());
  for (const Scope::Name& name : rows.scope.names) columns.push_back(name.column);
  columns.insert(columns.end(), {"window_start", "window_end"});
  Relation windowed = name_relation(binder, std::move(rows.plan), table.name, std::move(columns), alias);
  for (Scope::Name& name : windowed.scope.names) name.schema = alias ? "" : time->schema;
  for (size_t i = 0; i < rows.scope.names.size(); ++i) {
    Scope::Name& name = windowed.scope.names[i];
    name.modifier = rows.scope.names[i].modifier;
    name.watched = rows.scope.names[i].watched;
    name.is_hidden =
        rows.scope.names[i].is_hidden || name.column == "window_start" || name.column == "window_end";
  }
  // A view's windows have bounds of the same names, which are no record's time.
  if (spec.is_closed_right && column != "window_start" && column != "window_end")
    binder.interval_ends.note_window(column, is_in_stored_view(level));
  windowed.scope.record_order = std::move(rows.scope.record_order);
  return windowed;
}

// At `inner`, a level of its own, the columns to its left are outer values.
Expr time_argument(Level& inner, const Node& node, std::string_view function) {
  Expr time = bind_expr(inner, node, {"functions in FROM"});
  refuse_if(!inner.subqueries.empty(),
            fmt::format("EXISTS or IN with a subquery in the time of {}", function));
  if (!time.untyped && !expr::is_time(time.type))
    throw Error(code::kTypeMismatch, "the time of {} must be a timestamp, not {}", function,
                time.type.name());
  time = expr::assign(std::move(time), expr::kTimestamp, inner.context());
  inner.binder.infer_parameters(time);
  return time;
}

Relation bind_previous(Level& level, const PgQuery__FuncCall& call, const PgQuery__Alias* alias) {
  refuse_until_finalized("PREVIOUS");
  const std::vector<const Node*> args = arrange(call, "PREVIOUS", {"table", "time", "within"}, 2);
  const QualifiedName table = relation_argument(level.binder, *args[0]);
  Relation records = find_relation(level, table, alias);
  if (args[2] == nullptr) {
    throw Error(sqlstate::kInvalidParameter,
                "PREVIOUS must say how far it looks back; write PREVIOUS({}, <time>, within => '1 hour')",
                table.text());
  }
  Level inner{.binder = level.binder, .outer = &level};
  const Expr time = time_argument(inner, *args[1], "PREVIOUS");
  // Any length will do for describing a statement whose parameters have no values yet.
  const std::optional<Interval> given = interval_argument(level.binder, *args[2], "within");
  const Duration within = given ? duration_of(*given, "within") : 1s;
  if (within <= 0us || within > window::WindowSpec::kSizeMax) {
    throw Error(sqlstate::kInvalidParameter, "within must be more than zero, and at most {} days",
                window::WindowSpec::kSizeMax / 24h);
  }
  Relation rows = records_before(std::move(records), table.text(), time, within);
  add_scalars(inner, rows.plan);
  return rows;
}

Relation bind_as_of(Level& level, const PgQuery__FuncCall& call, const PgQuery__Alias* alias) {
  const std::vector<const Node*> args = arrange(call, "AS_OF", {"dimension", "time", "closed"}, 2);
  const QualifiedName table = relation_argument(level.binder, *args[0]);
  Relation dimension = find_relation(level, table, alias);
  Level inner{.binder = level.binder, .outer = &level};
  Expr time = time_argument(inner, *args[1], "AS_OF");
  if (args[2] != nullptr) refuse_before_layout_8("closed in AS_OF");
  if (is_closed_right(level.binder, args[2])) time = expr::call(window::kJustBefore, {std::move(time)});
  Relation rows = rows_in_force(std::move(dimension), table.text(), time);
  // Nobody can be asked for `closed` while it is refused.
  if (const auto column = column_under_casts(*args[1]); column && args[2] == nullptr && has_layout_8())
    level.binder.interval_ends.note_join(table.name, *column, is_in_stored_view(level));
  add_scalars(inner, rows.plan);
  return rows;
}

Relation bind_subscription(Binder& binder, const PgQuery__FuncCall& call, const PgQuery__Alias* alias) {
  const std::vector<const Node*> args = arrange(call, "subscribe", {"view", "emit", "after", "since"}, 1);
  const QualifiedName given = relation_argument(binder, *args[0]);
  const std::string name =
      catalog::is_system_schema(given.schema) ? "" : find_key(binder.environment, given).value_or("");
  const auto view = catalog::find(binder.environment.catalog->views, name);
  if (!view) {
    throw not_a_view(*binder.environment.catalog, name,
                     {sqlstate::kUndefinedTable, "materialized view \"{}\" does not exist", given.text()});
  }
  const std::optional<Expr> visible = require_rows(binder, view->id, name);

  refuse_if(catalog::is_draft_id(view->plan_id()),
            "subscribing to a view before its transaction has committed");

  window::SubscribeRequest request{
      .views = {view}, .emit = window::parse_emit(text_argument(binder, args[1]).value_or("all"))};
  if (visible) request.filters[view->id] = request.policies[view->id] = *visible;
  if (std::optional<std::string> cursor = text_argument(binder, args[2]))
    request.after.push_back(std::move(*cursor));
  const std::optional<Expr> since =
      args[3] ? binder.constant(*args[3], expr::kTimestamp, "since") : std::nullopt;
  if (since && !since->is_null()) request.from = timestamp(since->as<int64_t>());

  binder.subscribes = true;
  const Opaque source{"a subscription to " + name, SubscriptionSource{request}, true};
  Relation rows = named(binder, Plan(source, subscription_columns(*view)), "subscribe", alias);
  // A statement's columns are described before its parameters have values, so only a literal can add to `*`.
  const bool shows_changes =
      request.emit == window::Emit::kChanges && is(args[1], PG_QUERY__NODE__NODE_A_CONST);
  for (Scope::Name& column : std::span(rows.scope.names).last(kChangeColumns + kEdgeColumns))
    column.is_hidden = true;
  for (Scope::Name& column : std::span(rows.scope.names).last(kChangeColumns))
    column.is_hidden = !shows_changes;
  return rows;
}

// jsonb_array_elements, jsonb_each, and their forms that give text.
Relation bind_unnest(Level& level, const PgQuery__RangeFunction& function, const PgQuery__FuncCall& call,
                     const std::string& name) {
  // At a level of its own, columns to its left are outer values.
  Level inner{.binder = level.binder, .outer = &level};
  Expr container = bind_expr(inner, *arrange(call, name, {"from_json"}, 1)[0], {"functions in FROM"});
  refuse_if(!inner.subqueries.empty(), "a correlated subquery in " + name);
  if (!container.untyped && container.type != expr::kJsonb)
    throw Error(code::kUndefinedFunction, "function {}({}) does not exist", name, container.type.name());
  const Unnest unnest{.container = expr::assign(std::move(container), expr::kJsonb),
                      .of_object = name.starts_with("jsonb_each"),
                      .as_text = name.ends_with("_text")};
  Plan plan(Values{{{}}}, {});
  plan.add(unnest);
  std::vector<std::string> columns{"key", "value", "ordinality"};
  if (!unnest.of_object) columns.erase(columns.begin());
  if (!function.ordinality) columns.pop_back();
  add_scalars(inner, plan);
  Relation rows = name_relation(level.binder, std::move(plan), name, std::move(columns), function.alias);
  if (rows.scope.names.size() == 1) {  // The function's own name then stands for its value too.
    Scope::Name whole = rows.scope.names[0];
    whole.column = whole.table;
    whole.is_hidden = true;
    rows.scope.names.push_back(std::move(whole));
  }
  return rows;
}

}  // namespace

Relation bind_table(Level& level, const PgQuery__RangeVar& table) {
  return find_relation(
      level, is_in_stored_view(level) ? QualifiedName{table.schemaname, table.relname} : name_in(table),
      table.alias);
}

Plan bind_series(Level& level, Nodes nodes) {
  // At a level of its own, columns to its left are outer values.
  Level inner{.binder = level.binder, .outer = &level};
  std::vector<Expr> args = bind_exprs(inner, nodes, {"functions in FROM"});
  refuse_if(!inner.subqueries.empty(), "EXISTS or IN with a subquery in generate_series");
  if (args.size() != 2 && args.size() != 3) {
    throw Error(code::kUndefinedFunction, "the arguments of generate_series are (start, stop [, step])");
  }
  Type type = expr::common_type(std::span(args).first(2), "generate_series");
  if (type == expr::kDate || type == expr::kText) type = expr::kTimestamp;
  const bool of_times = type == expr::kTimestamp || type.id == TypeId::kLocalTimestamp;
  if (!of_times) {
    if (args.size() == 2) args.push_back(expr::number("1"));
    type = expr::common_type(args, "generate_series");
    if (type == expr::kSmallint) type = expr::kInteger;
    if (type != expr::kInteger && type != expr::kBigint) unsupported("generate_series of " + type.name());
  } else if (args.size() == 2) {
    throw Error(code::kUndefinedFunction, "generate_series of timestamps needs a step");
  }
  const auto as = [&](size_t i, Type to) { return expr::assign(std::move(args[i]), to, level.context()); };
  Series series{as(0, type), as(1, type), as(2, of_times ? expr::kInterval : type), level.context().zone};
  place_series(series, level.context());
  Plan plan(std::move(series), {{"generate_series", type}});
  add_scalars(inner, plan);
  return plan;
}

Relation bind_table_function(Level& level, const PgQuery__RangeFunction& function) {
  refuse_if(function.is_rowsfrom || function.n_coldeflist > 0, "ROWS FROM or a column definition list");
  const Node& node = *items_of(*function.functions[0]).front();
  if (!is(&node, PG_QUERY__NODE__NODE_FUNC_CALL)) unsupported(describe(node) + " in FROM");
  const PgQuery__FuncCall& call = *node.func_call;
  const std::string name = builtin_name(MILLRACE_LIST(call, funcname));
  if (name == "jsonb_array_elements" || name == "jsonb_array_elements_text" || name == "jsonb_each" ||
      name == "jsonb_each_text")
    return bind_unnest(level, function, call, name);
  refuse_if(function.ordinality, "WITH ORDINALITY");
  if (name == "hop" || name == "tumble") return bind_windows(level, call, name == "hop", function.alias);
  if (name == "as_of") return bind_as_of(level, call, function.alias);
  if (name == "previous") return bind_previous(level, call, function.alias);
  if (name == "subscribe") return bind_subscription(level.binder, call, function.alias);
  if (name == "session") {
    const catalog::State& state = *level.binder.environment.catalog;
    const std::optional<std::string> key =
        call.n_args > 0 ? find_key(level.binder.environment, relation_argument(level.binder, *call.args[0]))
                        : std::nullopt;
    throw session_windows(state, state.stream_table(key.value_or("")));
  }
  if (name != "generate_series") unsupported(fmt::format("function {} in FROM", name));
  return name_relation(level.binder, bind_series(level, MILLRACE_LIST(call, args)), name,
                       {function.alias ? function.alias->aliasname : name}, function.alias);
}

}  // namespace millrace::query
