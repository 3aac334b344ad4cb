// Creating views and Kafka subscriptions, and dropping things.
#include <fmt/ranges.h>

#include "query/command/command.h"
#include "query/errors.h"

namespace millrace::query {

catalog::ViewDef define_view(Binder& binder, const PgQuery__CreateTableAsStmt& create) {
  refuse_if(create.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW, "CREATE TABLE AS");
  refuse_if(create.into->skip_data, "WITH NO DATA");
  std::optional<Duration> revise_every;
  for (const Option& option : options_of(MILLRACE_LIST(*create.into, options))) {
    if (option.name != "revise_every") {
      throw Error(sqlstate::kInvalidParameter, "unrecognized view option \"{}\"; there is only revise_every",
                  option.name);
    }
    revise_every = duration_of(option);
  }
  catalog::ViewDef view =
      bind_view(binder, *create.query, MILLRACE_LIST(*create.into, col_names), revise_every);
  view.name = relation_name(*create.into->rel);
  return view;
}

Task<std::string> create_view(SessionState& session, Binder& binder, const Statement& statement) {
  const PgQuery__CreateTableAsStmt& create = *statement.tree().create_table_as_stmt;
  const catalog::State& state = *binder.environment.catalog;
  catalog::ViewDef view = define_view(binder, create);
  view.sql = statement.text();
  // A view changes its table, by making records late.
  binder.environment.require(Right::kAdmin, view.table, catalog::find(state.tables, view.table)->name);
  co_await change_catalog(session, binder.environment, {catalog::CreateView{std::move(view)}},
                          create.if_not_exists ? sqlstate::kDuplicateTable : "");
  co_return "CREATE MATERIALIZED VIEW";
}

Task<std::string> drop_relations(SessionState& session, Binder& binder, const PgQuery__DropStmt& drop) {
  const bool tables = drop.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
  refuse_if(!tables && drop.remove_type != PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW &&
                drop.remove_type != PG_QUERY__OBJECT_TYPE__OBJECT_VIEW,
            "DROP of anything but a table, materialized view, subscription or user");
  const catalog::State& state = *binder.environment.catalog;
  std::set<uint32_t> listed;
  std::vector<catalog::Step> steps;
  for (const Node* object : MILLRACE_LIST(drop, objects)) {
    const std::vector<std::string> parts = strings_of(items_of(*object));
    const std::string name = relation_name(parts.size() > 1 ? parts[parts.size() - 2] : "", parts.back());
    const std::optional<uint32_t> id = state.id_of(name);
    if (!id && state.has_relation(name)) {
      throw Error(code::kWrongObjectType, "\"{}\" is part of its table, and is dropped with it", name);
    }
    if (!id && !drop.missing_ok) throw undefined_relation(name);
    if (!id) {
      session.notice_skipping(undefined_relation(name));
      continue;
    }
    if (tables == state.views.contains(name)) {
      throw Error(code::kWrongObjectType, "\"{}\" is not a {}", name, tables ? "table" : "materialized view");
    }
    binder.environment.require(Right::kAdmin, *id, name);
    const bool cascade = drop.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
    if (!listed.insert(*id).second) continue;
    steps.push_back(tables ? catalog::Step(catalog::DropTable{.name = name, .cascade = cascade, .id = *id})
                           : catalog::DropView{.name = name, .id = *id});
  }
  co_await change_catalog(session, binder.environment, std::move(steps));
  co_return tables ? "DROP TABLE" : "DROP MATERIALIZED VIEW";
}

Task<std::string> create_source(SessionState& session, Binder& binder,
                                const PgQuery__CreateSubscriptionStmt& create) {
  binder.environment.require(Right::kAdmin);
  catalog::SourceDef source{.name = create.subname};
  for (const auto& [name, value] : options_of(MILLRACE_LIST(create, options)))
    source.options[name] = value.value_or("true");
  const auto table = source.options.extract("table");
  if (!table) throw Error(sqlstate::kInvalidParameter, "a subscription needs WITH (table = '...')");
  source.table = stream_table(*binder.environment.catalog, table.mapped())->id;
  source.options["connection"] = create.conninfo;
  source.options["topics"] =
      fmt::format("{}", fmt::join(strings_of(MILLRACE_LIST(create, publication)), ","));
  if (session.engine.check_source) session.engine.check_source(source, *binder.environment.catalog);
  co_await change_catalog(session, binder.environment, {catalog::CreateSource{std::move(source)}});
  co_return "CREATE SUBSCRIPTION";
}

Task<std::string> drop_source(SessionState& session, Binder& binder,
                              const PgQuery__DropSubscriptionStmt& drop) {
  binder.environment.require(Right::kAdmin);
  co_await change_catalog(session, binder.environment, {catalog::DropSource{drop.subname}},
                          drop.missing_ok ? sqlstate::kUndefinedObject : "");
  co_return "DROP SUBSCRIPTION";
}

}  // namespace millrace::query
