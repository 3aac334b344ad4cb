// Creating Kafka subscriptions, and dropping, renaming, moving and giving away tables and views.
#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include "base/finalized.h"
#include "catalog/model/renaming.h"
#include "catalog/model/schemas.h"
#include "catalog/model/source_rules.h"
#include "query/command/command.h"
#include "query/command/schemas.h"
#include "query/command/source_pause.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

catalog::SourceDef with_options(catalog::SourceDef source, const catalog::AlterSource& change) {
  for (const auto& [name, value] : change.options) source.options[name] = value;
  return source;
}

std::string kind_name(PgQuery__ObjectType kind) {
  if (kind == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) return "table";
  return kind == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW ? "view" : "materialized view";
}

// VIEW serves for both kinds.
bool is_of_kind(const catalog::State& state, const std::string& name, PgQuery__ObjectType kind) {
  if (state.plain_views.contains(name)) return kind == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW;
  return state.views.contains(name) != (kind == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE);
}

// As in PostgreSQL, ALTER TABLE serves for a view too.
uint32_t id_to_alter(const Environment& environment, const std::string& key, PgQuery__ObjectType kind) {
  const catalog::State& state = *environment.catalog;
  const bool takes_view = kind == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE && !is_of_kind(state, key, kind);
  const uint32_t id = id_of_kind(state, key, takes_view ? PG_QUERY__OBJECT_TYPE__OBJECT_VIEW : kind);
  environment.require(Right::kOwn, id, key);
  return id;
}

bool is_kind_of_relation(PgQuery__ObjectType kind) {
  return kind == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE || kind == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW ||
         kind == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW;
}

std::string tag_for(std::string_view verb, PgQuery__ObjectType kind) {
  return fmt::format("{} {}", verb, absl::AsciiStrToUpper(kind_name(kind)));
}

// The parser cuts an identifier short without a word, and the rest may name another topic.
void refuse_if_cut(const std::string& name, const std::string& statement) {
  if (name.size() < catalog::kSqlNameBytesMax) return;
  const std::string quoted = RE2::QuoteMeta(name);
  if (RE2::PartialMatch(statement, "(?i)" + quoted) &&
      !RE2::PartialMatch(statement, "(?i)" + quoted + R"([\w.$-])"))
    return;
  throw Error("42622",
              "a name in PUBLICATION can have {} bytes; give a longer topic's as WITH (topic = '...')",
              catalog::kSqlNameBytesMax);
}

catalog::Step renaming_column(const catalog::State& state, uint32_t id, const PgQuery__RenameStmt& rename) {
  const auto found = catalog::find(state.reference_tables, id);
  refuse_if(!found, "renaming a column of a stream table or dimension, whose senders go by its name,");
  catalog::ReferenceTable table = *found;
  const uint32_t column = listed_columns(table.columns, {rename.subname}).front();
  if (find_field(table.columns, rename.newname))
    throw Error(code::kDuplicateColumn, "column \"{}\" already exists", rename.newname);
  table.columns[column].name = rename.newname;
  return catalog::ReplaceReferenceTable{std::move(table)};
}

}  // namespace

uint32_t id_of_kind(const catalog::State& state, const std::string& key, PgQuery__ObjectType kind) {
  const std::optional<uint32_t> id = state.id_of(key);
  if (!id) throw Error(code::kWrongObjectType, "\"{}\" is part of its table, and is dropped with it", key);
  if (is_kind_of_relation(kind) && !is_of_kind(state, key, kind))
    throw Error(code::kWrongObjectType, "\"{}\" is not a {}", key, kind_name(kind));
  return *id;
}

Task<std::optional<std::string>> relation_to_change(SessionState& session, const Environment& environment,
                                                    QualifiedName name, bool missing_ok) {
  if (std::optional<std::string> key = find_key(environment, name)) co_return key;
  // This may repeat a statement that took the name away, and has yet to take full effect.
  for (const std::string& schema : schemas_to_search(environment, name))
    or_throw(co_await session.engine.catalog.await_removal_of(
        {key_of(*environment.catalog, {schema, name.name})}));
  const bool has_schema = name.schema.empty() || environment.catalog->schemas.contains(name.schema);
  const Error missing = has_schema ? undefined_relation(name.text()) : catalog::undefined_schema(name.schema);
  if (!missing_ok) throw Error(missing);
  session.notice_skipping(missing);
  co_return std::nullopt;
}

