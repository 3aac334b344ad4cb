#include "query/command/schemas.h"

#include "base/finalized.h"
#include "catalog/access/tombstones.h"
#include "catalog/model/schemas.h"
#include "catalog/model/stacked_views.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

constexpr std::string_view kDuplicateSchema = "42P06";

// Each goes before all that it depends on, so that none has gone by cascade when its turn comes.
void add_drops(const catalog::State& state, const std::map<uint32_t, std::string>& relations,
               std::vector<catalog::Step>& steps) {
  enum Turn : uint8_t { kTables, kColocated, kMaterializedViews, kPlainViews };
  std::multimap<std::pair<Turn, size_t>, catalog::Step, std::greater<>> ordered;
  for (const auto& [id, key] : relations) {
    const catalog::DropView drop_view{.name = key, .id = id, .cascade = true};
    if (state.plain_views.contains(key)) {
      ordered.emplace(std::pair(kPlainViews, state.relations_under(id).size()), drop_view);
    } else if (const catalog::Views::Ptr view = state.views.find(id)) {
      // There may be thousands, and their table takes them along at once.
      if (relations.contains(view->table)) continue;
      ordered.emplace(std::pair(kMaterializedViews, catalog::views_under(state, *view).size()), drop_view);
    } else {
      const partition::TablePtr table = state.stream_table(key);
      ordered.emplace(std::pair(table && table->colocate_with != 0 ? kColocated : kTables, size_t{0}),
                      catalog::DropTable{.name = key, .cascade = true, .id = id});
    }
  }
  std::ranges::move(std::views::values(ordered), std::back_inserter(steps));
}

// Counted from 1.
uint32_t number_of_column(const catalog::State& state, const std::string& key, const std::string& column) {
  const auto number_in = [&](const Schema& columns) { return listed_columns(columns, {column}).front() + 1; };
  if (const auto table = state.stream_table(key)) return number_in(table->schema);
  if (const auto table = catalog::find(state.reference_tables, key)) return number_in(table->columns);
  if (const auto view = state.views.find(key)) return number_in(view->columns);
  return number_in(state.plain_views.at(key)->columns);
}

catalog::SetComments comment_on_relation(const Environment& environment,
                                         const PgQuery__CommentStmt& comment) {
  std::vector<std::string> parts = strings_of(items_of(*comment.object));
  std::optional<std::string> column;
  if (comment.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) {
    if (parts.size() < 2) throw Error(code::kSyntax, "column name must be qualified");
    column = std::move(parts.back());
    parts.pop_back();
  }
  const catalog::State& state = *environment.catalog;
  check_schema_exists(environment, name_in(parts));
  const std::string key = existing_key(environment, name_in(parts));
  const uint32_t id = id_of_kind(state, key, comment.objtype);
  environment.require(Right::kOwn, id, key);
  return {id, {{column ? number_of_column(state, key, *column) : 0, comment.comment}}};
}

}  // namespace

std::shared_ptr<const catalog::SchemaDef> existing_schema(const catalog::State& state,
                                                          const std::string& name) {
  if (catalog::is_system_schema(name)) unsupported(fmt::format("changing schema \"{}\"", name));
  if (auto schema = catalog::find(state.schemas, name)) return schema;
  throw catalog::undefined_schema(name);
}

void require_owner(const Environment& environment, const catalog::SchemaDef& schema) {
  environment.rights_used.emplace(schema.id, Right::kAdmin);
  if (!catalog::owns(*environment.catalog, environment.user, schema))
    throw Error(sqlstate::kNotAllowed, "must be owner of schema {}", schema.name);
}

