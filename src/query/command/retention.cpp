#include "query/command/retention.h"

#include "base/finalized.h"
#include "catalog/model/rollups.h"
#include "catalog/model/schemas.h"
#include "catalog/model/stacked_views.h"
#include "format/parse.h"
#include "query/parse/errors.h"
#include "window/definition/erasures.h"
#include "window/read/records.h"

namespace millrace::query {
namespace {

// Saved windows take the cluster's disks, and hold back the table's retention.
partition::TablePtr administered_table(const Environment& environment, const catalog::ViewDef& view) {
  partition::TablePtr table = catalog::find(environment.catalog->tables, view.table);
  environment.rights_used.emplace(table->id, Right::kAdmin);
  if (environment.catalog->allows(environment.user, Right::kAdmin, table->id)) return table;
  throw Error(sqlstate::kNotAllowed, "permission denied: a view's retention needs admin on \"{}\"",
              table->name);
}

// Without a value if it is reset.
Option option_in(const PgQuery__AlterTableStmt& alter) {
  const PgQuery__AlterTableCmd& command = *alter.cmds[0]->alter_table_cmd;
  const bool sets = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions;
  const bool resets = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions;
  const std::vector<Option> options =
      sets || resets ? options_of(items_of(*command.def)) : std::vector<Option>();
  refuse_if(alter.n_cmds != 1 || options.size() != 1 ||
                (options[0].name != "retention" && options[0].name != "restate_within"),
            "ALTER of a view other than RENAME, and SET or RESET of its retention or restate_within,");
  return {options[0].name, sets ? std::optional(options[0].value.value_or("")) : std::nullopt};
}

catalog::Step step_for(const Environment& environment, const catalog::ViewDef& view, const Option& option) {
  if (option.name == "retention") {
    administered_table(environment, view);
    if (option.value) return give_retention(environment, view, option);
    // Such a total may still have erased shares that 0.5.1 left in it.
    if (catalog::saved_windows_of(*environment.catalog, view.id) &&
        window::is_total(*environment.catalog, view))
      refuse_before_layout_8("resetting the retention of a total over a roll-up by the key");
    return catalog::ResetRetention{view.id};
  }
  environment.require(Right::kOwn, view.id, view.name);
  window::ViewPlan plan = window::parse_plan(view.plan);
  plan.restate_within = option.value ? std::optional(restate_within_of(option)) : std::nullopt;
  catalog::ReplaceView replace{
      .view = view, .keeps_results = true, .source_fingerprint = catalog::fingerprint(view)};
  replace.view.plan = to_bytes(plan);
  return replace;
}

}  // namespace

std::optional<Duration> length_of(const Option& option) {
  if (option.value.value_or("").empty())
    throw Error(sqlstate::kInvalidParameter, "option \"{}\" needs a value", option.name);
  if (option.value == "never" || option.value == "forever") return std::nullopt;
  Interval interval = format::parse_interval(*option.value);
  const int64_t months = std::exchange(interval.months, 0);
  interval.days = static_cast<int32_t>(
      std::clamp<int64_t>(interval.days + months / 12 * 366 + months % 12 * 31, INT32_MIN, INT32_MAX));
  return duration_of(interval, option.name);
}

Duration restate_within_of(const Option& option) {
  return length_of(option).value_or(kEndOfTime - Timestamp());
}

std::optional<Duration> retention_of(const Option& option) {
  const std::optional<Duration> length = length_of(option);
  if (length == 0s) throw Error(sqlstate::kInvalidParameter, "{} must be longer than zero", option.name);
  return length;
}

catalog::Step give_retention(const Environment& environment, const catalog::ViewDef& view,
                             const Option& option) {
  const catalog::State& state = *environment.catalog;
  const partition::TablePtr source = administered_table(environment, view);
  source->check_is_whole();
  const partition::Rollup rollup{view.id != 0 ? view.id : catalog::next_draft_id(state),
                                 retention_of(option)};
  const partition::TablePtr saved = catalog::saved_windows_of(state, view.id);
  if (!saved)
    return catalog::CreateTable{window::define_saved_windows(*source, view, rollup, state.tables.size())};
  check_others_windows(state, *saved, rollup.retention);
  partition::TableDef edited = *saved;
  edited.rollup->retention = rollup.retention;
  edited.options.retention_in_doubt = false;
  return catalog::AlterTable{std::move(edited)};
}

void check_others_windows(const catalog::State& state, const partition::TableDef& held,
                          std::optional<Duration> retention) {
  const std::optional<Duration> former = held.rollup ? held.rollup->retention : held.options.retention;
  if (!retention || (former && *former <= *retention)) return;
  for (const auto& [name, view] : state.views) {
    const catalog::Views::Ptr rollup = catalog::rollup_under(state, *view);
    const bool reads_it =
        held.rollup ? rollup && rollup->id == held.rollup->view : !rollup && view->table == held.id;
    if (!reads_it || window::window_of(view->plan).size <= *retention) continue;
    const std::string owner = catalog::owner_of(state, view->id);
    if (owner.empty() || state.allows(owner, Right::kAdmin, view->table)) continue;
    throw Error(
        sqlstate::kHasDependents,
        R"(the windows of "{}" would keep records beyond that retention, and its owner "{}" may not decide )"
        "that: drop the view, or give it to an administrator",
        name, owner);
  }
}

Task<std::string> alter_view(SessionState& session, Binder& binder, const PgQuery__AlterTableStmt& alter) {
  const Environment& environment = binder.environment;
  const catalog::State& state = *environment.catalog;
  const Option option = option_in(alter);
  if (const auto key =
          co_await relation_to_change(session, environment, name_in(*alter.relation), alter.missing_ok)) {
    const auto view = catalog::find(state.views, *key);
    if (!view) throw Error(code::kWrongObjectType, "\"{}\" is not a materialized view", *key);
    co_await change_catalog(session, environment, {step_for(environment, *view, option)});
  }
  co_return alter.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW ? "ALTER VIEW" : "ALTER MATERIALIZED VIEW";
}

}  // namespace millrace::query