Task<std::string> drop_relations(SessionState& session, Binder& binder, const PgQuery__DropStmt& drop) {
  const bool tables = drop.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
  refuse_if(!is_kind_of_relation(drop.remove_type),
            "DROP of anything but a schema, table, view, policy, subscription, publication or user");
  const Environment& environment = binder.environment;
  const catalog::State& state = *environment.catalog;
  // A view goes before those that it reads, which have fewer relations under them.
  std::map<std::pair<size_t, uint32_t>, std::string, std::greater<>> listed;
  for (const Node* object : MILLRACE_LIST(drop, objects)) {
    const std::optional<std::string> key = co_await relation_to_change(
        session, environment, name_in(strings_of(items_of(*object))), drop.missing_ok);
    if (!key) continue;
    const uint32_t id = id_of_kind(state, *key, drop.remove_type);
    const auto schema = catalog::schema_of(state, *key);
    if (!state.allows(environment.user, Right::kOwn, id) && catalog::owns(state, environment.user, *schema)) {
      require_owner(environment, *schema);
    } else {
      environment.require(Right::kOwn, id, *key);
    }
    listed[{state.relations_under(id).size(), id}] = *key;
  }
  const bool cascade = drop.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
  std::vector<catalog::Step> steps;
  steps.reserve(listed.size());
  for (const auto& [key, name] : listed) {
    steps.push_back(
        tables ? catalog::Step(catalog::DropTable{.name = name, .cascade = cascade, .id = key.second})
               : catalog::DropView{.name = name, .id = key.second, .cascade = cascade});
  }
  co_await change_catalog(session, binder.environment, std::move(steps));
  co_return tag_for("DROP", drop.remove_type);
}

Task<std::string> rename_relation(SessionState& session, Binder& binder, const PgQuery__RenameStmt& rename) {
  const bool of_column = rename.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
  const PgQuery__ObjectType kind = of_column ? rename.relation_type : rename.rename_type;
  refuse_if(of_column ? kind != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE : !is_kind_of_relation(kind),
            "RENAME of anything but a schema, a table, a table's column, a view or a policy");
  const Environment& environment = binder.environment;
  const catalog::State& state = *environment.catalog;
  if (const auto key =
          co_await relation_to_change(session, environment, name_in(*rename.relation), rename.missing_ok)) {
    if (of_column) id_of_kind(state, *key, kind);
    const uint32_t id = id_to_alter(environment, *key, kind);
    if (!of_column && state.tables.contains(*key)) catalog::check_stream_table_name(rename.newname);
    const std::string renamed = key_of(state, {parts_of(state, *key).schema, rename.newname});
    catalog::Step step = of_column ? renaming_column(state, id, rename)
                                   : catalog::RenameRelation{.id = id, .name = renamed, .old_name = *key};
    co_await change_catalog(session, environment, {std::move(step)});
  }
  co_return tag_for("ALTER", kind);
}

// A view is always up to date, so this only checks the statement. Tools such as dbt send it.
Task<std::string> refresh_view(SessionState&, Binder& binder, const PgQuery__RefreshMatViewStmt& refresh) {
  refuse_if(refresh.skip_data, "WITH NO DATA");
  const Environment& environment = binder.environment;
  const std::string key = existing_key(environment, name_in(*refresh.relation));
  id_to_alter(environment, key, PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW);
  co_return "REFRESH MATERIALIZED VIEW";
}

Task<std::string> move_relation(SessionState& session, Binder& binder,
                                const PgQuery__AlterObjectSchemaStmt& alter) {
  refuse_if(!is_kind_of_relation(alter.object_type), "SET SCHEMA for anything but a table or view");
  refuse_before_layout_8("SET SCHEMA");
  const Environment& environment = binder.environment;
  if (const auto key =
          co_await relation_to_change(session, environment, name_in(*alter.relation), alter.missing_ok)) {
    const uint32_t id = id_to_alter(environment, *key, alter.object_type);
    const std::string moved =
        new_key(environment, {alter.newschema, parts_of(*environment.catalog, *key).name});
    const catalog::RenameRelation step{.id = id, .name = moved, .old_name = *key};
    if (moved != *key) co_await change_catalog(session, environment, {step});
  }
  co_return tag_for("ALTER", alter.object_type);
}

Task<std::string> change_owner(SessionState& session, Binder& binder, const PgQuery__AlterTableStmt& alter) {
  refuse_if(!is_kind_of_relation(alter.objtype) || alter.n_cmds != 1,
            "OWNER TO for anything but a schema, table or view, or beside other changes,");
  refuse_before_layout_8("OWNER TO");
  const Environment& environment = binder.environment;
  const catalog::State& state = *environment.catalog;
  if (const auto key =
          co_await relation_to_change(session, environment, name_in(*alter.relation), alter.missing_ok)) {
    const uint32_t id = id_to_alter(environment, *key, alter.objtype);
    environment.require(Right::kAdmin);
    const uint8_t rights = catalog::bit(Right::kOwn) | rights_of_owner(state, *key);
    std::vector<catalog::Step> steps;
    for (const auto& [name, user] : state.users) {
      if (user->owns(id)) steps.emplace_back(catalog::Grant{name, {id}, rights, true});
    }
    steps.emplace_back(
        catalog::Grant{user_name(session, *alter.cmds[0]->alter_table_cmd->newowner), {id}, rights});
    co_await change_catalog(session, environment, std::move(steps));
  }
  co_return tag_for("ALTER", alter.objtype);
}