Task<std::string> create_schema(SessionState& session, Binder& binder,
                                const PgQuery__CreateSchemaStmt& create) {
  refuse_before_layout_8("CREATE SCHEMA");
  binder.environment.require(Right::kAdmin);
  refuse_if(create.n_schema_elts > 0, "CREATE SCHEMA with statements of its own");
  catalog::CreateSchema step{create.schemaname, create.authrole ? user_name(session, *create.authrole) : ""};
  if (step.name.empty()) step.name = step.owner;
  // Where there are no users, any name logs in.
  if (!binder.environment.catalog->requires_login() && step.owner == session.login.user) step.owner.clear();
  co_await change_catalog(session, binder.environment, {std::move(step)},
                          create.if_not_exists ? kDuplicateSchema : "");
  co_return "CREATE SCHEMA";
}

Task<std::string> rename_schema(SessionState& session, Binder& binder, const PgQuery__RenameStmt& rename) {
  refuse_before_layout_8("ALTER SCHEMA");
  const catalog::State& state = *binder.environment.catalog;
  if (!state.schemas.contains(rename.subname))
    or_throw(co_await session.engine.catalog.await_removal_of(catalog::name_of_schema(rename.subname)));
  const uint32_t id = existing_schema(state, rename.subname)->id;
  binder.environment.require(Right::kAdmin);
  co_await change_catalog(session, binder.environment, {catalog::AlterSchema{id, rename.newname}});
  co_return "ALTER SCHEMA";
}

Task<std::string> change_schema_owner(SessionState& session, Binder& binder,
                                      const PgQuery__AlterOwnerStmt& alter) {
  refuse_if(alter.object_type != PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA,
            "OWNER TO for anything but a schema, table or view");
  refuse_before_layout_8("ALTER SCHEMA");
  const catalog::AlterSchema step{
      .id = existing_schema(*binder.environment.catalog, alter.object->string->sval)->id,
      .owner = user_name(session, *alter.newowner)};
  binder.environment.require(Right::kAdmin);
  co_await change_catalog(session, binder.environment, {step});
  co_return "ALTER SCHEMA";
}

Task<std::string> drop_schemas(SessionState& session, Binder& binder, const PgQuery__DropStmt& drop) {
  refuse_before_layout_8("DROP SCHEMA");
  const catalog::State& state = *binder.environment.catalog;
  std::set<uint32_t> schemas;
  std::map<uint32_t, std::string> relations;
  for (const std::string& name : strings_of(MILLRACE_LIST(drop, objects))) {
    if (!state.schemas.contains(name) && !catalog::is_system_schema(name)) {
      or_throw(co_await session.engine.catalog.await_removal_of(catalog::name_of_schema(name)));
      if (drop.missing_ok) {
        session.notice_skipping(catalog::undefined_schema(name));
        continue;
      }
    }
    const auto schema = existing_schema(state, name);
    require_owner(binder.environment, *schema);
    schemas.insert(schema->id);
    if (drop.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE)
      relations.merge(catalog::relations_in(state, name));
  }
  std::vector<catalog::Step> steps;
  add_drops(state, relations, steps);
  for (const uint32_t id : schemas) steps.emplace_back(catalog::DropSchema{id});
  co_await change_catalog(session, binder.environment, std::move(steps));
  co_return "DROP SCHEMA";
}

Task<std::string> comment_on(SessionState& session, Binder& binder, const PgQuery__CommentStmt& comment) {
  refuse_before_layout_8("COMMENT");
  const Environment& environment = binder.environment;
  catalog::SetComments step;
  if (comment.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA) {
    const auto schema = existing_schema(*environment.catalog, comment.object->string->sval);
    require_owner(environment, *schema);
    step = {schema->id, {{0, comment.comment}}};
  } else {
    constexpr std::array kKinds{PG_QUERY__OBJECT_TYPE__OBJECT_TABLE, PG_QUERY__OBJECT_TYPE__OBJECT_VIEW,
                                PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW, PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN};
    refuse_if(std::ranges::count(kKinds, comment.objtype) == 0,
              "COMMENT on anything but a schema, table, view or column");
    step = comment_on_relation(environment, comment);
  }
  co_await change_catalog(session, environment, {std::move(step)});
  co_return "COMMENT";
}

}  // namespace millrace::query
