// Creating views. Whoever may read what a view reads may create it, and then owns it.
#include "query/command/views.h"

#include "catalog/model/rollups.h"
#include "catalog/model/schemas.h"
#include "catalog/model/stacked_views.h"
#include "catalog/model/user_changes.h"
#include "catalog/model/view_changes.h"
#include "expr/rewrite.h"
#include "partition/clock/client.h"
#include "query/bind/stacked_windows.h"
#include "query/bind/stored_query.h"
#include "query/command/command.h"
#include "query/command/cut_window.h"
#include "query/command/drop_column.h"
#include "query/command/open_fields.h"
#include "query/command/retention.h"
#include "query/parse/errors.h"
#include "window/definition/demands.h"
#include "window/definition/end_set.h"
#include "window/definition/replacement.h"
#include "window/source/survey.h"

namespace millrace::query {
namespace {

// Records, or the saved windows that stand in for them, are kept until their windows are final.
void check_retention(const Environment& environment, const catalog::ViewDef& view) {
  const partition::TablePtr table = catalog::find(environment.catalog->tables, view.table);
  const Duration size = window::window_of(view.plan).size;
  const catalog::Views::Ptr rollup = catalog::rollup_under(*environment.catalog, view);
  const partition::TablePtr held =
      rollup ? catalog::saved_windows_of(*environment.catalog, rollup->id) : table;
  if (size <= held->options.retention.value_or(size)) return;
  environment.rights_used.emplace(table->id, Right::kAdmin);
  if (environment.catalog->allows(environment.user, Right::kAdmin, table->id)) return;
  throw Error(sqlstate::kNotAllowed,
              "permission denied: a window that is longer than the retention of \"{}\" needs admin on {}",
              rollup ? rollup->name : table->name, rollup ? "its table" : "it");
}

// Whether a condition on a group's aggregates, or one of its alternatives, holds only if it has no records.
bool asks_for_empty_group(const Expr& condition, const window::ViewPlan& plan, const Schema& columns) {
  if (condition.is_call("and") || condition.is_call("or")) {
    return std::ranges::any_of(condition.args,
                               [&](const Expr& term) { return asks_for_empty_group(term, plan, columns); });
  }
  // The kind of the state in this column, if every record counts in it.
  const auto kind_at = [&](uint32_t column) -> std::optional<expr::State::Kind> {
    const size_t first = window::ViewPlan::kFirstKey + plan.keys.size();
    if (column < first) return std::nullopt;
    const expr::State& state = plan.states.at(column - first);
    const auto is_never_null = [&](const Expr& input) {
      return input.is_column() && (input.index >= columns.size() || columns[input.index].not_null);
    };
    if (state.filter || !std::ranges::all_of(state.inputs, is_never_null)) return std::nullopt;
    return state.kind;
  };
  if (condition.is_call("is null")) return condition.args[0].is_column() && kind_at(condition.args[0].index);
  const std::optional<expr::Bound> bound = expr::as_bound(condition);
  if (!bound || kind_at(bound->column) != expr::State::Kind::kCount) return false;
  using enum expr::Bound::Relation;
  if (bound->relation == kGreater || bound->relation == kGreaterOrEqual) return false;
  return std::ranges::all_of(bound->values, [&](const Expr& value) {
    return value.as<int64_t>() <= (bound->relation == kLess ? 1 : 0);
  });
}

// An alarm for silence is often written so, and would never ring.
void warn_if_waiting_for_nothing(SessionState& session, const catalog::State& state,
                                 const catalog::ViewDef& view) {
  const window::ViewPlan plan = window::parse_plan(view.plan);
  const catalog::Views::Ptr source = state.views.find(view.source);
  const Schema& columns = source ? source->columns : catalog::find(state.tables, view.table)->schema;
  if (!plan.having || !asks_for_empty_group(*plan.having, plan, columns)) return;
  session.warn(
      Error(code::kWarning,
            "view \"{}\" asks for groups without records, but such a group has no row, so that condition "
            "is never true; to find silent senders, use a longer window and test max() of the event time",
            view.name));
}

// Zero if the name is free.
uint32_t id_to_replace(const Environment& environment, const auto& views, const std::string& name,
                       std::string_view kind) {
  if (!environment.catalog->has_relation(name)) return 0;
  const auto old = catalog::find(views, name);
  if (!old) throw Error(code::kWrongObjectType, "\"{}\" is not a {}", name, kind);
  environment.require(Right::kOwn, old->id, name);
  return old->id;
}

// Whichever release stored it, for a table that has come to have so many columns.
Bytes widened_plan(const catalog::ViewDef& view, uint32_t table_columns) {
  window::ViewPlan plan = window::parse_plan(view.plan);
  const auto widen = [&](Expr& value) {
    value = expr::remap_columns(value, [&](uint32_t column) {
      return column < plan.table_columns ? column : column - plan.table_columns + table_columns;
    });
  };
  if (plan.filter) widen(*plan.filter);
  std::ranges::for_each(plan.keys, widen);
  for (expr::State& state : plan.states) for_each_expr(state, widen);
  plan.table_columns = table_columns;
  plan.revise_every.reset();
  plan.restate_within.reset();
  return to_bytes(plan);
}

// Neither a roll-up nor the source of another view can be replaced, but the script that made it may be run
// again.
bool repeats_fixed_view(const catalog::State& state, const catalog::ViewDef& view) {
  const auto old = catalog::find(state.views, view.id);
  return (catalog::saved_windows_of(state, view.id) || !catalog::views_above(state, view.id).empty()) &&
         computes_alike(*old, view);
}

std::optional<catalog::ReplaceView> with_new_options(const catalog::ViewDef& old,
                                                     const catalog::ViewDef& repeated) {
  window::ViewPlan plan = window::parse_plan(old.plan);
  const window::ViewPlan wanted = window::parse_plan(repeated.plan);
  if (plan.revise_every == wanted.revise_every && plan.restate_within == wanted.restate_within)
    return std::nullopt;
  plan.revise_every = wanted.revise_every;
  plan.restate_within = wanted.restate_within;
  catalog::ReplaceView replace{
      .view = old, .keeps_results = true, .source_fingerprint = catalog::fingerprint(old)};
  replace.view.plan = to_bytes(plan);
  replace.view.sql = repeated.sql;
  replace.view.zone = repeated.zone;
  replace.view.date_style = repeated.date_style;
  return replace;
}

}  // namespace

bool computes_alike(const catalog::ViewDef& stored, const catalog::ViewDef& view) {
  const uint32_t table_columns = window::parse_plan(view.plan).table_columns;
  return stored.table == view.table && stored.source == view.source && stored.dimensions == view.dimensions &&
         stored.columns == view.columns && stored.time_column == view.time_column &&
         widened_plan(stored, table_columns) == widened_plan(view, table_columns);
}

catalog::ViewDef define_view(Binder& binder, const PgQuery__CreateTableAsStmt& create) {
  refuse_if(create.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW, "EXPLAIN CREATE TABLE AS");
  refuse_if(create.into->skip_data, "WITH NO DATA");
  ViewOptions options;
  for (const Option& option : options_of(MILLRACE_LIST(*create.into, options))) {
    if (option.name == "revise_every") {
      options.revise_every = duration_of(option);
    } else if (option.name == "restate_within") {
      options.restate_within = restate_within_of(option);
    } else if (option.name != "retention") {
      throw Error(sqlstate::kInvalidParameter,
                  "unrecognized view option \"{}\"; there are restate_within, retention and revise_every",
                  option.name);
    }
  }
  catalog::ViewDef view = bind_view(binder, *create.query, MILLRACE_LIST(*create.into, col_names), options);
  refuse_if(binder.environment.uses_temporary_table, "a view of a temporary table");
  // Whoever may read a plain view need have no right on its table.
  for (const auto& [id, name] : binder.environment.relations_used)
    refuse_if(binder.environment.catalog->plain_views.contains(name),
              "a materialized view over a plain view");
  view.name = new_key(binder.environment, name_in(*create.into->rel));
  view.zone = binder.environment.context.zone;
  view.date_style = binder.environment.settings.show("DateStyle");
  return view;
}

// A zone may have had other rules at the time of the oldest records or saved windows. If those cannot be
// reached, or come later, the windows that are cut fail instead.
Task<> check_old_windows(SessionState& session, const catalog::ViewDef& source, window::WindowSpec windows) {
  constexpr Duration kPatience = 3s;
  const partition::TablePtr table = catalog::find(session.engine.catalog.state()->tables, source.table);
  if (!table || windows.zone == window::window_of(source.plan).zone) co_return;
  partition::Router& router = session.engine.router();
  Timestamp from = kEndOfTime;
  try {
    const window::Survey found = co_await window::survey_leaders(
        router, {table->id, table->partition_ids(), window::kUsableTime, {.confirmed = true}}, kPatience);
    if (found.extent) from = found.extent->begin;
    const partition::ClockState marks = (co_await partition::read_clock(router, table->id)).marks;
    if (const partition::RollupMark* rollup = marks.rollups.of_view(source.plan_id());
        rollup != nullptr && rollup->written)
      from = std::min(from, rollup->written->begin);
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
  }
  check_whole_windows(source, windows, from);
}

Task<std::string> create_view(SessionState& session, Binder& binder, const Statement& statement) {
  const PgQuery__CreateTableAsStmt& create = *statement.tree().create_table_as_stmt;
  catalog::ViewDef view = define_view(binder, create);
  view.sql = statement.text();
  check_retention(binder.environment, view);
  warn_if_waiting_for_nothing(session, *binder.environment.catalog, view);
  const bool may_replace = statement.replaces_materialized_view();
  if (may_replace && create.if_not_exists)
    throw Error(code::kSyntax, "OR REPLACE cannot go with IF NOT EXISTS");
  const Environment& environment = binder.environment;
  view.id = may_replace
                ? id_to_replace(environment, environment.catalog->views, view.name, "materialized view")
                : 0;
  const catalog::Views::Ptr source = environment.catalog->views.find(view.source);
  const std::string bound_to = source ? catalog::fingerprint(*source) : "";
  std::vector<catalog::Step> steps;
  if (view.id == 0) {
    steps = with_owner(environment, catalog::CreateView{.view = view, .source_fingerprint = bound_to}, 0);
  } else if (!repeats_fixed_view(*environment.catalog, view)) {
    view.authors = catalog::authors_for(*environment.catalog, environment.user);
    window::note_replaced(view, *environment.catalog->views.at(view.name));
    steps.emplace_back(catalog::ReplaceView{.view = view, .source_fingerprint = bound_to});
  } else {
    const catalog::ViewDef& old = *environment.catalog->views.at(view.name);
    if (auto replace = with_new_options(old, view)) steps.emplace_back(std::move(*replace));
  }
  if (source && !steps.empty() &&
      !(create.if_not_exists && catalog::find(environment.catalog->views, view.name)))
    co_await check_old_windows(session, *source, window::window_of(view.plan));
  if (!steps.empty()) {
    expect_open_fields(*environment.catalog, view, steps);
    expect_columns(*environment.catalog, view, steps);
  }
  if (const auto old = catalog::find(environment.catalog->views, view.name); old && create.if_not_exists) {
    // It may be the repeat of a statement that could not tell the table's clock.
    const CatalogPtr committed = session.engine.catalog.state();
    const partition::TablePtr table = catalog::find(committed->tables, old->table);
    if (table && table->options.retention && catalog::find(committed->views, old->id))
      co_await window::announce_views_or_fail(session.engine.router(), *committed, old->table);
  }
  for (const Option& option : options_of(MILLRACE_LIST(*create.into, options))) {
    if (option.name == "retention") steps.push_back(give_retention(environment, view, option));
  }
  if (!catalog::find(environment.catalog->views, view.name) ||
      (view.id != 0 && !repeats_fixed_view(*environment.catalog, view)))
    co_await check_current_window(session, *environment.catalog, view);
  co_await change_catalog(session, environment, std::move(steps),
                          create.if_not_exists ? sqlstate::kDuplicateTable : "");
  co_return "CREATE MATERIALIZED VIEW";
}

Command create_plain_view_command(Binder& binder, const Statement& statement) {
  binder.needs_confirmed_catalog = true;
  const Environment& environment = binder.environment;
  catalog::PlainView view = define_plain_view(binder, statement);
  if (view.sources.empty() && !may_create_tables(environment, view.name)) environment.require(Right::kAdmin);
  if (statement.tree().view_stmt->replace)
    view.id = id_to_replace(environment, environment.catalog->plain_views, view.name, "view");
  if (view.id != 0) {
    view.authors = catalog::authors_for(*environment.catalog, environment.user);
    check_views_above(environment, view);
  }
  const catalog::State& state = *environment.catalog;
  catalog::PutPlainView step{.view = view, .views_checked = std::set<std::string>()};
  for (const auto& [other, has_as_of] : views_read_with(state, view)) step.views_checked->insert(other);
  std::vector<catalog::Step> steps{std::move(step)};
  const uint8_t rights = view.sources.empty() ? catalog::bit(Right::kRead) : 0;
  if (state.layout >= 9 && state.users.contains(environment.user)) {
    // It reads by its owner's rights, so even an administrator must own it: they may be demoted.
    const uint32_t id = view.id == 0 ? catalog::next_draft_id(state) : view.id;
    const uint8_t all = rights | catalog::bit(Right::kOwn);
    if (catalog::owner_of(state, id).empty()) steps.emplace_back(catalog::Grant{environment.user, {id}, all});
  } else if (view.id == 0) {
    steps = with_owner(environment, steps.front(), rights);
  }
  expect_open_fields(*environment.catalog, view, steps);
  expect_columns(*environment.catalog, view, steps);
  return changing(environment, std::move(steps), "CREATE VIEW");
}

}  // namespace millrace::query