uint8_t rights_of_owner(const catalog::State& state, const std::string& key) {
  if (const auto view = catalog::find(state.plain_views, key))
    return view->sources.empty() ? catalog::bit(Right::kRead) : 0;
  return state.views.contains(key) ? 0 : catalog::bit(Right::kAdmin);
}

Task<std::string> create_source(SessionState& session, Binder& binder, const Statement& statement) {
  const PgQuery__CreateSubscriptionStmt& create = *statement.tree().create_subscription_stmt;
  binder.environment.require(Right::kAdmin);
  catalog::SourceDef source{.name = create.subname};
  for (const auto& [name, value] : options_of(MILLRACE_LIST(create, options)))
    source.options[name] = value.value_or("true");
  const auto table = source.options.extract("table");
  if (!table) throw Error(sqlstate::kInvalidParameter, "a subscription needs WITH (table = '...')");
  source.table = stream_table_named(binder.environment, table.mapped())->id;
  source.options["connection"] = create.conninfo;
  const std::vector<std::string> names = strings_of(MILLRACE_LIST(create, publication));
  if (const auto topic = source.options.extract("topic")) {
    if (names.size() > 1)
      throw Error(sqlstate::kInvalidParameter, "with the option topic, PUBLICATION takes only one name");
    source.options["topics"] = topic.mapped();
  } else {
    for (const std::string& name : names) refuse_if_cut(name, std::string(statement.text()));
    source.options["topics"] = fmt::format("{}", fmt::join(names, ","));
  }
  if (session.engine.check_source) session.engine.check_source(source, *binder.environment.catalog);
  if (forerunner_of(*binder.environment.catalog, source)) {
    SourcePause pause(session, binder.environment);
    co_await pause.begin({source.name});
  }
  check_rule_of_heir(*binder.environment.catalog, source);
  catalog::CreateSource change{source};
  change.terms = co_await reader_terms(session.engine, source,
                                       catalog::find(binder.environment.catalog->tables, source.table));
  co_await change_catalog(session, binder.environment, {std::move(change)});
  co_return "CREATE SUBSCRIPTION";
}

Task<std::string> alter_source(SessionState& session, Binder& binder,
                               const PgQuery__AlterSubscriptionStmt& alter) {
  binder.environment.require(Right::kAdmin);
  catalog::AlterSource change{
      .name = alter.subname,
      .rewinds = alter.kind == PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_REFRESH};
  refuse_if(change.rewinds ? alter.n_options > 0
                           : alter.kind != PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_OPTIONS &&
                                 alter.kind != PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_ENABLED,
            "ALTER SUBSCRIPTION, other than ENABLE, DISABLE, SET (...) and REFRESH PUBLICATION,");
  for (const auto& [name, value] : options_of(MILLRACE_LIST(alter, options))) {
    static constexpr std::array kAlterable = {"enabled",    "format",  "key_format",
                                              "transform",  "readers", "epoch",
                                              "idle_after", "zone",    "repeated_hour"};
    if (std::ranges::count(kAlterable, name) == 0) {
      throw Error(sqlstate::kInvalidParameter,
                  "ALTER SUBSCRIPTION can set only {}; for anything else, drop it and create it again",
                  fmt::join(kAlterable, ", "));
    }
    change.options[name] = value.value_or("true");
  }
  SourcePause pause(session, binder.environment);
  if (const auto before = catalog::find(binder.environment.catalog->sources, change.name);
      before && session.engine.check_source) {
    catalog::SourceDef altered = with_options(*before, change);
    if (change.options.contains("repeated_hour") && altered.options.contains("transform") &&
        !altered.options.at("transform").empty())
      throw Error(sqlstate::kInvalidParameter, "a transform takes no repeated_hour; have it add the offset");
    session.engine.check_source(altered, *binder.environment.catalog);
    if (changes_reading(*binder.environment.catalog, *before, altered)) co_await pause.begin({change.name});
  }
  for (const catalog::AlterSource& resuming : co_await pause.resuming())
    change.options.insert(resuming.options.begin(), resuming.options.end());
  const std::shared_ptr<const catalog::State> state = binder.environment.catalog;
  if (const auto source = catalog::find(state->sources, change.name)) {
    const catalog::SourceDef altered = with_options(*source, change);
    check_new_options(*state, *source, altered);
    if (!is_enabled(*source))
      change.terms =
          co_await reader_terms(session.engine, altered, catalog::find(state->tables, source->table));
  }
  co_await change_catalog(session, binder.environment, {std::move(change)});
  pause.end();
  co_return "ALTER SUBSCRIPTION";
}

Task<std::string> drop_source(SessionState& session, Binder& binder,
                              const PgQuery__DropSubscriptionStmt& drop) {
  binder.environment.require(Right::kAdmin);
  co_await change_catalog(session, binder.environment, {catalog::DropSource{drop.subname}},
                          drop.missing_ok ? sqlstate::kUndefinedObject : "");
  co_return "DROP SUBSCRIPTION";
}

}  // namespace millrace::query
